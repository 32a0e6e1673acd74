#include "solvers/profile_tiles.h"

#include <cmath>
#include <optional>

#include "solvers/krylov.h"
#include "solvers/root_partition.h"

namespace nudge::mesh {
namespace {

/// The change of `profile` across `cell` along `axis`: second-order accurate for smooth values, and 0 next to a jump
/// unless `is_linear`.
double estimate_profile_slope(const ConstArray& profile, const Index& cell, int axis, bool is_linear) {
  const int extent = profile.extents[axis];
  const auto get_value = [&](int index) { return profile[shift_index(cell, axis, index - cell[axis])]; };
  if (extent < 3) return get_value(extent - 1) - get_value(0);
  const int center = std::clamp(cell[axis], 1, extent - 2);
  const double lower = get_value(center) - get_value(center - 1);
  const double upper = get_value(center + 1) - get_value(center);
  if (is_linear) return (lower + upper) / 2;
  if ((lower > 0) != (upper > 0)) return 0;
  // No value bounds the outer side of an outermost cell, so only a smooth profile is extrapolated.
  if (const int inward = center - cell[axis]; inward != 0) {
    for (int depth = 1; depth < std::min(extent - 1, 3); ++depth) {
      const int index = cell[axis] + depth * inward;
      const double near = std::abs(get_value(index) - get_value(index - inward));
      const double far = std::abs(get_value(index + inward) - get_value(index));
      if (near > 2 * far || far > 2 * near) return 0;
    }
  }
  return std::copysign(std::min({2 * std::abs(lower), 2 * std::abs(upper), std::abs(lower + upper) / 2}),
                       lower + upper);
}

struct ProfileChange {
  double value = 0;
  double max_magnitude = 0;  ///< Among all children of the cell.
};

/// From the center of `cell` to `offsets`, and at most `limit` for any child. Without a `limit` it is linear.
ProfileChange compute_profile_change(const ConstArray& profile, const Index& cell, const Point& offsets,
                                     std::optional<double> limit) {
  ProfileChange change;
  for (int axis = 0; axis < 3; ++axis) {
    const double axis_change =
        offsets[axis] == 0 ? 0 : offsets[axis] * estimate_profile_slope(profile, cell, axis, !limit);
    change.value += axis_change;
    change.max_magnitude += std::abs(axis_change);
  }
  if (!limit || change.max_magnitude <= *limit) return change;
  return {*limit / change.max_magnitude * change.value, *limit};
}

/// The part of a value that a child may lose in a profile of one sign.
constexpr double kMaxRelativeChange = 0.75;

/// With shared factors, the rounding errors of a constant component must not flatten the others.
constexpr double kRelativeRangeTolerance = 1e-14;

}  // namespace

/// What the parent of a tile passes on to it. For an average, that is the weight and the quotient. Separately limited
/// slopes of the weight and of weight * source would give a quotient outside the range of the source.
class ProfileTiles::CoarseProfile {
 public:
  CoarseProfile(const ProfileTiles& tiles, const PatchLocation& location)
      : parent_(tiles.tiles_.at(tiles.topology_.get_parent(location))),
        extents_(tiles.extents_),
        weights_(std::span(parent_.own_and_coarser).subspan(count_elements(extents_))),
        values_(parent_.own_and_coarser.data(), weights_.data()),
        min_value_((has_weights() ? 1 : parent_.measure) * tiles.min_value_),
        max_value_((has_weights() ? 1 : parent_.measure) * tiles.max_value_) {
    for (std::size_t index = 0; index < weights_.size(); ++index) {
      values_[index] = weights_[index] > 0 ? values_[index] / weights_[index] : 0;
    }
    has_one_sign_ = std::ranges::min(values_) >= 0 || std::ranges::max(values_) <= 0;
  }

  [[nodiscard]] double get_measure() const { return parent_.measure; }
  [[nodiscard]] bool has_weights() const { return !weights_.empty(); }
  [[nodiscard]] ConstArray get_values() const { return view_dense(values_.data(), extents_); }
  [[nodiscard]] ConstArray get_weights() const { return view_dense(weights_.data(), extents_); }
  /// The slope of an outermost cell is an extrapolation, which only the range of the inputs bounds.
  [[nodiscard]] double get_max_change(const Index& cell) const {
    const double value = get_values()[cell];
    const double margin = std::max(0.0, std::min(value - min_value_, max_value_ - value));
    return has_one_sign_ ? std::min(margin, kMaxRelativeChange * std::abs(value)) : margin;
  }

 private:
  const ProfileTile& parent_;
  Index extents_;
  std::span<const double> weights_;
  std::vector<double> values_;
  double min_value_;
  double max_value_;
  bool has_one_sign_ = false;
};

ProfileTiles::ProfileTiles(const Topology& topology, AxisSet summed_axes, const Index& extents,
                           LevelInterpolation interpolation)
    : topology_(topology),
      summed_axes_(summed_axes),
      split_axes_(get_refined_axes(topology) & ~summed_axes),
      extents_(extents),
      interpolation_(interpolation) {}

const ProfileTile& ProfileTiles::add_patch(const ProfileSummary& summary, std::span<const double> profiles) {
  min_value_ = std::min(min_value_, summary.min_value);
  max_value_ = std::max(max_value_, summary.max_value);
  PatchLocation location = summary.location;
  for (int axis = 0; axis < 3; ++axis) {
    if (summed_axes_[axis]) location.position[axis] = 0;
  }
  ProfileTile& tile = open_tile(location, profiles.size());
  add_multiple(1, profiles, tile.own_and_coarser.data());
  tile.measure += summary.measure;
  return tile;
}

ProfileTile& ProfileTiles::open_tile(const PatchLocation& location, std::size_t value_count) {
  ProfileTile& tile = tiles_[location];
  tile.own_and_coarser.resize(value_count);
  tile.finer.resize(value_count);
  return tile;
}

template <typename Function>
void ProfileTiles::for_each_value(const PatchLocation& location, std::size_t value_count, Function&& function) const {
  for (std::size_t start = 0; start < value_count; start += count_elements(extents_)) {
    std::size_t index = start;
    Box{{}, extents_}.for_each_index([&](Index cell) {
      Point offsets{};
      for (int axis = 0; axis < 3; ++axis) {
        if (!split_axes_[axis]) continue;
        cell[axis] += location.position[axis] % 2 * extents_[axis];
        offsets[axis] = cell[axis] % 2 == 0 ? -0.25 : 0.25;
        cell[axis] /= 2;
      }
      function(index++, start, cell, offsets);
    });
  }
}

void ProfileTiles::add_finer_profiles() {
  // The parents that this inserts come later in the reverse order.
  for (auto entry = std::prev(tiles_.end()); entry->first.level > 0; --entry) {
    const ProfileTile& tile = entry->second;
    ProfileTile& parent = open_tile(topology_.get_parent(entry->first), tile.finer.size());
    const double share = 1.0 / (1U << split_axes_.count());
    for_each_value(
        entry->first, tile.finer.size(), [&](std::size_t index, std::size_t start, const Index& cell, const Point&) {
          view_dense(&parent.finer[start], extents_)[cell] += share * (tile.own_and_coarser[index] + tile.finer[index]);
        });
  }
}

void ProfileTiles::combine_levels(std::span<ProfileTiles> batch) {
  for (ProfileTiles& tiles : batch) tiles.add_finer_profiles();
  const ProfileTiles& first = batch.front();
  const LevelInterpolation interpolation = first.interpolation_;
  std::vector<double> factors(interpolation == LevelInterpolation::kLimited ? 0 : count_elements(first.extents_));
  for (const auto& entry : first.tiles_) {
    if (entry.first.level == 0) continue;
    std::ranges::fill(factors, interpolation == LevelInterpolation::kConstant ? 0 : 1);
    if (interpolation == LevelInterpolation::kShared) {
      for (const ProfileTiles& tiles : batch) tiles.reduce_slope_factors(entry.first, factors);
    }
    for (ProfileTiles& tiles : batch) tiles.add_coarser_profiles(entry.first, factors);
  }
}

void ProfileTiles::reduce_slope_factors(const PatchLocation& location, std::span<double> factors) const {
  const CoarseProfile parent(*this, location);
  const ConstArray values = parent.get_values();
  for_each_value(location, factors.size(),
                 [&](std::size_t index, std::size_t, const Index& cell, const Point& offsets) {
                   const double magnitude = compute_profile_change(values, cell, offsets, std::nullopt).max_magnitude;
                   const double limit = parent.get_max_change(cell) + kRelativeRangeTolerance * std::abs(values[cell]);
                   if (magnitude > limit) factors[index] = std::min(factors[index], limit / magnitude);
                 });
}

void ProfileTiles::add_coarser_profiles(const PatchLocation& location, std::span<const double> factors) {
  const CoarseProfile parent(*this, location);
  const ConstArray values = parent.get_values();
  const ConstArray weights = parent.get_weights();
  const std::size_t size = count_elements(extents_);
  ProfileTile& tile = tiles_.at(location);
  tile.measure += parent.get_measure();
  for_each_value(location, size, [&](std::size_t index, std::size_t, const Index& cell, const Point& offsets) {
    const double change = factors.empty()
                              ? compute_profile_change(values, cell, offsets, parent.get_max_change(cell)).value
                              : factors[index] * compute_profile_change(values, cell, offsets, std::nullopt).value;
    if (!parent.has_weights()) {
      tile.own_and_coarser[index] += values[cell] + change;
      return;
    }
    const ProfileChange weight_change =
        compute_profile_change(weights, cell, offsets, kMaxRelativeChange * weights[cell]);
    const double weight = weights[cell] + weight_change.value;
    // The children's changes cancel, because all have the same factor.
    const double min_weight = weights[cell] - weight_change.max_magnitude;
    tile.own_and_coarser[index] += weight * values[cell] + min_weight * change;
    tile.own_and_coarser[size + index] += weight;
  });
}

}  // namespace nudge::mesh
