// The face neighbors of root patches: those of the root grid, except where MeshOptions::connections replace them.
#pragma once

#include <map>
#include <optional>
#include <tuple>

#include "nudge/mesh_options.h"

namespace nudge::mesh {

[[nodiscard]] inline bool has_transform(const Connection& connection) {
  return connection.twist_shift || connection.transform;
}

struct RootNeighbor {
  Index position{};
  std::optional<std::size_t> connection_index;
};

class RootConnections {
 public:
  /// Throws Error if a connection is invalid.
  RootConnections(int dimension_count, const MeshOptions& options);

  /// Returns nothing at a wall.
  [[nodiscard]] std::optional<RootNeighbor> find_neighbor(const Index& root, int axis, bool is_upper) const;

 private:
  Box roots_;
  std::array<Boundary, 3> boundaries_;
  std::map<std::tuple<Index, int, bool>, RootNeighbor> connected_faces_;  ///< By root, axis and is_upper.
};

}  // namespace nudge::mesh
