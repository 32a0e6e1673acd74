// Writes a box of one step of a mesh simulation as NetCDF arrays with the resolution of one level.
#pragma once

#include "importing/netcdf_names.h"
#include "mesh/cell_fields.h"
#include "stored_run/export_selection.h"
#include "stored_run/netcdf_file.h"

namespace nudge {

/// Finer patches are averaged, and the cells of coarser ones are repeated. See docs/guide/results.md.
class NetcdfWriter {
 public:
  /// `box` is that of ExportTarget. Throws Error if it is outside the domain.
  NetcdfWriter(const mesh::Configuration& configuration, Step step, const std::filesystem::path& path, int level,
               std::span<const double> box);

  /// As mesh::CellFieldReader::add_patch. Needs the patches that select_mesh_records selects.
  void add_patch(ConstBytes descriptor, std::span<const std::vector<std::byte>> blocks);
  void commit();

 private:
  void add_variables();
  /// Writes the patch of `level_` at `position`, from `values` of that patch or its ancestor at `source`.
  void write_tile(const mesh::Index& position, const mesh::PatchLocation& source, std::span<const double> values);

  mesh::CellFieldReader fields_;
  const mesh::Topology& topology_ = fields_.get_topology();
  Step step_;
  int level_;
  LevelCells cells_;
  NetcdfFile file_;
  mesh::NetcdfNames names_{topology_.get_dimension_count(), fields_.get_fields()};
  std::vector<int> variables_;  ///< By field.
};

}  // namespace nudge
