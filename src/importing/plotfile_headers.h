// Parses the text headers of an AMReX plotfile. All functions throw Error that names the file.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "nudge/mesh_types.h"

namespace nudge::mesh {

/// The file `Header`.
struct PlotfileHeader {
  std::vector<std::string> variable_names;
  int dimension_count = 0;
  double time = 0;
  Point lower{};
  Point upper{};
  std::vector<Box> domains;                        ///< By level.
  std::vector<std::filesystem::path> level_paths;  ///< By level, without the suffix `_H`.
};

/// An IEEE number.
struct RealFormat {
  std::size_t size_bytes = 0;
  bool is_big_endian = false;
};

/// The values of one box, by variable and then with axis 0 varying fastest.
struct FabLayout {
  RealFormat format;
  Box stored_box;  ///< With ghost cells.
  std::uint64_t data_offset = 0;
};

struct PlotfileGrid {
  Box cells;
  std::string file_name;
  std::uint64_t offset = 0;
};

/// The file `Level_N/Cell_H`.
struct LevelHeader {
  std::vector<PlotfileGrid> grids;
  Index ghost_widths{};
  std::optional<RealFormat> format;  ///< Otherwise each grid's data starts with a line that gives it.
};

[[nodiscard]] PlotfileHeader parse_plotfile_header(const std::filesystem::path& path, std::string_view text);
[[nodiscard]] LevelHeader parse_level_header(const std::filesystem::path& path, std::string_view text,
                                             const PlotfileHeader& header);
/// `text` starts at the grid's offset in its data file. The result's `data_offset` is relative to that.
[[nodiscard]] FabLayout parse_fab_header(const std::filesystem::path& path, std::string_view text,
                                         const PlotfileHeader& header);

}  // namespace nudge::mesh
