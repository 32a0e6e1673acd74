#include "particles/router.h"

#include <fmt/ranges.h>

#include <cmath>

#include "particles/random_streams.h"

namespace nudge::mesh {
namespace {

/// Each patch on a path costs a round of messages, so a runaway particle would stall the run without these limits.
constexpr double kMaxPathInDomainLengths = 1000;
constexpr std::uint32_t kMaxCrossingCount = 1'000'000;

class CrossingGlobals final : public StageGlobals<GlobalState, TaskContext> {
 public:
  explicit CrossingGlobals(const PatchStage& stage)
      : StageGlobals(stage, get_rule_operation(), nullptr, stage.get_operation().scope.loop_depth) {}

 private:
  static const Operation& get_rule_operation() {
    static const Operation kOperation("particle rule");
    return kOperation;
  }
};

std::span<Parcel> get_empty_parcels(std::size_t count) {
  thread_local std::vector<Parcel> parcels;
  parcels.resize(std::max(parcels.size(), count));
  for (Parcel& parcel : std::span(parcels).first(count)) parcel.clear();
  return std::span(parcels).first(count);
}

/// If the patches on the way have the size of `bounds`.
double estimate_round_count(const detail::PositionBox& bounds, const Point& position) {
  double round_count = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const double distance = std::max(bounds.lower[axis] - position[axis], position[axis] - bounds.upper[axis]);
    if (distance >= 0) round_count += 1 + std::floor(distance / (bounds.upper[axis] - bounds.lower[axis]));
  }
  return round_count;
}

}  // namespace

void check_particle_path(const Topology& topology, const SpeciesData& species, const std::byte* particle,
                         const Point& origin) {
  const Point position = species.get_position(particle);
  const MeshOptions& options = topology.get_options();
  for (int axis = 0; axis < 3; ++axis) {
    const bool is_finite = std::isfinite(position[axis]);
    const double max_distance = kMaxPathInDomainLengths * (options.upper[axis] - options.lower[axis]);
    if (is_finite &&
        (axis >= topology.get_dimension_count() || std::abs(position[axis] - origin[axis]) <= max_distance))
      continue;
    const std::string start =
        fmt::format("{}", fmt::join(std::span(origin).first(topology.get_dimension_count()), ", "));
    if (!is_finite)
      throw Error(
          fmt::format("{} has no finite position; it came from ({})", species.describe_particle(particle), start));
    throw Error(
        fmt::format("{} has moved from ({}) by over {} lengths of the domain along axis {}; reduce the timestep",
                    species.describe_particle(particle), start, kMaxPathInDomainLengths, axis));
  }
}

ParticleRouter::ParticleRouter(const PatchStage& stage, LinkSet open_links, int stream_operation)
    : stage_(stage),
      faces_(stage),
      open_links_(open_links),
      stream_operation_(stream_operation),
      parcels_(get_empty_parcels(1 + stage.get_links().size())) {}

void ParticleRouter::route_parcel(ConstBytes parcel, std::span<const SpeciesData* const> all_species) {
  for (const CellDeposit& deposit :
       view_as<CellDeposit>(read_section(parcel, get_deposit_section(Delivery::kInTransit))))
    route_deposit(deposit);
  for (const SpeciesData* species : all_species) {
    for_each_record(*species, read_section(parcel, get_particle_section(*species, Delivery::kInTransit)),
                    [&](const TransitRecord& record) { route_particle(*species, record); });
  }
}

std::optional<PatchSide> ParticleRouter::advance_to_exit(ParticlePath& path, const Point& position) const {
  const Point origin = clamp_position(faces_.get_bounds(), path.origin);
  std::optional<PatchSide> exit;
  double exit_fraction = 1;
  for (int axis = 0; axis < 3; ++axis) {
    const std::optional<PatchSide> side = faces_.find_side(position, axis);
    if (!side) continue;
    const double fraction = (faces_.get_face(*side) - origin[axis]) / (position[axis] - origin[axis]);
    if (exit && fraction >= exit_fraction) continue;
    exit = side;
    exit_fraction = fraction;
  }
  if (!exit) return exit;
  // The origin never passes the position along any axis, whatever the rounding, so the path cannot cycle.
  for (int axis = 0; axis < 3; ++axis) {
    const auto [lower, upper] = std::minmax(origin[axis], position[axis]);
    path.origin[axis] = std::clamp(origin[axis] + exit_fraction * (position[axis] - origin[axis]), lower, upper);
  }
  path.origin[exit->axis] = faces_.get_face(*exit);
  return exit;
}

ParticleFate ParticleRouter::apply_rule(const SpeciesData& species, bool is_wall, PatchSide side,
                                        const ParticlePath& path, std::byte* particle) const {
  const std::string_view side_name = side.is_upper ? "upper" : "lower";
  if (is_wall && !species.wall) {
    throw Error(fmt::format("{} has left the domain through the {} wall of axis {} at {}; give the species a wall rule",
                            species.describe_particle(particle), side_name, side.axis, faces_.get_face(side)));
  }
  const ParticleId id = species.get_id(particle);
  const CrossingGlobals globals(stage_);
  RandomStream random =
      create_random_stream(stage_, stream_operation_, species, StreamPurpose::kCrossing, id, path.crossing_count);
  const FaceCrossing crossing{side.axis, side.is_upper, path.origin, globals, random};
  if ((is_wall ? species.wall : species.connection)(particle, crossing) == ParticleFate::kRemove)
    return ParticleFate::kRemove;
  species.set_id(particle, id);
  species.clear_padding({particle, species.size_bytes});
  check_particle_path(stage_.program.topology, species, particle, path.origin);
  const std::optional<PatchSide> new_side = faces_.find_side(species.get_position(particle), side.axis);
  if (is_wall && new_side && new_side->is_upper == side.is_upper) {
    throw Error(fmt::format("the wall rule has left {} beyond the {} wall of axis {} at {}; move it back or remove it",
                            species.describe_particle(particle), side_name, side.axis, faces_.get_face(side)));
  }
  return ParticleFate::kKeep;
}

ParticleFate ParticleRouter::apply_wall_rule(const SpeciesData& species, PatchSide side, const ParticlePath& path,
                                             std::byte* particle) {
  Point position = species.get_position(particle);
  const std::optional<PatchSide> final_side = faces_.find_side(position, side.axis);
  if (final_side && final_side->is_upper == side.is_upper) waypoints_.clear();
  if (waypoints_.empty()) return apply_rule(species, true, side, path, particle);
  // A later kernel has moved the particle back. The rule gets the waypoint beyond the wall, and the later moves follow.
  const Point waypoint = waypoints_.front();
  species.set_position(particle, waypoint);
  if (apply_rule(species, true, side, path, particle) == ParticleFate::kRemove) return ParticleFate::kRemove;
  waypoints_.front() = species.get_position(particle);
  for (int axis = 0; axis < 3; ++axis) {
    const double distance = waypoints_.front()[axis] - waypoint[axis];
    for (Point& point : std::span(waypoints_).subspan(1)) point[axis] += distance;
    position[axis] += distance;
  }
  species.set_position(particle, position);
  return ParticleFate::kKeep;
}

Point ParticleRouter::cross_face(const SpeciesData& species, const PatchFaces::Neighbor& neighbor, ParticlePath& path,
                                 std::byte* particle) {
  if (neighbor.connection != nullptr && species.connection)
    std::ignore = apply_rule(species, false, neighbor.side, path, particle);
  const bool is_twisted = neighbor.connection != nullptr && neighbor.connection->twist_shift;
  const double distance = is_twisted ? faces_.compute_twist(neighbor, path.origin) : 0;
  const auto convert_point = [&](Point point) {
    if (is_twisted) point[neighbor.connection->twist_shift->axis] += distance;
    return neighbor.convert_position(point);
  };
  path.origin = convert_point(path.origin);
  for (Point& waypoint : waypoints_) waypoint = convert_point(waypoint);
  const Point position = convert_point(species.get_position(particle));
  species.set_position(particle, position);
  return position;
}

void ParticleRouter::route_particle(const SpeciesData& species, const TransitRecord& record) {
  particle_.assign(record.particle, record.particle + species.size_bytes);
  waypoints_.assign(record.waypoints.begin(), record.waypoints.end());
  std::byte* const particle = particle_.data();
  ParticlePath path = record.path;
  while (true) {
    const std::optional<PatchSide> exit =
        advance_to_exit(path, waypoints_.empty() ? species.get_position(particle) : waypoints_.front());
    if (!exit && waypoints_.empty()) return get_own_parcel().add_particle(species, particle);
    if (!exit) {
      path.origin = waypoints_.front();
      waypoints_.erase(waypoints_.begin());
      continue;
    }
    const PatchFaces::Neighbor* neighbor = faces_.find_neighbor(*exit, path.origin);
    if (neighbor != nullptr && !is_own_image(*neighbor) && !open_links_[neighbor->link_index])
      return get_own_parcel().add_particle_in_transit(species, {path, particle, waypoints_});
    if (++path.crossing_count > kMaxCrossingCount) {
      throw Error(fmt::format("{} has not arrived after crossing {} faces; check the wall rule and the timestep",
                              species.describe_particle(particle), kMaxCrossingCount));
    }
    if (neighbor == nullptr) {
      if (apply_wall_rule(species, *exit, path, particle) == ParticleFate::kRemove) return;
      continue;
    }
    const Point position = cross_face(species, *neighbor, path, particle);
    if (is_own_image(*neighbor)) continue;
    Parcel& parcel = parcels_[1 + neighbor->link_index];
    const auto is_in_neighbor = [&](const Point& point) { return neighbor->bounds.contains_position(point); };
    if (is_in_neighbor(position) && std::ranges::all_of(waypoints_, is_in_neighbor))
      return parcel.add_particle(species, particle);
    remaining_round_count_ = std::max({remaining_round_count_, estimate_round_count(neighbor->bounds, position), 1.0});
    return parcel.add_particle_in_transit(species, {path, particle, waypoints_});
  }
}

/// The mirrors of a cloud permute the cells around a corner, and so keep an even density, if they act in the patch
/// that holds the position, and before the cloud changes its level along an unrefined axis. A transform comes last, so
/// that the patch which applies it lies at its connection.
std::array<int, 3> ParticleRouter::order_axes(const CellDeposit& deposit) const {
  const Topology& topology = stage_.program.topology;
  std::array axes{0, 1, 2};
  if (deposit.mirrored_axes == 0 && !topology.has_transforms()) return axes;
  std::ranges::sort(axes, {}, [&](int axis) {
    const auto has_transform = [&](const Connection& connection) {
      return connection.axis == axis && connection.transform;
    };
    return std::tuple(deposit.mirrored_axes != 0 && topology.get_level_shifts()[axis] == 0,
                      deposit.mirrored_axes >> axis & 1,
                      std::ranges::any_of(topology.get_options().connections, has_transform), axis);
  });
  return axes;
}

bool ParticleRouter::split_deposit(const CellDeposit& deposit, int level) {
  if (level <= deposit.level || deposit.level == CellDeposit::kPointLevel) return false;
  const Topology& topology = stage_.program.topology;
  const Index& level_shifts = topology.get_level_shifts();
  const auto is_aligned = [&](int axis) {
    return topology.get_cell_box().upper[axis] % (1 << (level - deposit.level) * level_shifts[axis]) == 0;
  };
  if (std::ranges::all_of(std::array{0, 1, 2}, is_aligned)) return false;
  const Point child_size = topology.get_geometry({}, {deposit.level + 1, {}}).cell_size;
  const Box children{{}, {1 + level_shifts[0], 1 + level_shifts[1], 1 + level_shifts[2]}};
  children.for_each_index([&](const Index& index) {
    CellDeposit child = deposit;
    ++child.level;
    child.amount /= static_cast<double>(children.count_indices());
    for (int axis = 0; axis < 3; ++axis)
      child.center[axis] += (index[axis] - 0.5 * level_shifts[axis]) * child_size[axis];
    route_deposit(child);
  });
  return true;
}

void ParticleRouter::cross_face(const PatchFaces::Neighbor& neighbor, CellDeposit& deposit) const {
  if (neighbor.connection != nullptr && neighbor.connection->twist_shift) {
    const int axis = neighbor.connection->twist_shift->axis;
    // Such a center may still lie beyond a wall, where the distance is undefined.
    const bool needs_clamp = deposit.mirrored_axes != 0 || deposit.level == CellDeposit::kPointLevel;
    Point point = needs_clamp ? clamp_position(faces_.get_bounds(), deposit.center) : deposit.center;
    point[axis] = deposit.center[axis];
    deposit.twisted_axis = static_cast<std::int8_t>(axis);
    deposit.center[axis] += faces_.compute_twist(neighbor, point);
  }
  if (neighbor.connection != nullptr && neighbor.connection->transform) {
    // Part of the cloud of a position may return through the face by which that has entered.
    const int exit_face = 2 * neighbor.side.axis + int{neighbor.side.is_upper};
    deposit.transformed_faces ^= 1U << ((deposit.transformed_faces >> exit_face & 1U) != 0 ? exit_face : exit_face ^ 1);
  }
  deposit.center = neighbor.convert_position(deposit.center);
}

void ParticleRouter::route_deposit(CellDeposit deposit) {
  for (const int axis : order_axes(deposit)) {
    while (const std::optional<PatchSide> side = faces_.find_side(deposit.center, axis)) {
      const PatchFaces::Neighbor* neighbor = faces_.find_neighbor(*side, deposit.center);
      const int level = neighbor != nullptr ? int{stage_.get_links()[neighbor->link_index].level} : 0;
      if (neighbor == nullptr || ((deposit.mirrored_axes >> axis & 1) != 0 && level != stage_.get_location().level)) {
        deposit.center[axis] = 2 * faces_.get_face(*side) - deposit.center[axis];
        continue;
      }
      if (!is_own_image(*neighbor) && !open_links_[neighbor->link_index])
        return get_own_parcel().add_deposit(deposit, Delivery::kInTransit);
      if (split_deposit(deposit, level)) return;
      cross_face(*neighbor, deposit);
      if (is_own_image(*neighbor)) continue;
      const bool has_arrived =
          deposit.level != CellDeposit::kPointLevel && neighbor->bounds.contains_position(deposit.center);
      if (!has_arrived) remaining_round_count_ = std::max(remaining_round_count_, 1.0);
      return parcels_[1 + neighbor->link_index].add_deposit(deposit,
                                                            has_arrived ? Delivery::kArrived : Delivery::kInTransit);
    }
  }
  if (deposit.level != CellDeposit::kPointLevel) return get_own_parcel().add_deposit(deposit, Delivery::kArrived);
  const std::pair key{deposit.field_index, deposit.transformed_faces};
  CloudDeposits& clouds = clouds_.try_emplace(key, stage_, Field{deposit.field_index}, 1, nullptr, false).first->second;
  clouds.share_between_levels(deposit.center, deposit.amount, static_cast<int>(deposit.component));
}

void ParticleRouter::route_clouds() {
  for (const auto& [key, clouds] : clouds_) {
    Parcel parcel;
    clouds.add_sparse_amounts(parcel);
    for (CellDeposit deposit : view_as<CellDeposit>(parcel.get_section(get_deposit_section(Delivery::kInTransit)))) {
      deposit.transformed_faces = key.second;
      route_deposit(deposit);
    }
  }
}

}  // namespace nudge::mesh
