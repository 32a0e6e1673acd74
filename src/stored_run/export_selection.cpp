#include "stored_run/export_selection.h"

#include <fmt/ranges.h>

#include <ranges>

#include "mesh/plotfile.h"
#include "mesh/program.h"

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

/// A box that ends on a patch's face excludes that patch, unless it is a plane, which gets the patches on both sides.
bool overlaps_export_box(const mesh::Topology& topology, const mesh::PatchLocation& location,
                         std::span<const double> box) {
  const mesh::PatchGeometry geometry = topology.get_geometry({}, location);
  for (int axis = 0; axis < geometry.dimension_count; ++axis) {
    const double lower_cells = (box[axis] - geometry.lower[axis]) / geometry.cell_size[axis];
    const double upper_cells = (box[geometry.dimension_count + axis] - geometry.lower[axis]) / geometry.cell_size[axis];
    constexpr double kRoundingCells = 1e-6;
    const double inset = upper_cells - lower_cells > 4 * kRoundingCells ? kRoundingCells : -kRoundingCells;
    if (upper_cells < inset || lower_cells > topology.get_cell_box().get_extent(axis) - inset) return false;
  }
  return true;
}

}  // namespace

RecordSelection select_mesh_records(const ExportTarget& target, const mesh::Configuration& configuration) {
  if (!configuration.contains("amr.descriptor_version")) {
    throw_error("--box, --level and --field need a run of the mesh library");
  }
  RecordSelection selection;
  const mesh::StoredIndices fields = mesh::find_stored_indices(configuration, "amr.field.");
  for (const std::string& name : target.field_names) {
    if (!fields.contains(name)) {
      throw_error("the run stores no field '{}'. It has: {}", name, fmt::join(std::views::keys(fields), ", "));
    }
    selection.blocks.push_back(mesh::get_current_block({static_cast<std::uint32_t>(fields.at(name))}));
  }
  const mesh::Topology topology = mesh::read_topology(configuration);
  if (!target.box.empty()) check_export_box(target.box, topology.get_dimension_count());
  if (const int level = target.level.value_or(0); level > topology.get_options().max_level) {
    throw_error("--level {} is above the run's max_level, {}", level, topology.get_options().max_level);
  }
  selection.includes_patch = [topology, target](PatchId patch) {
    mesh::PatchLocation location = topology.get_numbering().get_location(patch);
    if (target.is_plotfile()) {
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
