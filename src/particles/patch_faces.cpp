#include "particles/patch_faces.h"

#include <fmt/ranges.h>

#include <cmath>

namespace nudge::mesh {
namespace {

constexpr double kInfiniteCoordinate = std::numeric_limits<double>::infinity();

/// Cell sizes differ by exact powers of 2, so all levels agree on a common edge.
detail::PositionBox get_patch_edges(const Topology& topology, const PatchLocation& location) {
  detail::PositionBox edges{topology.get_geometry({}, location).lower};
  PatchLocation next = location;
  for (int& index : next.position) ++index;
  edges.upper = topology.get_geometry({}, next).lower;
  for (int axis = 0; axis < topology.get_dimension_count(); ++axis) {
    const int patch_count = topology.count_patches(location.level, axis);
    if (next.position[axis] == patch_count) edges.upper[axis] = topology.get_options().upper[axis];
  }
  if (topology.get_dimension_count() == 2) {
    edges.lower[2] = std::numeric_limits<double>::lowest();
    edges.upper[2] = kInfiniteCoordinate;
  }
  return edges;
}

}  // namespace

detail::PositionBox get_position_bounds(const Topology& topology, const PatchLocation& location) {
  detail::PositionBox bounds = get_patch_edges(topology, location);
  for (int axis = 0; axis < topology.get_dimension_count(); ++axis) {
    if (topology.touches_wall(location, axis, true))
      bounds.upper[axis] = std::nextafter(bounds.upper[axis], kInfiniteCoordinate);
  }
  return bounds;
}

detail::PositionBox get_exclusive_bounds(const Topology& topology, const PatchLocation& location) {
  detail::PositionBox bounds = get_patch_edges(topology, location);
  for (int axis = 0; axis < topology.get_dimension_count(); ++axis) {
    if (bounds.upper[axis] == topology.get_options().upper[axis] && topology.touches_wall(location, axis, true))
      bounds.upper[axis] = std::nextafter(bounds.upper[axis], kInfiniteCoordinate);
  }
  return bounds;
}

Point clamp_position(const detail::PositionBox& bounds, Point position) {
  for (int axis = 0; axis < 3; ++axis) {
    if (position[axis] < bounds.lower[axis]) position[axis] = bounds.lower[axis];
    if (position[axis] >= bounds.upper[axis]) position[axis] = std::nextafter(bounds.upper[axis], -kInfiniteCoordinate);
  }
  return position;
}

Point PatchFaces::Neighbor::convert_position(Point position) const {
  for (int axis = 0; axis < 3; ++axis) {
    if (shift[axis] != 0) position[axis] += shift[axis];
  }
  if (entered_face == own_face) return position;
  double& coordinate = position[side.axis];
  const bool is_below_face = !side.is_upper && coordinate <= own_face;
  coordinate = entered_face + (coordinate - own_face);
  // Rounding must not leave it before the face.
  if (is_below_face && coordinate >= entered_face) coordinate = std::nextafter(entered_face, -kInfiniteCoordinate);
  return position;
}

PatchFaces::PatchFaces(const PatchStage& stage)
    : stage_(stage),
      edges_(get_patch_edges(stage.program.topology, stage.get_location())),
      bounds_(get_position_bounds(stage.program.topology, stage.get_location())) {
  const Topology& topology = stage.program.topology;
  if (stage.get_location().level == topology.get_options().max_level) return;
  PatchLocation last_child{stage.get_location().level + 1, stage.get_location().position};
  for (int axis = 0; axis < 3; ++axis) {
    if (topology.get_level_shifts()[axis] != 0) last_child.position[axis] = 2 * last_child.position[axis] + 1;
  }
  middle_ = topology.get_geometry({}, last_child).lower;
}

const PatchFaces::Neighbor* PatchFaces::find_neighbor(PatchSide side, const Point& point) const {
  const std::array other_axes{(side.axis + 1) % 3, (side.axis + 2) % 3};
  const auto get_half = [&](int axis) { return point[axis] >= middle_[axis] ? 1 : 0; };
  std::optional<Neighbor>& neighbor =
      neighbors_[2 * side.axis + int{side.is_upper}][get_half(other_axes[0]) + 2 * get_half(other_axes[1])];
  if (neighbor) return &*neighbor;
  for (std::size_t link_index = 0; link_index < stage_.get_links().size(); ++link_index) {
    const Link& link = stage_.get_links()[link_index];
    if (!link.is_face() || link.direction[side.axis] != (side.is_upper ? 1 : -1)) continue;
    const auto covers_point = [&](int axis) {
      return !link.is_finer() || stage_.program.topology.get_level_shifts()[axis] == 0 ||
             link.offset[axis] == get_half(axis);
    };
    if (std::ranges::all_of(other_axes, covers_point)) return &neighbor.emplace(create_neighbor(link_index, side));
  }
  return nullptr;
}

PatchFaces::Neighbor PatchFaces::create_neighbor(std::size_t link_index, PatchSide side) const {
  const Topology& topology = stage_.program.topology;
  const Link& link = stage_.get_links()[link_index];
  const PatchLocation location = topology.get_numbering().get_location(link.id);
  const detail::PositionBox edges = get_patch_edges(topology, location);
  Neighbor neighbor{.link_index = link_index,
                    .side = side,
                    .bounds = get_position_bounds(topology, location),
                    .own_face = get_face(side),
                    .entered_face = (side.is_upper ? edges.lower : edges.upper)[side.axis],
                    .connection = topology.find_transform(stage_.get_location(), link)};
  const Point unwrapped = topology.get_geometry({}, topology.get_neighbor_location(stage_.get_location(), link)).lower;
  for (int axis = 0; axis < topology.get_dimension_count(); ++axis) {
    if (axis != side.axis) neighbor.shift[axis] = edges.lower[axis] - unwrapped[axis];
  }
  return neighbor;
}

double PatchFaces::compute_twist(const Neighbor& neighbor, const Point& point) const {
  const TwistShift& twist = neighbor.connection->twist_shift.value();
  const double lower = stage_.program.topology.get_options().lower[twist.axis];
  const double period = stage_.program.topology.get_options().upper[twist.axis] - lower;
  Point argument = neighbor.side.is_upper ? point : neighbor.convert_position(point);
  argument[neighbor.side.axis] = neighbor.side.is_upper ? neighbor.own_face : neighbor.entered_face;
  argument[twist.axis] = lower;
  const double distance = (neighbor.side.is_upper ? 1 : -1) * twist.distance(argument);
  if (!std::isfinite(distance)) {
    throw Error(fmt::format("the distance of a twist_shift is {} at ({}), but must be finite", distance,
                            fmt::join(argument, ", ")));
  }
  return distance - period * std::floor((point[twist.axis] + distance - lower) / period);
}

}  // namespace nudge::mesh
