// Which positions a patch holds, and where a position beyond one of its faces lies in the neighbor's coordinates.
#pragma once

#include <array>
#include <optional>

#include "mesh/patch_stage.h"
#include "nudge/mesh_particles.h"

namespace nudge::mesh {

/// The positions of the patch's particles. They include those on each of its walls.
[[nodiscard]] detail::PositionBox get_position_bounds(const Topology& topology, const PatchLocation& location);
/// Each position is within these bounds of one patch. They omit an upper wall that lies inside the domain.
[[nodiscard]] detail::PositionBox get_exclusive_bounds(const Topology& topology, const PatchLocation& location);
/// The position of `bounds` that is nearest to `position`.
[[nodiscard]] Point clamp_position(const detail::PositionBox& bounds, Point position);

struct PatchSide {
  int axis = 0;
  bool is_upper = false;
};

class PatchFaces {
 public:
  struct Neighbor {
    /// Converts a position to the neighbor's coordinates.
    [[nodiscard]] Point convert_position(Point position) const;

    std::size_t link_index = 0;
    PatchSide side;
    detail::PositionBox bounds;
    double own_face = 0;
    double entered_face = 0;                 ///< The same face in the neighbor's coordinates.
    Point shift{};                           ///< Along the face.
    const Connection* connection = nullptr;  ///< See Topology::find_transform.
  };

  explicit PatchFaces(const PatchStage& stage);

  [[nodiscard]] const detail::PositionBox& get_bounds() const { return bounds_; }
  [[nodiscard]] double get_face(PatchSide side) const {
    return (side.is_upper ? edges_.upper : edges_.lower)[side.axis];
  }
  /// The side beyond which `position` lies along `axis`.
  [[nodiscard]] std::optional<PatchSide> find_side(const Point& position, int axis) const {
    if (position[axis] < bounds_.lower[axis]) return PatchSide{axis, false};
    if (position[axis] >= bounds_.upper[axis]) return PatchSide{axis, true};
    return std::nullopt;
  }
  /// The neighbor that covers the projection of `point` onto `side`. Null at a wall.
  [[nodiscard]] const Neighbor* find_neighbor(PatchSide side, const Point& point) const;
  /// How far the twist_shift towards `neighbor` moves what crosses at `point`, such that it stays in the domain.
  [[nodiscard]] double compute_twist(const Neighbor& neighbor, const Point& point) const;

 private:
  [[nodiscard]] Neighbor create_neighbor(std::size_t link_index, PatchSide side) const;

  const PatchStage& stage_;
  detail::PositionBox edges_;
  detail::PositionBox bounds_;
  Point middle_{};
  /// By side, and by the half of each other axis. Filled on demand.
  mutable std::array<std::array<std::optional<Neighbor>, 4>, 6> neighbors_;
};

}  // namespace nudge::mesh
