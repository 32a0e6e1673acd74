// Writes one step of a mesh simulation as an AMReX plotfile, which ParaView, VisIt and yt read.
#pragma once

#include <filesystem>
#include <fstream>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "mesh/cell_fields.h"
#include "mesh/plotfile_particles.h"

namespace nudge::mesh {

/// By axis, the base-2 logarithm of the number of plotfile cells in one cell of `level`.
[[nodiscard]] Index get_repeat_shifts(const Topology& topology, int level);

/// The format needs data under the finer levels too, so every refined patch is written as the restriction of its
/// children. Face fields are averaged to cell centres. Memory is one patch per level, and the list of boxes.
/// Readers need one refinement ratio for all axes, so level l repeats each cell 2^l times along an unrefined axis.
class PlotfileWriter {
 public:
  /// VTK 9.1 misreads a grid whose offset in its file is 2 GiB or more.
  static constexpr std::streamoff kDataFileBytes = 1 << 30;

  /// `configuration` is from get_configuration. Throws Error if it is not that of a mesh simulation, or if the format
  /// cannot hold the mesh. A level continues in a new data file once its current one has `data_file_bytes`.
  PlotfileWriter(const std::map<std::string, std::string>& configuration, Step step, std::filesystem::path directory,
                 std::streamoff data_file_bytes = kDataFileBytes);

  /// Before the first patch. Finer patches then appear only in their restrictions.
  void set_finest_level(int level) { finest_level_ = level; }
  /// Patches must come in id order. `blocks` is indexed by BlockId. Throws Error if the format cannot hold the level.
  void add_patch(ConstBytes descriptor, std::span<const std::vector<std::byte>> blocks);
  /// Writes the headers, after the last patch.
  void write_headers();

 private:
  struct Grid {
    Index position;
    int file_index;
    std::streamoff file_offset;
    std::vector<double> minima;
    std::vector<double> maxima;
  };
  struct Level {
    std::ofstream data_file;
    int file_count = 0;
    std::vector<Grid> grids;
  };

  void write_grid(const PatchLocation& location, std::span<const double> values);
  void write_level_header(int level_index);
  [[nodiscard]] std::string format_index_box(int level, const Index& lower_patch, const Index& patch_counts) const;
  [[nodiscard]] std::string format_axes(const Point& values) const;

  CellFieldReader fields_;
  const Topology& topology_ = fields_.get_topology();
  Step step_;
  std::filesystem::path directory_;
  std::streamoff data_file_bytes_;
  std::vector<std::string> variable_names_;
  double time_;
  int finest_level_ = kMaxLevel;
  std::vector<Level> levels_;
  std::vector<ParticleFileWriter> particle_writers_;
};

}  // namespace nudge::mesh
