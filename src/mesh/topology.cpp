#include "mesh/topology.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace nudge::mesh {
namespace {

using detail::kMaxPatchCells;

/// Each patch width of a refinement buffer costs rounds of messages in every regrid.
constexpr int kMaxBufferPatchCount = 16;

MeshOptions validate_options(int dimension_count, MeshOptions options) {
  const auto require = [](bool condition, std::string_view name, auto value, std::string_view expected) {
    if (!condition) throw Error(fmt::format("the mesh option {} is {}, but must be {}", name, value, expected));
  };
  require(dimension_count == 2 || dimension_count == 3, "dimension_count", dimension_count, "2 or 3");
  if (dimension_count == 2) {
    options.root_patches[2] = 1;
    options.boundaries[2] = Boundary::kPeriodic;
    options.lower[2] = 0;
    options.upper[2] = 1;
    options.patch_shape[2] = 1;
    options.refined_axes[2] = false;
    for (Connection& connection : options.connections) {
      connection.from.lower[2] = connection.to[2] = 0;
      connection.from.upper[2] = 1;
    }
  }
  for (int axis = 0; axis < dimension_count; ++axis) {
    const double length = options.upper[axis] - options.lower[axis];
    require(options.root_patches[axis] >= 1, fmt::format("root_patches[{}]", axis), options.root_patches[axis],
            "at least 1");
    require(std::isfinite(length) && length > 0, fmt::format("upper[{0}] - lower[{0}]", axis), length,
            "positive and finite");
  }
  for (int axis = 0; axis < dimension_count; ++axis) {
    int& extent = options.patch_shape[axis];
    const std::string name = extent == 0 ? "patch_cells" : fmt::format("patch_shape[{}]", axis);
    if (extent == 0) extent = options.patch_cells;
    require(extent >= 2 && extent <= kMaxPatchCells && extent % 2 == 0, name, extent,
            fmt::format("even and from 2 to {}", kMaxPatchCells));
  }
  require(options.max_level == 0 || std::ranges::count(options.refined_axes, true) > 0, "max_level", options.max_level,
          "0 if refined_axes selects no axis");
  require(options.max_level >= 0 && options.max_level <= kMaxLevel, "max_level", options.max_level,
          fmt::format("from 0 to {}", kMaxLevel));
  require(options.regrid_interval >= 1, "regrid_interval", options.regrid_interval, "at least 1");
  const int max_buffer = kMaxBufferPatchCount * std::ranges::min(std::span(options.patch_shape).first(dimension_count));
  require(options.refinement_buffer >= 0 && options.refinement_buffer <= max_buffer, "refinement_buffer",
          options.refinement_buffer, fmt::format("from 0 to {}", max_buffer));
  return options;
}

}  // namespace

PatchLocation Topology::get_neighbor_location(const PatchLocation& location, const Link& link) const {
  PatchLocation neighbor{.level = link.level};
  for (int axis = 0; axis < 3; ++axis) {
    neighbor.position[axis] = level_shifts_[axis] != 0 ? (2 * location.position[axis] + link.offset[axis]) / link.size
                                                       : location.position[axis] + link.direction[axis];
  }
  return neighbor;
}

PatchLocation Topology::get_ancestor(PatchLocation location, int level) const {
  for (int axis = 0; axis < 3; ++axis) location.position[axis] >>= (location.level - level) * level_shifts_[axis];
  return {level, location.position};
}

Topology::Topology(int dimension_count, const MeshOptions& options)
    : dimension_count_(dimension_count),
      options_(validate_options(dimension_count, options)),
      level_shifts_{int{options_.refined_axes[0]}, int{options_.refined_axes[1]}, int{options_.refined_axes[2]}},
      numbering_(dimension_count, options_.root_patches, options_.max_level, level_shifts_, options_.patch_shape),
      connections_(dimension_count, options_),
      has_transforms_(std::ranges::any_of(options_.connections, has_transform)),
      cell_box_{{}, options_.patch_shape} {
  for (int level = 0; level <= options_.max_level; ++level) {
    cell_sizes_[level] = {1, 1, 1};
    for (int axis = 0; axis < dimension_count; ++axis) {
      const double cell_count = static_cast<double>(count_patches(level, axis)) * options_.patch_shape[axis];
      cell_sizes_[level][axis] = (options_.upper[axis] - options_.lower[axis]) / cell_count;
    }
  }
}

PatchGeometry Topology::get_geometry(PatchId id, const PatchLocation& location) const {
  PatchGeometry geometry{id, dimension_count_,           options_.patch_shape[0], location.level, location.position,
                         {}, cell_sizes_[location.level]};
  geometry.patch_shape = options_.patch_shape;
  for (int axis = 0; axis < 3; ++axis) {
    geometry.domain_center[axis] = 0.5 * options_.lower[axis] + 0.5 * options_.upper[axis];
  }
  for (int axis = 0; axis < dimension_count_; ++axis) {
    const double cell_index = static_cast<double>(location.position[axis]) * options_.patch_shape[axis];
    geometry.lower[axis] = options_.lower[axis] + cell_index * geometry.cell_size[axis];
    const int patch_count = count_patches(location.level, axis);
    geometry.center_offset[axis] = cell_index + 0.5 - 0.5 * patch_count * options_.patch_shape[axis];
  }
  return geometry;
}

bool Topology::is_on_root_face(const PatchLocation& location, int axis, bool is_upper) const {
  const int mask = (1 << (location.level * level_shifts_[axis])) - 1;
  return (location.position[axis] & mask) == (is_upper ? mask : 0);
}

bool Topology::touches_wall(const PatchLocation& location, int axis, bool is_upper) const {
  if (!options_.connections.empty()) {
    return is_on_root_face(location, axis, is_upper) &&
           !connections_.find_neighbor(get_ancestor(location, 0).position, axis, is_upper);
  }
  return options_.boundaries[axis] == Boundary::kWall &&
         location.position[axis] == (is_upper ? count_patches(location.level, axis) - 1 : 0);
}

const Connection* Topology::find_transform(const PatchLocation& location, int axis, bool is_upper) const {
  if (!is_on_root_face(location, axis, is_upper)) return nullptr;
  const auto neighbor = connections_.find_neighbor(get_ancestor(location, 0).position, axis, is_upper);
  if (!neighbor || !neighbor->connection_index) return nullptr;
  const Connection& connection = options_.connections[*neighbor->connection_index];
  return has_transform(connection) ? &connection : nullptr;
}

PatchLocation Topology::wrap_location(const PatchLocation& location, PatchLocation neighbor) const {
  const Index start = get_ancestor(location, 0).position;
  const Index unwrapped_root = get_ancestor(neighbor, 0).position;
  Index root = start;
  for (int axis = 0; axis < dimension_count_; ++axis) {
    if (unwrapped_root[axis] == start[axis]) continue;
    const auto next = connections_.find_neighbor(root, axis, unwrapped_root[axis] > start[axis]);
    if (!next) throw Error(fmt::format("a link of a patch crosses a wall of axis {}", axis));
    root = next->position;
  }
  for (int axis = 0; axis < dimension_count_; ++axis) {
    neighbor.position[axis] += (root[axis] - unwrapped_root[axis]) * (1 << (neighbor.level * level_shifts_[axis]));
  }
  return neighbor;
}

std::vector<PatchLocation> Topology::list_children(const PatchLocation& parent) const {
  std::vector<PatchLocation> children;
  Box{{}, {1 + level_shifts_[0], 1 + level_shifts_[1], 1 + level_shifts_[2]}}.for_each_index([&](Index position) {
    for (int axis = 0; axis < 3; ++axis) position[axis] += parent.position[axis] * (1 + level_shifts_[axis]);
    children.push_back({parent.level + 1, position});
  });
  return children;
}

std::vector<PatchLocation> Topology::list_root_neighborhood(const PatchLocation& root) const {
  Box positions{{}, {1, 1, 1}};
  for (int axis = 0; axis < dimension_count_; ++axis) {
    positions.lower[axis] = root.position[axis] - (touches_wall(root, axis, false) ? 0 : 1);
    positions.upper[axis] = root.position[axis] + (touches_wall(root, axis, true) ? 1 : 2);
  }
  std::vector<PatchLocation> neighborhood;
  positions.for_each_index([&](const Index& position) { neighborhood.push_back({0, position}); });
  return neighborhood;
}

std::vector<PatchLocation> Topology::list_successors(const PatchLocation& location, Refinement change,
                                                     std::span<const Link> links,
                                                     std::span<const Refinement> link_changes) const {
  std::vector<PatchLocation> successors;
  const auto add_successors = [&](const PatchLocation& patch, Refinement patch_change) {
    if (patch_change == Refinement::kRefine) {
      std::ranges::copy(list_children(patch), std::back_inserter(successors));
    } else {
      successors.push_back(patch_change == Refinement::kKeep ? patch : get_parent(patch));
    }
  };
  add_successors(location, change);
  for (std::size_t index = 0; index < links.size(); ++index) {
    add_successors(get_neighbor_location(location, links[index]), link_changes[index]);
  }
  return successors;
}

std::vector<Link> Topology::create_links(const PatchLocation& location,
                                         std::span<const PatchLocation> candidates) const {
  std::vector<Link> links;
  for (const PatchLocation& candidate : candidates) {
    // Balance guarantees that a patch two levels away does not touch this one.
    if (std::abs(candidate.level - location.level) > 1) continue;
    Link link{.size = static_cast<std::int8_t>(1 << (1 + location.level - candidate.level)),
              .level = static_cast<std::int8_t>(candidate.level)};
    bool touches = true;
    for (int axis = 0; axis < dimension_count_; ++axis) {
      const int distance = candidate.position[axis] - location.position[axis];
      const int offset = level_shifts_[axis] != 0 ? candidate.position[axis] * link.size - 2 * location.position[axis]
                                                  : distance * (distance < 0 ? link.size : 2);
      touches = touches && offset >= -link.size && offset <= 2;
      link.offset[axis] = static_cast<std::int8_t>(offset);
      link.direction[axis] = static_cast<std::int8_t>((offset == 2 ? 1 : 0) - (offset == -link.size ? 1 : 0));
    }
    if (!touches || link.direction == decltype(link.direction){}) continue;
    const auto is_ambiguous = [&](int axis) { return link.direction[axis] != 0 && has_connection_along(axis); };
    if (!link.is_face() && (!has_corner_links_ || std::ranges::any_of(std::array{0, 1, 2}, is_ambiguous))) continue;
    link.id = numbering_.get_id(wrap_location(location, candidate));
    links.push_back(link);
  }
  std::ranges::sort(links);
  links.erase(std::unique(links.begin(), links.end()), links.end());
  return links;
}

}  // namespace nudge::mesh
