#include "stored_run/export_selection.h"

#include <fmt/ranges.h>

#include <cmath>
#include <ranges>

#include "mesh/cell_fields.h"
#include "mesh/program.h"
#include "mesh/stored_weights.h"

namespace nudge {
namespace {

void check_export_box(std::span<const double> box, std::size_t dimension_count) {
  if (box.size() != 2 * dimension_count) {
    throw_error("--box has {} numbers, and a {}D mesh needs {}: the lower corner, then the upper one", box.size(),
                dimension_count, 2 * dimension_count);
  }
  for (std::size_t axis = 0; axis < dimension_count; ++axis) {
    if (box[axis] <= box[dimension_count + axis]) continue;
    throw_error("--box is empty: it goes from {} to {} along axis {}", box[axis], box[dimension_count + axis], axis);
  }
}

/// The ends of `box` along `axis`, in cells from the lower corner of `geometry`. They are moved slightly inwards, so
/// that a box which ends on a face excludes the cell beyond. A plane gets the cells on both sides.
std::pair<double, double> get_box_interval(std::span<const double> box, const mesh::PatchGeometry& geometry, int axis) {
  const double lower_cells = (box[axis] - geometry.lower[axis]) / geometry.cell_size[axis];
  const double upper_cells = (box[geometry.dimension_count + axis] - geometry.lower[axis]) / geometry.cell_size[axis];
  constexpr double kRoundingCells = 1e-6;
  const double inset = upper_cells - lower_cells > 4 * kRoundingCells ? kRoundingCells : -kRoundingCells;
  return {lower_cells + inset, upper_cells - inset};
}

bool overlaps_export_box(const mesh::Topology& topology, const mesh::PatchLocation& location,
                         std::span<const double> box) {
  const mesh::PatchGeometry geometry = topology.get_geometry({}, location);
  for (int axis = 0; axis < geometry.dimension_count; ++axis) {
    const auto [lower_cells, upper_cells] = get_box_interval(box, geometry, axis);
    if (upper_cells < 0 || lower_cells > topology.get_cell_box().get_extent(axis)) return false;
  }
  return true;
}

bool overlaps_root(const mesh::Topology& topology, const LevelCells& cells, int level, const mesh::Index& root) {
  for (int axis = 0; axis < topology.get_dimension_count(); ++axis) {
    const std::int64_t root_cells = std::int64_t{topology.get_cell_box().upper[axis]}
                                    << level * topology.get_level_shifts()[axis];
    if (cells.upper[axis] <= root[axis] * root_cells || cells.lower[axis] >= (root[axis] + 1) * root_cells)
      return false;
  }
  return true;
}

}  // namespace

LevelCells select_level_cells(const mesh::Topology& topology, int level, std::span<const double> box) {
  LevelCells cells;
  for (int axis = 0; axis < topology.get_dimension_count(); ++axis) {
    cells.upper[axis] = std::int64_t{topology.count_patches(level, axis)} * topology.get_cell_box().upper[axis];
    if (box.empty()) continue;
    const auto [lower, upper] = get_box_interval(box, topology.get_geometry({}, {level}), axis);
    const auto clamp_cell = [end = static_cast<double>(cells.upper[axis])](double cell) {
      return static_cast<std::int64_t>(std::clamp(std::floor(cell), 0.0, end));
    };
    cells.lower[axis] = clamp_cell(lower);
    cells.upper[axis] = clamp_cell(upper + 1);
    if (cells.lower[axis] == cells.upper[axis]) throw_error("the --box is outside the domain along axis {}", axis);
  }
  return cells;
}

RecordSelection select_mesh_records(const ExportTarget& target, const mesh::Configuration& configuration) {
  if (!configuration.contains("amr.descriptor_version")) {
    throw_error("--box, --level and --field need a run of the mesh library");
  }
  RecordSelection selection;
  mesh::StoredIndices fields = mesh::find_stored_indices(configuration, "amr.particles.");
  for (const auto& [name, index] : mesh::find_stored_indices(configuration, "amr.field."))
    fields[name] = mesh::get_current_block({static_cast<std::uint32_t>(index)});
  for (const std::string& name : target.field_names) {
    if (!fields.contains(name)) {
      throw_error("the run stores no field '{}'. It has: {}", name, fmt::join(std::views::keys(fields), ", "));
    }
    selection.blocks.push_back(static_cast<BlockId>(fields.at(name)));
  }
  for (const auto& [name, index] : mesh::find_stored_indices(configuration, "amr.field.")) {
    const std::optional<BlockId> block = mesh::find_weight_block(configuration, index);
    if (block && target.format != kRawFormat && mesh::contains_handle(target.field_names, name))
      mesh::add_handle(selection.blocks, *block);
  }
  const mesh::Topology topology = mesh::read_topology(configuration);
  if (!target.box.empty()) check_export_box(target.box, topology.get_dimension_count());
  if (const int level = target.level.value_or(0); level > topology.get_options().max_level) {
    throw_error("--level {} is above the run's max_level, {}", level, topology.get_options().max_level);
  }
  if (target.format == kNetcdfFormat) {
    const int level = target.level.value_or(0);
    selection.includes_patch = [topology, level,
                                cells = select_level_cells(topology, level, target.box)](PatchId patch) {
      const mesh::PatchLocation root = topology.get_ancestor(topology.get_numbering().get_location(patch), 0);
      return overlaps_root(topology, cells, level, root.position);
    };
    return selection;
  }
  selection.includes_patch = [topology, target](PatchId patch) {
    mesh::PatchLocation location = topology.get_numbering().get_location(patch);
    if (target.format == kPlotfileFormat) {
      // Each coarser grid is restricted from all of its children.
      location = topology.get_ancestor(location, 0);
    } else if (location.level != target.level.value_or(location.level)) {
      return false;
    }
    return target.box.empty() || overlaps_export_box(topology, location, target.box);
  };
  return selection;
}

PatchRecord select_blocks(PatchRecord record, const std::vector<BlockId>& blocks) {
  auto chunk = record.chunks.begin();
  for (BlockId block = 0; block < record.block_sizes.size(); ++block) {
    const auto end = chunk + static_cast<std::ptrdiff_t>(count_chunks(record.block_sizes[block]));
    const bool is_selected = is_block_selected(blocks, block);
    chunk = is_selected ? end : record.chunks.erase(chunk, end);
    if (!is_selected) record.block_sizes[block] = 0;
  }
  return record;
}

}  // namespace nudge
