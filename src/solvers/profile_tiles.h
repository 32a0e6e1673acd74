// The part of an axis sum that the root of the gather tree computes.
//
// A patch's profile is its sums along the axes, as an array over the other axes. Its tile is its location without the
// summed axes. The total of a tile is the profiles of its own patches, plus the averages of those of finer tiles, plus
// the interpolation of those of coarser tiles. Both transfers conserve the integral.
#pragma once

#include <limits>
#include <map>

#include "mesh/topology.h"
#include "solvers/grid.h"
#include "solvers/level_interpolation.h"

namespace nudge::mesh {

/// Each vector has the profile of weight * source, and for an average then that of the weight.
struct ProfileTile {
  std::vector<double> own_and_coarser;
  std::vector<double> finer;
  double measure = 0;  ///< The length, area or volume that own_and_coarser covers.
};

/// What a record has beside its profiles.
struct ProfileSummary {
  PatchLocation location;
  double measure = 0;
  /// The range of weight * source, or for an average of the source where it has a weight.
  double min_value = std::numeric_limits<double>::max();
  double max_value = std::numeric_limits<double>::lowest();
};

class ProfileTiles {
 public:
  ProfileTiles(const Topology& topology, AxisSet summed_axes, const Index& extents, LevelInterpolation interpolation);

  /// Returns the patch's tile.
  const ProfileTile& add_patch(const ProfileSummary& summary, std::span<const double> profiles);
  /// Completes the tiles of each sum of a batch. All must have the same patches.
  static void combine_levels(std::span<ProfileTiles> batch);

 private:
  class CoarseProfile;

  ProfileTile& open_tile(const PatchLocation& location, std::size_t value_count);
  /// Calls function(index, profile_start, parent_cell, offsets), with the offsets from the parent cell's center.
  template <typename Function>
  void for_each_value(const PatchLocation& location, std::size_t value_count, Function&& function) const;
  void add_finer_profiles();
  /// Lowers the `factors` of the linear slopes in the tile's cells until the values stay within their range.
  void reduce_slope_factors(const PatchLocation& location, std::span<double> factors) const;
  /// `factors` is empty for kLimited.
  void add_coarser_profiles(const PatchLocation& location, std::span<const double> factors);

  const Topology& topology_;
  AxisSet summed_axes_;
  AxisSet split_axes_;  ///< Along which a tile's children halve it.
  Index extents_;
  LevelInterpolation interpolation_;
  double min_value_ = ProfileSummary().min_value;
  double max_value_ = ProfileSummary().max_value;
  std::map<PatchLocation, ProfileTile> tiles_;
};

}  // namespace nudge::mesh
