#include "mesh/topology.h"

#include <fmt/core.h>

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
  }
  for (int axis = 0; axis < dimension_count; ++axis) {
    const double length = options.upper[axis] - options.lower[axis];
    require(options.root_patches[axis] >= 1, fmt::format("root_patches[{}]", axis), options.root_patches[axis],
            "at least 1");
    require(std::isfinite(length) && length > 0, fmt::format("upper[{0}] - lower[{0}]", axis), length,
            "positive and finite");
  }
  require(options.patch_cells >= 2 && options.patch_cells <= kMaxPatchCells && options.patch_cells % 2 == 0,
          "patch_cells", options.patch_cells, fmt::format("even and from 2 to {}", kMaxPatchCells));
  require(options.max_level >= 0 && options.max_level <= kMaxLevel, "max_level", options.max_level,
          fmt::format("from 0 to {}", kMaxLevel));
  require(options.regrid_interval >= 1, "regrid_interval", options.regrid_interval, "at least 1");
  const int max_buffer = kMaxBufferPatchCount * options.patch_cells;
  require(options.refinement_buffer >= 0 && options.refinement_buffer <= max_buffer, "refinement_buffer",
          options.refinement_buffer, fmt::format("from 0 to {}", max_buffer));
  return options;
}

}  // namespace

PatchLocation get_neighbor_location(const PatchLocation& location, const Link& link) {
  PatchLocation neighbor{.level = link.level};
  for (int axis = 0; axis < 3; ++axis) {
    neighbor.position[axis] = (2 * location.position[axis] + link.offset[axis]) / link.size;
  }
  return neighbor;
}

PatchLocation get_parent(const PatchLocation& location) {
  const Index& position = location.position;
  return {location.level - 1, {position[0] >> 1, position[1] >> 1, position[2] >> 1}};
}

Topology::Topology(int dimension_count, const MeshOptions& options)
    : dimension_count_(dimension_count),
      options_(validate_options(dimension_count, options)),
      numbering_(dimension_count, options_.root_patches, options_.max_level),
      cell_box_{{}, {options.patch_cells, options.patch_cells, dimension_count == 3 ? options.patch_cells : 1}} {
  for (int level = 0; level <= options_.max_level; ++level) {
    cell_sizes_[level] = {1, 1, 1};
    for (int axis = 0; axis < dimension_count; ++axis) {
      const double cell_count = std::ldexp(options_.root_patches[axis], level) * options_.patch_cells;
      cell_sizes_[level][axis] = (options_.upper[axis] - options_.lower[axis]) / cell_count;
    }
  }
}

PatchGeometry Topology::get_geometry(PatchId id, const PatchLocation& location) const {
  PatchGeometry geometry{id, dimension_count_,           options_.patch_cells, location.level, location.position,
                         {}, cell_sizes_[location.level]};
  for (int axis = 0; axis < 3; ++axis) {
    geometry.domain_center[axis] = 0.5 * options_.lower[axis] + 0.5 * options_.upper[axis];
  }
  for (int axis = 0; axis < dimension_count_; ++axis) {
    const double cell_index = static_cast<double>(location.position[axis]) * options_.patch_cells;
    geometry.lower[axis] = options_.lower[axis] + cell_index * geometry.cell_size[axis];
    const int patch_count = options_.root_patches[axis] << location.level;
    geometry.center_offset[axis] = cell_index + 0.5 - 0.5 * patch_count * options_.patch_cells;
  }
  return geometry;
}

bool Topology::touches_wall(const PatchLocation& location, int axis, bool is_upper) const {
  return options_.boundaries[axis] == Boundary::kWall &&
         location.position[axis] == (is_upper ? (options_.root_patches[axis] << location.level) - 1 : 0);
}

std::vector<PatchLocation> Topology::list_children(const PatchLocation& parent) const {
  std::vector<PatchLocation> children;
  Box{{}, {2, 2, dimension_count_ - 1}}.for_each_index([&](Index position) {
    for (int axis = 0; axis < 3; ++axis) position[axis] += 2 * parent.position[axis];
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
  for (PatchLocation candidate : candidates) {
    // Balance guarantees that a patch two levels away does not touch this one.
    if (std::abs(candidate.level - location.level) > 1) continue;
    Link link{.size = static_cast<std::int8_t>(1 << (1 + location.level - candidate.level)),
              .level = static_cast<std::int8_t>(candidate.level)};
    bool touches = true;
    for (int axis = 0; axis < dimension_count_; ++axis) {
      const int offset = candidate.position[axis] * link.size - 2 * location.position[axis];
      touches = touches && offset >= -link.size && offset <= 2;
      link.offset[axis] = static_cast<std::int8_t>(offset);
      link.direction[axis] = static_cast<std::int8_t>((offset == 2 ? 1 : 0) - (offset == -link.size ? 1 : 0));
      const int period = options_.root_patches[axis] << candidate.level;
      candidate.position[axis] = (candidate.position[axis] + period) % period;
    }
    if (!touches || link.direction == decltype(link.direction){}) continue;
    if (!has_corner_links_ && !link.is_face()) continue;
    link.id = numbering_.get_id(candidate);
    links.push_back(link);
  }
  std::ranges::sort(links);
  links.erase(std::unique(links.begin(), links.end()), links.end());
  return links;
}

}  // namespace nudge::mesh
