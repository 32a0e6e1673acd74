// Which patches touch, and how those links change in a regrid.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "mesh/numbering.h"
#include "mesh/root_connections.h"
#include "nudge/mesh.h"

namespace nudge::mesh {

/// A patch whose 26 surrounding cubes are all refined has 6 * 4 + 12 * 2 + 8 links.
inline constexpr int kMaxLinkCount = 56;

/// One periodic image of a neighboring patch. Lengths are in half patches: the owner spans 0 to 2 along each axis.
/// The neighbor has the reverse link. On a small periodic grid, several links lead to the same patch, or to the owner.
/// Along an unrefined axis both patches have one length, and `offset` is -size, 0 or 2 according to `direction` alone.
struct Link {
  PatchId id;
  std::array<std::int8_t, 3> offset{};     ///< Of the neighbor's lower corner.
  std::int8_t size = 2;                    ///< 1 if it is finer, 4 if it is coarser.
  std::array<std::int8_t, 3> direction{};  ///< -1 or 1 along the axes on which it lies outside the owner, else 0.
  std::int8_t level = 0;

  [[nodiscard]] bool is_finer() const { return size == 1; }
  [[nodiscard]] bool is_coarser() const { return size == 4; }
  [[nodiscard]] bool is_face() const {
    return direction[0] * direction[0] + direction[1] * direction[1] + direction[2] * direction[2] == 1;
  }
  [[nodiscard]] int get_face_axis() const { return direction[0] != 0 ? 0 : direction[1] != 0 ? 1 : 2; }
  /// Below 27. Unique among the links to one patch.
  [[nodiscard]] int get_direction_code() const { return 13 + direction[0] + 3 * direction[1] + 9 * direction[2]; }
  /// The geometry of the neighbor's link to the owner, without id and level.
  [[nodiscard]] Link get_reverse() const {
    const int reverse_size = size == 2 ? 2 : 5 - size;
    const auto negate = [](int value) { return static_cast<std::int8_t>(-value); };
    const auto get_offset = [&](int axis) { return negate(offset[axis] * reverse_size / 2); };
    return {.offset = {get_offset(0), get_offset(1), get_offset(2)},
            .size = static_cast<std::int8_t>(reverse_size),
            .direction = {negate(direction[0]), negate(direction[1]), negate(direction[2])}};
  }

  friend constexpr auto operator<=>(const Link&, const Link&) = default;
};

/// The forest of patches. By default, only patches that share a face are linked and balanced.
class Topology {
 public:
  /// Throws Error if `options` are invalid.
  Topology(int dimension_count, const MeshOptions& options);

  /// Also links and balances patches that share only an edge or a corner, except along an axis with a connection.
  void enable_corner_links() { has_corner_links_ = true; }
  [[nodiscard]] bool has_connection_along(int axis) const {
    return std::ranges::count(options_.connections, axis, &Connection::axis) > 0;
  }

  [[nodiscard]] int get_dimension_count() const { return dimension_count_; }
  [[nodiscard]] const MeshOptions& get_options() const { return options_; }
  [[nodiscard]] const PatchNumbering& get_numbering() const { return numbering_; }
  [[nodiscard]] const Box& get_cell_box() const { return cell_box_; }
  [[nodiscard]] PatchGeometry get_geometry(PatchId id, const PatchLocation& location) const;
  [[nodiscard]] bool touches_wall(const PatchLocation& location, int axis, bool is_upper) const;

  /// By axis: 1 if a refinement halves the cell size, else 0.
  [[nodiscard]] const Index& get_level_shifts() const { return level_shifts_; }
  [[nodiscard]] int count_patches(int level, int axis) const {
    return options_.root_patches[axis] << (level * level_shifts_[axis]);
  }
  /// The smallest cell count of a patch along an axis.
  [[nodiscard]] int get_min_extent() const {
    return std::ranges::min(std::span(cell_box_.upper).first(dimension_count_));
  }
  /// The cells of the neighbor at `link`, in the indices and the resolution of the owner.
  [[nodiscard, gnu::always_inline]] Box get_neighbor_box(const Link& link) const {
    const Index& extents = cell_box_.upper;
    const auto get_end = [&](int axis, int side) {
      return level_shifts_[axis] != 0 ? (link.offset[axis] + side * link.size) * (extents[axis] >> 1)
                                      : (link.direction[axis] + side) * extents[axis];
    };
    return {{get_end(0, 0), get_end(1, 0), get_end(2, 0)}, {get_end(0, 1), get_end(1, 1), get_end(2, 1)}};
  }
  [[nodiscard]] bool has_transforms() const { return has_transforms_; }
  /// The connection at a face of a patch if it has a twist_shift or a transform, else null.
  [[nodiscard]] const Connection* find_transform(const PatchLocation& location, int axis, bool is_upper) const;
  [[nodiscard]] const Connection* find_transform(const PatchLocation& location, const Link& link) const {
    if (!has_transforms_ || !link.is_face()) return nullptr;
    return find_transform(location, link.get_face_axis(), link.direction[link.get_face_axis()] > 0);
  }

  [[nodiscard]] PatchLocation get_ancestor(PatchLocation location, int level) const;
  [[nodiscard]] PatchLocation get_parent(const PatchLocation& location) const {
    return get_ancestor(location, location.level - 1);
  }
  /// The unwrapped location of the patch that `link` of `location` leads to.
  [[nodiscard]] PatchLocation get_neighbor_location(const PatchLocation& location, const Link& link) const;
  /// The first child is the one at the parent's lower corner.
  [[nodiscard]] std::vector<PatchLocation> list_children(const PatchLocation& parent) const;
  [[nodiscard]] bool is_first_child(const PatchLocation& location) const {
    return list_children(get_parent(location)).front() == location;
  }
  /// The patches around a root in the unrefined mesh, at unwrapped positions.
  [[nodiscard]] std::vector<PatchLocation> list_root_neighborhood(const PatchLocation& root) const;
  /// The patches that replace a patch and its neighbors in a regrid, at unwrapped positions.
  [[nodiscard]] std::vector<PatchLocation> list_successors(const PatchLocation& location, Refinement change,
                                                           std::span<const Link> links,
                                                           std::span<const Refinement> link_changes) const;
  /// The sorted links to those of `candidates` that touch `location`. Candidates may repeat.
  [[nodiscard]] std::vector<Link> create_links(const PatchLocation& location,
                                               std::span<const PatchLocation> candidates) const;

 private:
  [[nodiscard]] bool is_on_root_face(const PatchLocation& location, int axis, bool is_upper) const;
  /// The true location of `neighbor`, which has an unwrapped position and touches `location`.
  [[nodiscard]] PatchLocation wrap_location(const PatchLocation& location, PatchLocation neighbor) const;

  int dimension_count_;
  MeshOptions options_;
  Index level_shifts_;
  PatchNumbering numbering_;
  RootConnections connections_;
  bool has_transforms_;
  Box cell_box_;
  std::array<Point, kMaxLevel + 1> cell_sizes_{};
  bool has_corner_links_ = false;
};

}  // namespace nudge::mesh
