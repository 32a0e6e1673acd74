#include "particles/router.h"

#include <fmt/ranges.h>

#include <cmath>

#include "particles/random_streams.h"

namespace nudge::mesh {
namespace {

/// Each patch on a path costs a round of messages, so a runaway particle would stall the run without these limits.
constexpr double kMaxPathInDomainLengths = 1000;
constexpr std::uint64_t kMaxCrossingCount = 1'000'000;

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

ParticleRouter::ParticleRouter(const PatchStage& stage, LinkSet open_links, bool tracks_paths)
    : stage_(stage),
      faces_(stage),
      open_links_(open_links),
      tracks_paths_(tracks_paths),
      parcels_(get_empty_parcels(1 + stage.get_links().size())) {}

void ParticleRouter::route_parcel(ConstBytes parcel, std::span<const SpeciesData* const> all_species) {
  for (const CellDeposit& deposit :
       view_as<CellDeposit>(read_section(parcel, get_deposit_section(Delivery::kInTransit))))
    route_deposit(deposit);
  for (const SpeciesData* species : all_species) {
    ConstBytes bytes = read_section(parcel, get_particle_section(*species, Delivery::kInTransit));
    for (; !bytes.empty(); bytes = bytes.subspan(sizeof(ParticlePath) + species->size_bytes))
      route_particle(*species, view_as<ParticlePath>(bytes).front(), &bytes[sizeof(ParticlePath)]);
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
  RandomStream random = create_random_stream(stage_, stage_.get_cursor().operation, species, StreamPurpose::kCrossing,
                                             id, path.crossing_count);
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

Point ParticleRouter::cross_face(const SpeciesData& species, const PatchFaces::Neighbor& neighbor, ParticlePath& path,
                                 std::byte* particle) const {
  if (neighbor.connection != nullptr && species.connection)
    std::ignore = apply_rule(species, false, neighbor.side, path, particle);
  Point position = species.get_position(particle);
  if (neighbor.connection != nullptr && neighbor.connection->twist_shift) {
    const double distance = faces_.compute_twist(neighbor, path.origin);
    for (Point* point : {&position, &path.origin}) (*point)[neighbor.connection->twist_shift->axis] += distance;
  }
  path.origin = neighbor.convert_position(path.origin);
  position = neighbor.convert_position(position);
  species.set_position(particle, position);
  return position;
}

void ParticleRouter::route_particle(const SpeciesData& species, ParticlePath path, const std::byte* bytes) {
  particle_.assign(bytes, bytes + species.size_bytes);
  std::byte* const particle = particle_.data();
  while (const std::optional<PatchSide> exit = advance_to_exit(path, species.get_position(particle))) {
    if (++path.crossing_count > kMaxCrossingCount) {
      throw Error(fmt::format("{} has not arrived after crossing {} faces; check the wall rule and the timestep",
                              species.describe_particle(particle), kMaxCrossingCount));
    }
    const PatchFaces::Neighbor* neighbor = faces_.find_neighbor(*exit, path.origin);
    if (neighbor == nullptr) {
      if (apply_rule(species, true, *exit, path, particle) == ParticleFate::kRemove) return;
      continue;
    }
    if (!is_own_image(*neighbor) && !open_links_[neighbor->link_index]) break;
    const Point position = cross_face(species, *neighbor, path, particle);
    if (is_own_image(*neighbor)) continue;
    Parcel& parcel = parcels_[1 + neighbor->link_index];
    if (!tracks_paths_ || neighbor->bounds.contains_position(position)) return parcel.add_particle(species, particle);
    remaining_round_count_ = std::max(remaining_round_count_, estimate_round_count(neighbor->bounds, position));
    return parcel.add_particle_in_transit(species, path, particle);
  }
  get_own_parcel().add_particle(species, particle);
}

void ParticleRouter::route_deposit(CellDeposit deposit) {
  for (int axis = 0; axis < 3;) {
    const std::optional<PatchSide> side = faces_.find_side(deposit.center, axis);
    if (!side) {
      ++axis;
      continue;
    }
    const PatchFaces::Neighbor* neighbor = faces_.find_neighbor(*side, deposit.center);
    if (neighbor == nullptr) {
      deposit.center[axis] = 2 * faces_.get_face(*side) - deposit.center[axis];
      continue;
    }
    if (!is_own_image(*neighbor) && !open_links_[neighbor->link_index])
      return get_own_parcel().add_deposit(deposit, Delivery::kInTransit);
    if (neighbor->connection != nullptr && neighbor->connection->twist_shift) {
      deposit.twisted_axis = static_cast<std::int8_t>(neighbor->connection->twist_shift->axis);
      deposit.center[deposit.twisted_axis] += faces_.compute_twist(*neighbor, deposit.center);
    }
    deposit.center = neighbor->convert_position(deposit.center);
    if (is_own_image(*neighbor)) continue;
    const bool has_arrived = neighbor->bounds.contains_position(deposit.center);
    return parcels_[1 + neighbor->link_index].add_deposit(deposit,
                                                          has_arrived ? Delivery::kArrived : Delivery::kInTransit);
  }
  get_own_parcel().add_deposit(deposit, Delivery::kArrived);
}

}  // namespace nudge::mesh
