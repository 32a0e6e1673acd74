// Writes one species of particles into a plotfile, in AMReX's format.
#pragma once

#include <filesystem>
#include <fstream>
#include <vector>

#include "mesh/stored_particles.h"

namespace nudge::mesh {

/// The id is split into the integers `id`, its low 31 bits, and `cpu`, the rest. All attributes become doubles.
class ParticleFileWriter {
 public:
  ParticleFileWriter(StoredSpecies species, int dimension_count, const std::filesystem::path& plotfile_directory);

  /// `blocks` are those of a patch. Its particles go to the next grid.
  void add_patch(std::span<const std::vector<std::byte>> blocks);
  /// For each grid of the plotfile, in its order.
  void write_grid(int level);
  void write_header();

 private:
  struct Level {
    std::ofstream data_file;
    std::vector<std::pair<std::size_t, std::streamoff>> grids;  ///< The particle count and the offset of each.
  };

  StoredSpecies species_;
  int dimension_count_;
  std::filesystem::path directory_;
  std::vector<std::string> attribute_names_;
  std::vector<std::int32_t> integers_;
  std::vector<double> reals_;
  std::vector<Level> levels_;
};

/// Creates the file's directory too.
[[nodiscard]] std::ofstream open_plotfile_part(const std::filesystem::path& path);
/// Throws Error that names `directory` if any write has failed.
void close_plotfile_part(std::ofstream& file, const std::filesystem::path& directory);

}  // namespace nudge::mesh
