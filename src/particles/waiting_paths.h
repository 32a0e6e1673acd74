// In a subcycle, a particle that has left its patch stays in that patch's block until the neighbor's substep ends, and
// kernels may move it again. The part of its path that has not been followed yet is kept in a block of its own.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "particles/router.h"

namespace nudge::mesh {

class WaitingPaths {
 public:
  /// `records` has the form of a parcel's particles in transit, and must outlive this object.
  WaitingPaths(const SpeciesData& species, ConstBytes records);

  /// Routes `particle` along its stored path, if it has one, and then straight from `origin` to its position.
  void route_particle(ParticleRouter& router, const Point& origin, const std::byte* particle) const;
  /// The ascending offsets of those `particles` that are outside `bounds`, or have a stored path.
  [[nodiscard]] std::vector<std::size_t> find_travelers(ConstBytes particles, const detail::PositionBox& bounds) const;
  /// The records of those `particles` that have a path, with their current positions as its end.
  [[nodiscard]] std::vector<std::byte> extend_records(ConstBytes particles, const detail::PositionBox& bounds) const;
  void remove_path(const std::byte* particle) { paths_.erase(species_.get_id(particle)); }
  /// Of the paths that were not removed.
  [[nodiscard]] std::vector<std::byte> copy_records() const;

 private:
  /// Those of `stored` and its position, and then `origin`, up to the position of `particle`.
  [[nodiscard]] std::vector<Point> list_waypoints(const TransitRecord& stored, const Point& origin,
                                                  const std::byte* particle) const;
  [[nodiscard]] std::vector<std::byte> copy_section(const Parcel& parcel) const;

  const SpeciesData& species_;
  ConstBytes records_;
  absl::flat_hash_map<ParticleId, TransitRecord> paths_;
};

}  // namespace nudge::mesh
