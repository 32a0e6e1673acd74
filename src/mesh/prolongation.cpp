#include "mesh/prolongation.h"

#include <algorithm>
#include <vector>

#include "mesh/edge_extrapolation.h"
#include "mesh/relaxed_limiter.h"
#include "mesh/volume_weights.h"

namespace nudge::mesh {
namespace {

/// Doubles the resolution along `axis`, for the fine indices of `box` from `lower` to `upper` along it.
/// compute_value(coarse, is_odd) gets the address of the coarse value at half the fine index.
template <typename Function>
void prolong_range(const FieldSpec& field, int axis, const InputView& source, const OutputView& target, Box box,
                   int lower, int upper, const Function& compute_value) {
  box.lower[axis] = std::max(box.lower[axis], lower);
  box.upper[axis] = std::min(box.upper[axis], upper);
  if (box.is_empty()) return;
  // A halo is thin along one axis, so the inner loop follows the longer of the first two.
  const int line_axis = box.get_extent(0) >= box.get_extent(1) ? 0 : 1;
  const int line_shift = line_axis == axis ? 1 : 0;
  Box lines = box;
  lines.lower[line_axis] = 0;
  lines.upper[line_axis] = 1;
  for (int component = 0; component < field.component_count; ++component) {
    lines.for_each_index([&](const Index& line) {
      const double* coarse = source.get_address(line, component) + (line[axis] / 2 - line[axis]) * source.strides[axis];
      double* fine = target.get_address(line, component);
      for (int index = box.lower[line_axis]; index < box.upper[line_axis]; ++index) {
        const bool is_odd = ((line[axis] | (index & line_shift)) & 1) != 0;
        fine[index * target.strides[line_axis]] =
            compute_value(coarse + (index >> line_shift) * source.strides[line_axis], is_odd);
      }
    });
  }
}

/// Doubles the resolution along one axis. `box` is fine along `axis`.
void prolong_axis(const FieldSpec& field, int axis, const InputView& source, const OutputView& target, const Box& box) {
  if (field.level_shifts[axis] == 0) return copy_values(field, source, target, box);
  const std::ptrdiff_t stride = source.strides[axis];
  const int count = field.owned_box.upper[axis];
  if (field.face_axis == axis) {
    return prolong_range(field, axis, source, target, box, 0, 2 * count, [=](const double* face, bool is_odd) {
      return is_odd ? 0.5 * (face[0] + face[stride]) : face[0];
    });
  }
  // compute_slope(cell) returns the change across a coarse cell.
  const auto prolong_cells = [&](int lower_cell, int upper_cell, const auto& compute_slope) {
    prolong_range(
        field, axis, source, target, box, 2 * lower_cell, 2 * upper_cell,
        [&](const double* cell, bool is_odd) { return cell[0] + (is_odd ? 0.25 : -0.25) * compute_slope(cell); });
  };
  const auto compute_edge_slope = [&](const double* cell, int inward) {
    if (field.prolongation != Prolongation::kQuadratic) return 0.0;
    const double difference = cell[inward * stride] - cell[0];
    const double curvature = count > 2 ? cell[2 * inward * stride] - cell[inward * stride] - difference : 0.0;
    return inward * (difference - 0.5 * curvature);
  };
  prolong_cells(0, 1, [&](const double* cell) { return compute_edge_slope(cell, 1); });
  prolong_cells(count - 1, count, [&](const double* cell) { return compute_edge_slope(cell, -1); });
  if (field.prolongation == Prolongation::kQuadratic) {
    prolong_cells(1, count - 1, [=](const double* cell) { return 0.5 * (cell[stride] - cell[-stride]); });
  } else {
    prolong_cells(1, count - 1, [](const double* /*cell*/) { return 0.0; });
  }
}

/// Prolongs along one axis after another, which is symmetric because it is linear in the data.
void prolong_tensor_product(const FieldSpec& field, InputView source, const OutputView& target, const Box& box) {
  thread_local std::array<std::vector<double>, 2> buffers;
  Box partial_box = get_prolongation_stencil(field, box);
  for (int axis = 0; axis < field.dimension_count; ++axis) {
    partial_box.lower[axis] = box.lower[axis];
    partial_box.upper[axis] = box.upper[axis];
    const OutputView output =
        axis + 1 < field.dimension_count ? make_scratch_view(buffers[axis], field, partial_box) : target;
    prolong_axis(field, axis, source, output, partial_box);
    source = make_input_view(output);
  }
}

void interpolate_values(const FieldSpec& field, const CoarsePatch& coarse, const OutputView& target, const Box& box) {
  if (field.prolongation == Prolongation::kConstant) return prolong_constant(field, coarse.values, target, box);
  if (field.prolongation == Prolongation::kQuadratic) return prolong_tensor_product(field, coarse.values, target, box);
  if (!field.face_axis || field.level_shifts[*field.face_axis] == 0) {
    return prolong_limited(field, coarse, target, box);
  }
  const int axis = *field.face_axis;
  Box coarse_faces = box;
  coarse_faces.lower[axis] = box.lower[axis] / 2;
  coarse_faces.upper[axis] = box.upper[axis] / 2 + 1;
  thread_local std::vector<double> buffer;
  const OutputView divided_faces = make_scratch_view(buffer, field, coarse_faces);
  prolong_limited(field, coarse, divided_faces, coarse_faces);
  prolong_axis(field, axis, make_input_view(divided_faces), target, box);
}

/// The fine cells of one coarse cell.
class ChildCells {
 public:
  ChildCells(const FieldSpec& field, const CoarsePatch& coarse, const OutputView& fine, const Index& cell)
      : field_(field), coarse_(coarse), cell_(cell), component_stride_(fine.component_stride) {
    refine_box(field, get_cell_box(cell)).for_each_index([&](const Index& child) {
      addresses_[count_++] = fine.get_address(child);
    });
  }

  /// Gives the values the coarse cell's weighted mean, or its weighted integral in a regrid.
  void apply_weights(const OutputView& fine_weights) {
    const ChildWeights weights(field_, coarse_.geometry, fine_weights, cell_);
    if (coarse_.rescaling_tolerance) {
      refinement_factor_ = weights.compute_refinement_factor(*coarse_.rescaling_tolerance);
    }
    for (int component = 0; component < field_.component_count; ++component) {
      double excess = 0;
      // The limiter has applied the weights, because it must bound the result.
      if (field_.prolongation == Prolongation::kQuadratic) {
        ChildValues changes{};
        for (int child = 0; child < count_; ++child)
          changes[child] = get_value(child, component) - get_parent(component);
        excess = weights.compute_mean(changes);
      }
      for (int child = 0; child < count_; ++child) {
        get_value(child, component) = refinement_factor_ * (get_value(child, component) - excess);
      }
    }
  }

  [[nodiscard]] bool are_admissible() const {
    return std::all_of(addresses_.begin(), addresses_.begin() + count_,
                       [&](const double* child) { return is_cell_admissible(field_, child, component_stride_); });
  }

  void set_to_mean() const {
    for (int component = 0; component < field_.component_count; ++component) {
      for (int child = 0; child < count_; ++child)
        get_value(child, component) = refinement_factor_ * get_parent(component);
    }
  }

 private:
  [[nodiscard]] double get_parent(int component) const { return *coarse_.values.get_address(cell_, component); }
  [[nodiscard]] double& get_value(int child, int component) const {
    return addresses_[child][component * component_stride_];
  }

  const FieldSpec& field_;
  const CoarsePatch& coarse_;
  Index cell_;
  std::ptrdiff_t component_stride_;
  int count_ = 0;
  std::array<double*, 8> addresses_{};
  double refinement_factor_ = 1;
};

}  // namespace

Box get_prolongation_stencil(const FieldSpec& field, const Box& box) {
  Box stencil = coarsen_box(field, box);
  for (int axis = 0; axis < field.dimension_count; ++axis) {
    if (field.level_shifts[axis] == 0) continue;
    const int count = field.owned_box.upper[axis];
    if (field.face_axis == axis) {
      stencil.lower[axis] = box.lower[axis] / 2;
      stencil.upper[axis] = box.upper[axis] / 2 + 1;
    } else if (field.prolongation == Prolongation::kLimited) {
      --stencil.lower[axis];
      ++stencil.upper[axis];
      // For predict_difference. Along the face of a fine patch, the stencil always has these cells.
      if (field.extrapolates_along_normal && count >= kMinExtrapolationCellCount) {
        stencil.lower[axis] = std::min(stencil.lower[axis], count - kQuadraticCellCount);
        stencil.upper[axis] = std::max(stencil.upper[axis], kQuadraticCellCount);
      }
    } else if (field.prolongation == Prolongation::kQuadratic) {
      stencil.lower[axis] = std::max(std::min(stencil.lower[axis] - 1, count - kQuadraticCellCount), 0);
      stencil.upper[axis] = std::min(std::max(stencil.upper[axis] + 1, kQuadraticCellCount), count);
    }
  }
  return stencil;
}

void prolong_values(const FieldSpec& field, const CoarsePatch& coarse, const OutputView& target, const Box& box) {
  if (field.relaxed_limiter) return prolong_relaxed(*field.relaxed_limiter, coarse, target, box);
  const bool needs_weights =
      field.volume_weight && (coarse.rescaling_tolerance || field.prolongation == Prolongation::kQuadratic);
  if (!needs_weights && !field.is_admissible) return interpolate_values(field, coarse, target, box);
  const Box cells = coarsen_box(field, box);
  const Box children = refine_box(field, cells);
  thread_local std::vector<double> buffer;
  const OutputView fine = make_scratch_view(buffer, field, children);
  interpolate_values(field, coarse, fine, children);
  const OutputView fine_weights = needs_weights ? tabulate_child_weights(field, coarse.geometry, cells) : OutputView{};
  cells.for_each_index([&](const Index& cell) {
    ChildCells child_cells(field, coarse, fine, cell);
    if (needs_weights) child_cells.apply_weights(fine_weights);
    if (field.is_admissible && !child_cells.are_admissible()) child_cells.set_to_mean();
  });
  copy_values(field, make_input_view(fine), target, box);
}

void prolong_constant(const FieldSpec& field, const InputView& source, const OutputView& target, const Box& box) {
  if (field.face_axis) return prolong_tensor_product(field, source, target, box);
  const auto [i_shift, j_shift, k_shift] = field.level_shifts;
  const StridedPointer coarse(source, {});
  const StridedPointer fine(target, {});
  const auto [lower, upper] = box;
  for (int component = 0; component < field.component_count; ++component) {
    for (int k = lower[2]; k < upper[2]; ++k) {
      for (int j = lower[1]; j < upper[1]; ++j) {
        const double* input = coarse.get_row(j >> j_shift, k >> k_shift, component);
        double* output = fine.get_row(j, k, component);
        // As in the tensor product, a slope of zero turns -0 into +0 in the upper half of a cell.
        const double row_change = ((j & j_shift) | (k & k_shift)) != 0 ? 0.0 : -0.0;
        const std::array changes{row_change, 0.0};
        for (int i = lower[0]; i < upper[0]; ++i) output[i] = input[i >> i_shift] + changes[i & i_shift];
      }
    }
  }
}

}  // namespace nudge::mesh
