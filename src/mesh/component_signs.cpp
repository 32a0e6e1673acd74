#include "mesh/component_signs.h"

#include <cmath>
#include <numeric>

#include "mesh/component_dependence.h"
#include "mesh/value_range.h"
#include "mesh/volume_weights.h"

namespace nudge::mesh {
namespace {

/// Values below this share of a component's largest one are rounding errors, whose sign does not count.
constexpr double kMaxRoundingShare = 1e-13;
/// An extrapolated value keeps this share of the stage, because a scheme may divide by it.
constexpr double kMinShareOfStage = 1.0 / 16;
/// The limit changes an extrapolated value by at most this many second differences, which keeps the second order.
constexpr double kMaxSecondDifferenceCount = 8;
/// A correction moves by at most this many cells, as far as the stages of a substep have carried it.
constexpr int kMaxMoveDistance = 3;

/// The largest along any axis, at the nearest cell that has both neighbors in the patch.
double compute_second_difference(const FieldSpec& field, const InputView& values, const Index& cell, int component) {
  double max_difference = 0;
  for (int axis = 0; axis < field.dimension_count; ++axis) {
    if (field.owned_box.upper[axis] < 3) continue;
    Index middle = cell;
    middle[axis] = std::clamp(cell[axis], 1, field.owned_box.upper[axis] - 2);
    const double* value = values.get_address(middle, component);
    const std::ptrdiff_t stride = values.strides[axis];
    max_difference = std::max(max_difference, std::abs((value[-stride] + value[stride]) - 2 * value[0]));
  }
  return max_difference;
}

/// By component: 1 or -1 if the patch's `values` have only that sign, apart from zeros and rounding errors. Otherwise
/// 0.
std::vector<int> find_component_signs(const FieldSpec& field, const double* values) {
  const std::size_t cell_count = field.owned_box.count_indices();
  std::vector<int> signs(field.component_count);
  for (int& sign : signs) {
    ValueRange range(0);
    for (std::size_t cell = 0; cell < cell_count; ++cell) range.include_value(*values++);
    const double tolerance = kMaxRoundingShare * range.get_magnitude();
    sign = int{range.max_value > tolerance} - int{range.min_value < -tolerance};
  }
  return signs;
}

/// By component: true if it can be limited alone.
std::vector<bool> find_separate_components(const FieldSpec& field, const InputView& values) {
  std::vector<bool> is_separate;
  for (const ComponentTraits& traits : classify_components(field.component_count, values, field.owned_box))
    is_separate.push_back(field.limits_components_separately || traits.is_unrelated);
  return is_separate;
}

/// One component of a patch, by cell.
struct CorrectedComponent {
  /// The share of `change` that keeps the sign of `value`.
  [[nodiscard]] double compute_share(double value, double change) const {
    // The margin keeps rounding errors from passing 0.
    const double max_loss = (1 - 1e-12) * std::max(sign * value, 0.0), loss = -sign * change;
    return loss > max_loss ? max_loss / loss : 1;
  }
  [[nodiscard]] bool has_lost_sign(std::size_t cell) const {
    return sign * corrected[cell] < 0 && corrected[cell] != uncorrected[cell];
  }

  const double* uncorrected;
  double* corrected;
  double* rejected_shares;  ///< May be null.
  int sign;
  std::bitset<3> axes;
  double moved_amount = 0;
};

/// The positions of the cells of `box` in the array of a component.
std::vector<std::size_t> list_cell_offsets(const FieldSpec& field, const Box& box) {
  const Index& shape = field.owned_box.upper;
  std::vector<std::size_t> offsets;
  box.for_each_index(
      [&](const Index& cell) { offsets.push_back(cell[0] + shape[0] * (cell[1] + shape[1] * cell[2])); });
  return offsets;
}

/// The cells of `slice` near those in which one of `group` has lost its sign. Empty if there are none.
Box find_repair_box(const FieldSpec& field, std::span<const CorrectedComponent> group, const Box& slice) {
  Box box{slice.upper, slice.lower};
  const std::vector<std::size_t> offsets = list_cell_offsets(field, slice);
  auto offset = offsets.begin();
  slice.for_each_index([&](const Index& cell) {
    const auto has_lost_sign = [cell_offset = *offset++](const CorrectedComponent& component) {
      return component.has_lost_sign(cell_offset);
    };
    if (std::ranges::none_of(group, has_lost_sign)) return;
    for (int axis = 0; axis < 3; ++axis) {
      box.lower[axis] = std::min(box.lower[axis], cell[axis] - kMaxMoveDistance);
      box.upper[axis] = std::max(box.upper[axis], cell[axis] + 1 + kMaxMoveDistance);
    }
  });
  return intersect_boxes(box, slice);
}

/// Moves corrections between `cells`. All of `group` move the same shares, so that their linear relations hold.
void redistribute_group(std::span<CorrectedComponent> group, std::span<const double> weights,
                        std::span<const std::size_t> cells) {
  std::vector<double> moved_shares(cells.size()), capacities(cells.size(), 1);
  for (const CorrectedComponent& component : group) {
    for (std::size_t index = 0; index < cells.size(); ++index) {
      if (!component.has_lost_sign(cells[index])) continue;
      const double value = component.uncorrected[cells[index]];
      moved_shares[index] =
          std::max(moved_shares[index], 1 - component.compute_share(value, component.corrected[cells[index]] - value));
    }
  }
  const auto compute_moved_change = [&](const CorrectedComponent& component, std::size_t index) {
    return moved_shares[index] * (component.corrected[cells[index]] - component.uncorrected[cells[index]]);
  };
  for (CorrectedComponent& component : group) {
    component.moved_amount = 0;
    for (std::size_t index = 0; index < cells.size(); ++index)
      component.moved_amount += weights[cells[index]] * compute_moved_change(component, index);
    for (std::size_t index = 0; index < cells.size(); ++index) {
      const double value = component.corrected[cells[index]] - compute_moved_change(component, index);
      capacities[index] =
          std::min(capacities[index], component.compute_share(value, component.moved_amount / weights[cells[index]]));
    }
  }
  const double capacity = std::accumulate(capacities.begin(), capacities.end(), 0.0);
  const double taken_share = std::min(capacity, 1.0);
  for (const CorrectedComponent& component : group) {
    for (std::size_t index = 0; index < cells.size(); ++index) {
      const std::size_t cell = cells[index];
      if (component.rejected_shares != nullptr)
        component.rejected_shares[cell] = (1 - taken_share) * moved_shares[index];
      component.corrected[cell] -=
          (component.rejected_shares != nullptr ? 1 : taken_share) * compute_moved_change(component, index);
      component.corrected[cell] +=
          capacities[index] / std::max(capacity, 1.0) * (component.moved_amount / weights[cell]);
    }
  }
}

}  // namespace

void redistribute_correction(const FieldSpec& field, const PatchGeometry& geometry,
                             std::span<const std::bitset<3>> axes, const double* uncorrected, double* corrected,
                             std::vector<double>* rejected_shares) {
  const std::size_t cell_count = field.owned_box.count_indices();
  std::vector<CorrectedComponent> components;
  bool has_lost_sign = false;
  for (const int sign : find_component_signs(field, uncorrected)) {
    const std::size_t offset = components.size() * cell_count;
    components.push_back({uncorrected + offset, corrected + offset, nullptr, sign, axes[components.size()]});
    for (std::size_t cell = 0; sign != 0 && !has_lost_sign && cell < cell_count; ++cell)
      has_lost_sign = components.back().has_lost_sign(cell);
  }
  if (!has_lost_sign) return;
  if (rejected_shares != nullptr) {
    rejected_shares->assign(components.size() * cell_count, 0);
    for (std::size_t index = 0; index < components.size(); ++index)
      components[index].rejected_shares = &(*rejected_shares)[index * cell_count];
  }
  std::vector<double> weights;
  field.owned_box.for_each_index([&](const Index& cell) {
    weights.push_back(field.volume_weight ? get_volume_weight(field, geometry, cell) : 1);
  });
  const std::vector<bool> is_separate =
      find_separate_components(field, make_view<const double>(corrected, field.owned_box));
  std::vector<std::vector<CorrectedComponent>> groups(1);
  for (std::size_t index = 0; index < components.size(); ++index)
    (is_separate[index] ? groups.emplace_back() : groups.front()).push_back(components[index]);
  for (std::vector<CorrectedComponent>& group : groups) {
    const auto repair_slice = [&](const Box& slice) {
      redistribute_group(group, weights, list_cell_offsets(field, find_repair_box(field, group, slice)));
    };
    std::bitset<3> group_axes;
    for (const CorrectedComponent& component : group) group_axes |= component.axes;
    Box first_cells = field.owned_box;
    for (int axis = 0; axis < 3; ++axis) {
      if (group_axes[axis]) first_cells.upper[axis] = 1;
    }
    first_cells.for_each_index([&](const Index& first_cell) {
      Box slice{first_cell, field.owned_box.upper};
      for (int axis = 0; axis < 3; ++axis) {
        if (!group_axes[axis]) slice.upper[axis] = first_cell[axis] + 1;
      }
      repair_slice(slice);
    });
    // An oblique flow can have carried the rest to another line.
    if (rejected_shares == nullptr) repair_slice(field.owned_box);
  }
  if (rejected_shares != nullptr && std::ranges::max(*rejected_shares) == 0) rejected_shares->clear();
}

void ExtrapolationLimiter::limit_cell(const Index& cell, std::span<double> values) {
  const auto apply_share = [&](int component, double share) {
    const double stage = *stage_.get_address(cell, component);
    values[component] = stage + share * (values[component] - stage);
  };
  double common_share = 1;
  for (int component = 0; component < field_.component_count; ++component) {
    const double share = compute_share(cell, component, values[component]);
    if (share == 1) continue;
    if (is_separate_.empty()) is_separate_ = find_separate_components(field_, stage_);
    if (is_separate_[component]) {
      apply_share(component, share);
    } else {
      common_share = std::min(common_share, share);
    }
  }
  for (int component = 0; common_share < 1 && component < field_.component_count; ++component) {
    if (!is_separate_[component]) apply_share(component, common_share);
  }
}

double ExtrapolationLimiter::compute_share(const Index& cell, int component, double value) {
  const double base = *base_.get_address(cell, component), stage = *stage_.get_address(cell, component);
  const int sign = base < 0 ? -1 : 1;
  const double deficit = sign * (kMinShareOfStage * stage - value);
  if (!(deficit > 0 && sign * stage >= 0)) return 1;
  if (signs_.empty()) signs_ = find_component_signs(field_, base_.origin);
  if (signs_[component] != sign) return 1;
  const double second_difference = std::max(compute_second_difference(field_, base_, cell, component),
                                            compute_second_difference(field_, stage_, cell, component));
  return 1 - std::min(deficit, kMaxSecondDifferenceCount * second_difference) / std::abs(value - stage);
}

}  // namespace nudge::mesh
