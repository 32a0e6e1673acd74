#include "mesh/root_connections.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace nudge::mesh {
namespace {

void check_connection(int dimension_count, const MeshOptions& options, std::size_t index) {
  const Connection& connection = options.connections[index];
  if (connection.axis < 0 || connection.axis >= dimension_count) {
    throw Error(fmt::format("the axis of connection {} is {}, but must be from 0 to {}", index, connection.axis,
                            dimension_count - 1));
  }
  const Box& from = connection.from;
  for (int axis = 0; axis < dimension_count; ++axis) {
    const int root_count = options.root_patches[axis];
    if (from.lower[axis] < 0 || from.upper[axis] <= from.lower[axis] || from.upper[axis] > root_count ||
        connection.to[axis] < 0 || connection.to[axis] > root_count - from.get_extent(axis)) {
      throw Error(
          fmt::format("connection {} joins the root patches [{}, {}) to those from {} along axis {}, but both ranges "
                      "must be nonempty and within [0, {})",
                      index, from.lower[axis], from.upper[axis], connection.to[axis], axis, root_count));
    }
  }
  if (from.get_extent(connection.axis) != 1) {
    throw Error(fmt::format("`from` of connection {} spans {} patches along its axis {}, but must span 1", index,
                            from.get_extent(connection.axis), connection.axis));
  }
  if (!connection.twist_shift) return;
  if (!connection.twist_shift->distance) {
    throw Error(fmt::format("the twist_shift of connection {} has an empty distance function", index));
  }
  const int axis = connection.twist_shift->axis;
  if (axis < 0 || axis >= dimension_count || axis == connection.axis || options.root_patches[axis] != 1 ||
      options.boundaries[axis] != Boundary::kPeriodic || (options.refined_axes[axis] && options.max_level > 0)) {
    throw Error(
        fmt::format("the twist_shift of connection {0} has axis {1}, which must be a periodic axis other than {2}, "
                    "with root_patches[{1}] = 1 and refined_axes[{1}] = false; set its cell count with patch_shape",
                    index, axis, connection.axis));
  }
}

}  // namespace

RootConnections::RootConnections(int dimension_count, const MeshOptions& options)
    : roots_{{}, options.root_patches}, boundaries_(options.boundaries) {
  for (std::size_t index = 0; index < options.connections.size(); ++index) {
    check_connection(dimension_count, options, index);
    const Connection& connection = options.connections[index];
    const auto connect_face = [&](const Index& root, bool is_upper, const Index& neighbor) {
      if (connected_faces_.insert({{root, connection.axis, is_upper}, {neighbor, index}}).second) return;
      throw Error(fmt::format(
          "connection {} uses the {} face along axis {} of root patch ({}), which is already connected", index,
          is_upper ? "upper" : "lower", connection.axis, fmt::join(std::span(root).first(dimension_count), ", ")));
    };
    connection.from.for_each_index([&](const Index& source) {
      Index target = connection.to;
      for (int axis = 0; axis < 3; ++axis) target[axis] += source[axis] - connection.from.lower[axis];
      connect_face(source, true, target);
      connect_face(target, false, source);
    });
  }
}

std::optional<RootNeighbor> RootConnections::find_neighbor(const Index& root, int axis, bool is_upper) const {
  const auto entry = connected_faces_.find({root, axis, is_upper});
  if (entry != connected_faces_.end()) return entry->second;
  Index neighbor = shift_index(root, axis, is_upper ? 1 : -1);
  if (!roots_.contains_index(neighbor) && boundaries_[axis] == Boundary::kWall) return std::nullopt;
  neighbor[axis] = (neighbor[axis] + roots_.upper[axis]) % roots_.upper[axis];
  if (connected_faces_.contains({neighbor, axis, !is_upper})) return std::nullopt;
  return RootNeighbor{neighbor};
}

}  // namespace nudge::mesh
