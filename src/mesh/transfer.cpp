#include "mesh/transfer.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <vector>

namespace nudge::mesh {
namespace {

/// Shorter rows are copied faster without a call to memcpy.
constexpr int kMinMemcpyRowSize = 8;

double compute_minmod(double left, double right) {
  if (left > 0 && right > 0) return std::min(left, right);
  return left < 0 && right < 0 ? std::max(left, right) : 0.0;
}

/// The change across coarse cell `index` of `cell_count`, whose neighbours are `stride` values apart.
double compute_slope(Prolongation method, const double* cell, std::ptrdiff_t stride, int index, int cell_count) {
  if (method == Prolongation::kConstant) return 0;
  if (index > 0 && index < cell_count - 1) {
    if (method == Prolongation::kQuadratic) return 0.5 * (cell[stride] - cell[-stride]);
    return compute_minmod(cell[0] - cell[-stride], cell[stride] - cell[0]);
  }
  if (method == Prolongation::kLimited) return 0;
  const std::ptrdiff_t inward = index == 0 ? stride : -stride;
  const double difference = cell[inward] - cell[0];
  const double curvature = cell_count > 2 ? cell[2 * inward] - cell[inward] - difference : 0.0;
  return (index == 0 ? 1 : -1) * (difference - 0.5 * curvature);
}

/// Doubles the resolution along one axis. `box` is fine along `axis`.
void prolong_axis(const FieldSpec& field, int axis, const InputView& source, const OutputView& target, const Box& box) {
  const std::ptrdiff_t stride = source.strides[axis];
  const bool is_face_axis = field.face_axis == axis;
  for (int component = 0; component < field.component_count; ++component) {
    box.for_each_index([&](const Index& fine) {
      const int coarse_index = fine[axis] >> 1;
      const bool is_odd = fine[axis] % 2 != 0;
      const double* coarse = &source(fine, component) + (coarse_index - fine[axis]) * stride;
      if (is_face_axis) {
        target(fine, component) = is_odd ? 0.5 * (coarse[0] + coarse[stride]) : coarse[0];
      } else {
        const double slope =
            compute_slope(field.prolongation, coarse, stride, coarse_index, field.owned_box.upper[axis]);
        target(fine, component) = coarse[0] + (is_odd ? 0.25 : -0.25) * slope;
      }
    });
  }
}

/// The coarse indices that prolong_axis reads for `box`.
Box get_prolongation_stencil(const FieldSpec& field, const Box& box) {
  Box stencil = box;
  for (int axis = 0; axis < field.dimension_count; ++axis) {
    const int count = field.owned_box.upper[axis];
    if (field.face_axis == axis) {
      stencil.lower[axis] = box.lower[axis] / 2;
      stencil.upper[axis] = box.upper[axis] / 2 + 1;
    } else {
      stencil.lower[axis] = std::max(std::min(box.lower[axis] / 2 - 1, count - 3), 0);
      stencil.upper[axis] = std::min(std::max((box.upper[axis] + 1) / 2 + 1, 3), count);
    }
  }
  return stencil;
}

}  // namespace

FieldSpec create_field_spec(const Topology& topology, std::string name, FieldOptions options) {
  FieldSpec spec{std::move(options), std::move(name), topology.get_dimension_count(), topology.get_cell_box()};
  if (spec.face_axis) ++spec.owned_box.upper.at(*spec.face_axis);
  return spec;
}

Box get_child_box(const FieldSpec& field, const PatchLocation& child, int child_cells) {
  Box box{{}, {1, 1, 1}};
  for (int axis = 0; axis < field.dimension_count; ++axis) {
    box.lower[axis] = child.position[axis] % 2 * child_cells;
    box.upper[axis] = box.lower[axis] + child_cells + (field.face_axis == axis ? 1 : 0);
  }
  return box;
}

InputView view_field(const FieldSpec& field, ConstBytes block) {
  if (block.empty()) throw Error(fmt::format("field '{}' is read before a kernel of this step wrote it", field.name));
  return make_view(view_as<double>(block).data(), field.owned_box);
}

void copy_values(const FieldSpec& field, const InputView& source, const OutputView& target, const Box& box) {
  const int row_size = box.get_extent(0);
  const int row_count = box.get_extent(1);
  const std::ptrdiff_t source_stride = source.strides[1];
  const std::ptrdiff_t target_stride = target.strides[1];
  for (int component = 0; component < field.component_count; ++component) {
    for (int k = box.lower[2]; k < box.upper[2]; ++k) {
      const double* from = &source(box.lower[0], box.lower[1], k, component);
      double* to = &target(box.lower[0], box.lower[1], k, component);
      if (row_size >= kMinMemcpyRowSize) {
        for (int j = 0; j < row_count; ++j) {
          std::memcpy(to + j * target_stride, from + j * source_stride, row_size * sizeof(double));
        }
      } else {
        for (int i = 0; i < row_size; ++i) {
          for (int j = 0; j < row_count; ++j) to[i + j * target_stride] = from[i + j * source_stride];
        }
      }
    }
  }
}

void restrict_values(const FieldSpec& field, const InputView& source, const OutputView& target, const Box& box) {
  std::array<std::ptrdiff_t, 8> offsets{};
  int sample_count = 1;
  for (int axis = 0; axis < field.dimension_count; ++axis) {
    if (field.face_axis == axis) continue;
    for (int index = 0; index < sample_count; ++index) {
      offsets[sample_count + index] = offsets[index] + source.strides[axis];
    }
    sample_count *= 2;
  }
  const double weight = 1.0 / sample_count;
  for (int component = 0; component < field.component_count; ++component) {
    box.for_each_index([&](const Index& coarse) {
      const double* fine = &source(2 * coarse[0], 2 * coarse[1], 2 * coarse[2], component);
      // Summing in pairs keeps a constant field exactly constant.
      double sum = fine[0] + fine[offsets[1]];
      if (sample_count > 2) sum += fine[offsets[2]] + fine[offsets[3]];
      if (sample_count > 4) sum += (fine[offsets[4]] + fine[offsets[5]]) + (fine[offsets[6]] + fine[offsets[7]]);
      target(coarse, component) = weight * sum;
    });
  }
}

void prolong_values(const FieldSpec& field, const InputView& source, const OutputView& target, const Box& box) {
  thread_local std::array<std::vector<double>, 2> buffers;
  Box partial_box = get_prolongation_stencil(field, box);
  InputView input = source;
  for (int axis = 0; axis < field.dimension_count; ++axis) {
    partial_box.lower[axis] = box.lower[axis];
    partial_box.upper[axis] = box.upper[axis];
    OutputView output = target;
    if (axis + 1 < field.dimension_count) {
      std::vector<double>& buffer = buffers[axis];
      buffer.resize(std::max(buffer.size(), field.count_values(partial_box)));
      output = make_view(buffer.data(), partial_box);
    }
    prolong_axis(field, axis, input, output, partial_box);
    input = make_input_view(output);
  }
}

}  // namespace nudge::mesh
