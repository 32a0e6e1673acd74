#include "particles/waiting_paths.h"

namespace nudge::mesh {

WaitingPaths::WaitingPaths(const SpeciesData& species, ConstBytes records) : species_(species), records_(records) {
  for_each_record(species, records,
                  [&](const TransitRecord& record) { paths_.emplace(species.get_id(record.particle), record); });
}

void WaitingPaths::route_particle(ParticleRouter& router, const Point& origin, const std::byte* particle) const {
  const auto entry = paths_.find(species_.get_id(particle));
  if (entry == paths_.end()) return router.route_particle(species_, {{origin}, particle});
  router.route_particle(species_, {entry->second.path, particle, list_waypoints(entry->second, origin, particle)});
}

std::vector<Point> WaitingPaths::list_waypoints(const TransitRecord& stored, const Point& origin,
                                                const std::byte* particle) const {
  std::vector<Point> waypoints(stored.waypoints.begin(), stored.waypoints.end());
  waypoints.insert(waypoints.end(), {species_.get_position(stored.particle), origin, species_.get_position(particle)});
  waypoints.erase(std::unique(waypoints.begin(), waypoints.end()) - 1, waypoints.end());
  return waypoints;
}

std::vector<std::byte> WaitingPaths::extend_records(ConstBytes particles, const detail::PositionBox& bounds) const {
  if (paths_.empty()) return {};
  Parcel parcel;
  for (const std::size_t offset : find_travelers(particles, bounds)) {
    const std::byte* particle = &particles[offset];
    const auto entry = paths_.find(species_.get_id(particle));
    if (entry == paths_.end()) continue;
    parcel.add_particle_in_transit(
        species_,
        {entry->second.path, particle, list_waypoints(entry->second, species_.get_position(particle), particle)});
  }
  return copy_section(parcel);
}

std::vector<std::size_t> WaitingPaths::find_travelers(ConstBytes particles, const detail::PositionBox& bounds) const {
  std::vector<std::size_t> offsets;
  const auto select_particles = [&](const auto& is_selected) {
    offsets.clear();
    for (std::size_t offset = 0; offset < particles.size(); offset += species_.size_bytes) {
      if (is_selected(&particles[offset])) offsets.push_back(offset);
    }
  };
  const auto is_outside = [&](const std::byte* particle) {
    return !bounds.contains_position(species_.get_position(particle));
  };
  const auto has_path = [&](const std::byte* particle) { return paths_.contains(species_.get_id(particle)); };
  select_particles(is_outside);
  // The particle of any other path was removed, or has returned, perhaps around an X-point.
  if (std::ranges::count_if(offsets, [&](std::size_t offset) { return has_path(&particles[offset]); }) <
      std::ssize(paths_))
    select_particles([&](const std::byte* particle) { return is_outside(particle) || has_path(particle); });
  return offsets;
}

std::vector<std::byte> WaitingPaths::copy_records() const {
  Parcel parcel;
  for_each_record(species_, records_, [&](const TransitRecord& record) {
    if (paths_.contains(species_.get_id(record.particle))) parcel.add_particle_in_transit(species_, record);
  });
  return copy_section(parcel);
}

std::vector<std::byte> WaitingPaths::copy_section(const Parcel& parcel) const {
  const ConstBytes bytes = parcel.get_section(get_particle_section(species_, Delivery::kInTransit));
  return {bytes.begin(), bytes.end()};
}

}  // namespace nudge::mesh
