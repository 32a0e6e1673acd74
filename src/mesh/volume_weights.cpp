#include "mesh/volume_weights.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <utility>

#include "mesh/value_range.h"

namespace nudge::mesh {

namespace {

/// Compares the weights of one line of `box` along `axis`.
void check_uniform_weight(const FieldSpec& field, const PatchGeometry& geometry, const Box& box, int axis) {
  const double first_weight = get_volume_weight(field, geometry, box.lower);
  for (int distance = 1; distance < box.get_extent(axis); distance *= 3) {
    const Index cell = shift_index(box.lower, axis, distance);
    const double weight = get_volume_weight(field, geometry, cell);
    if (std::abs(weight - first_weight) <= 1e-12 * first_weight) continue;
    const auto describe_center = [&](const Index& index) {
      const Point center = geometry.get_cell_center(index);
      return fmt::format("{:g}", fmt::join(std::span(center).first(field.dimension_count), ", "));
    };
    throw Error(
        fmt::format("the volume_weight of field '{}' is {} at ({}) and {} at ({}), so volume_weight_axes[{}] "
                    "must be true",
                    field.name, first_weight, describe_center(box.lower), weight, describe_center(cell), axis));
  }
}

}  // namespace

OutputView tabulate_volume_weights(const FieldSpec& field, const PatchGeometry& geometry, const Box& box,
                                   std::vector<double>& storage) {
  Box table_box = box;
  for (int axis = 0; axis < field.dimension_count; ++axis) {
    if (field.volume_weight_axes[axis]) continue;
    check_uniform_weight(field, geometry, box, axis);
    // Rows stay complete, so that loops over them vectorize.
    if (axis > 0) table_box = get_layer(table_box, axis, box.lower[axis]);
  }
  storage.resize(table_box.count_indices());
  double* weight = storage.data();
  table_box.for_each_index([&](const Index& cell) {
    const bool is_repeated = !field.volume_weight_axes[0] && cell[0] > box.lower[0];
    *weight = is_repeated ? weight[-1] : get_volume_weight(field, geometry, cell);
    ++weight;
  });
  OutputView view = make_view(storage.data(), table_box);
  for (int axis = 1; axis < field.dimension_count; ++axis) {
    if (!field.volume_weight_axes[axis]) view.origin += box.lower[axis] * std::exchange(view.strides[axis], 0);
  }
  return view;
}

OutputView tabulate_child_weights(const FieldSpec& field, const PatchGeometry& geometry, const Box& box) {
  if (!field.volume_weight || box.is_empty()) return {};
  thread_local std::vector<double> storage;
  return tabulate_volume_weights(field, rescale_geometry(field, geometry, true), refine_box(field, box), storage);
}

ChildWeights::ChildWeights(const FieldSpec& field, const PatchGeometry& geometry, const OutputView& fine_weights,
                           const Index& cell)
    : field_(field), geometry_(geometry), cell_(cell) {
  refine_box(field, get_cell_box(cell)).for_each_index([&](const Index& child) {
    total_weight_ += weights_[count_++] = *fine_weights.get_address(child);
  });
}

double ChildWeights::compute_mean(const ChildValues& values) const {
  double sum = 0;
  for (int child = 0; child < count_; ++child) sum += weights_[child] * values[child];
  return sum / total_weight_;
}

double ChildWeights::compute_refinement_factor(double tolerance) const {
  const double weight = get_volume_weight(field_, geometry_, cell_);
  const double factor = count_ * weight / total_weight_;
  if (std::abs(factor - 1) <= tolerance) return factor;
  const Point center = geometry_.get_cell_center(cell_);
  throw Error(fmt::format(
      "the volume_weight of field '{}' is no cell mean: it is {:.9g} for the cell of level {} at ({:g}), but {:.9g} on "
      "average for its children, so a regrid would rescale the field by a relative {:.2g}; return the mean over the "
      "cell, such as r * r + dr * dr / 12 for r * r, or raise the field's volume_weight_tolerance, which is {:g}",
      field_.name, weight, geometry_.level, fmt::join(std::span(center).first(field_.dimension_count), ", "),
      total_weight_ / count_, std::abs(factor - 1), field_.volume_weight_tolerance));
}

double compute_rescaling_tolerance(const FieldSpec& field, const InputView& values) {
  if (!field.volume_weight) return 0;
  // Beyond this, the weight is not resolved, as r * r at the origin is at any resolution.
  double tolerance = 0.01;
  for (int component = 0; component < field.component_count; ++component) {
    ValueRange range(*values.get_address({}, component));
    field.owned_box.for_each_index(
        [&](const Index& cell) { range.include_value(*values.get_address(cell, component)); });
    if (range.get_magnitude() > 0) tolerance = std::min(tolerance, range.get_width() / range.get_magnitude());
  }
  return std::max(tolerance, field.volume_weight_tolerance);
}

Box refine_box(const FieldSpec& field, Box box) {
  for (int axis = 0; axis < field.dimension_count; ++axis) {
    box.lower[axis] <<= field.level_shifts[axis];
    box.upper[axis] <<= field.level_shifts[axis];
  }
  return box;
}

PatchGeometry rescale_geometry(const FieldSpec& field, PatchGeometry geometry, bool is_finer) {
  const double ratio = is_finer ? 2 : 0.5;
  geometry.level += is_finer ? 1 : -1;
  for (int axis = 0; axis < field.dimension_count; ++axis) {
    if (field.level_shifts[axis] == 0) continue;
    geometry.cell_size[axis] /= ratio;
    geometry.center_offset[axis] = ratio * (geometry.center_offset[axis] - 0.5) + 0.5;
  }
  return geometry;
}

void restrict_weighted_values(const FieldSpec& field, const PatchGeometry& geometry, const InputView& source,
                              const OutputView& target, const Box& box, bool conserves_integral) {
  restrict_values(field, source, target, box);
  if (!field.volume_weight) return;
  const double tolerance = conserves_integral ? compute_rescaling_tolerance(field, source) : 0;
  const PatchGeometry coarse_geometry = rescale_geometry(field, geometry, false);
  std::array<std::ptrdiff_t, 8> child_offsets{};
  int child_count = 0;
  refine_box(field, get_cell_box({})).for_each_index([&](const Index& child) {
    child_offsets[child_count++] = child[0] + child[1] * source.strides[1] + child[2] * source.strides[2];
  });
  const OutputView fine_weights = tabulate_child_weights(field, coarse_geometry, box);
  box.for_each_index([&](const Index& cell) {
    const ChildWeights weights(field, coarse_geometry, fine_weights, cell);
    const double factor = conserves_integral ? weights.compute_refinement_factor(tolerance) : 1;
    const double* children = source.get_address(refine_box(field, get_cell_box(cell)).lower);
    ChildValues deviations{};
    for (int component = 0; component < field.component_count; ++component, children += source.component_stride) {
      // A correction of the unweighted mean keeps a constant field exactly constant.
      double& mean = *target.get_address(cell, component);
      for (int child = 0; child < child_count; ++child) deviations[child] = children[child_offsets[child]] - mean;
      mean = (mean + weights.compute_mean(deviations)) / factor;
    }
  });
}

}  // namespace nudge::mesh
