#include "mesh/plotfile.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "mesh/descriptor.h"
#include "mesh/plotfile_names.h"

namespace nudge::mesh {
namespace {

/// Little-endian IEEE 754 doubles.
constexpr std::string_view kNumberFormat = "((8, (64 11 52 0 1 12 0 1023)),(8, (8 7 6 5 4 3 2 1)))";
/// Readers hold cell indices, cell counts and step numbers in 32-bit integers.
constexpr std::uint64_t kMaxPlotfileInteger = std::numeric_limits<std::int32_t>::max();

void check_fits_format(std::uint64_t value, std::string_view description) {
  if (value <= kMaxPlotfileInteger) return;
  throw Error(fmt::format("{} is {}, and a plotfile can hold at most {}; use --format raw", description, value,
                          kMaxPlotfileInteger));
}

void check_level_fits_format(const Topology& topology, int level) {
  const MeshOptions& options = topology.get_options();
  for (int axis = 0; axis < topology.get_dimension_count(); ++axis) {
    check_fits_format((static_cast<std::uint64_t>(options.root_patches[axis]) << level) * options.patch_shape[axis],
                      fmt::format("the cell count of level {} along axis {}", level, axis));
  }
}

void write_repeated_cells(std::ofstream& file, std::span<const double> values, const Box& cells, const Index& shifts) {
  const auto write_values = [&](std::span<const double> part) {
    file.write(reinterpret_cast<const char*>(part.data()), static_cast<std::streamsize>(part.size_bytes()));
  };
  if (shifts == Index{}) return write_values(values);
  check_fits_format(cells.count_indices() << (shifts[0] + shifts[1] + shifts[2]), "the cell count of a grid");
  std::vector<double> row(cells.upper[0] << shifts[0]);
  const Box rows{{}, {1, cells.upper[1] << shifts[1], cells.upper[2] << shifts[2]}};
  for (std::size_t offset = 0; offset < values.size(); offset += cells.count_indices()) {
    rows.for_each_index([&, view = make_view(&values[offset], cells)](const Index& start) {
      const double* source = view.get_address({0, start[1] >> shifts[1], start[2] >> shifts[2]});
      for (std::size_t i = 0; i < row.size(); ++i) row[i] = source[i >> shifts[0]];
      write_values(row);
    });
  }
}

std::string get_data_file_name(int file_index) { return fmt::format("Cell_D_{:05}", file_index); }

}  // namespace

Index get_repeat_shifts(const Topology& topology, int level) {
  Index shifts{};
  for (int axis = 0; axis < topology.get_dimension_count(); ++axis) {
    if (!topology.get_options().refined_axes[axis]) shifts[axis] = level;
  }
  return shifts;
}

PlotfileWriter::PlotfileWriter(const Configuration& configuration, Step step, std::filesystem::path directory,
                               std::streamoff data_file_bytes)
    : fields_(configuration),
      step_(step),
      directory_(std::move(directory)),
      data_file_bytes_(data_file_bytes),
      variable_names_(list_variable_names(fields_.get_fields())),
      time_(static_cast<double>(step.value)) {
  check_fits_format(step.value, "the step");
  check_fits_format(topology_.get_cell_box().count_indices(), "the cell count of a patch");
  check_level_fits_format(topology_, 0);
  for (StoredSpecies& species : list_stored_species(configuration))
    particle_writers_.emplace_back(std::move(species), topology_.get_dimension_count(), directory_);
}

void PlotfileWriter::add_patch(ConstBytes descriptor, std::span<const std::vector<std::byte>> blocks) {
  const int max_level = std::min(finest_level_, topology_.get_options().max_level);
  const int level = std::clamp(Descriptor(descriptor).header.location.level, 0, max_level);
  if (level >= std::ssize(levels_)) {
    check_level_fits_format(topology_, level);
    levels_.resize(level + 1);
  }
  for (ParticleFileWriter& writer : particle_writers_) writer.add_patch(blocks);
  fields_.add_patch(descriptor, blocks, [this](const PatchLocation& location, std::span<const double> values) {
    if (location.level <= finest_level_) write_grid(location, values);
  });
  // VTK cannot parse a header whose time is "nan" or "inf".
  const auto time = fields_.get_scalars().find("time");
  if (time != fields_.get_scalars().end() && std::isfinite(time->second)) time_ = time->second;
}

void PlotfileWriter::write_grid(const PatchLocation& location, std::span<const double> values) {
  const Box& cells = topology_.get_cell_box();
  Level& level = levels_[location.level];
  for (ParticleFileWriter& writer : particle_writers_) writer.write_grid(location.level);
  if (level.grids.empty() || level.data_file.tellp() >= data_file_bytes_) {
    if (!level.grids.empty()) close_plotfile_part(level.data_file, directory_);
    level.data_file = open_plotfile_part(directory_ / fmt::format("Level_{}", location.level) /
                                         get_data_file_name(level.file_count++));
  }
  Grid& grid = level.grids.emplace_back(Grid{location.position, level.file_count - 1, level.data_file.tellp()});
  for (std::size_t offset = 0; offset < values.size(); offset += cells.count_indices()) {
    const auto [minimum, maximum] = std::ranges::minmax(values.subspan(offset, cells.count_indices()));
    grid.minima.push_back(minimum);
    grid.maxima.push_back(maximum);
  }
  level.data_file << fmt::format("FAB {}{} {}\n", kNumberFormat,
                                 format_index_box(location.level, location.position, {1, 1, 1}),
                                 variable_names_.size());
  write_repeated_cells(level.data_file, values, cells, get_repeat_shifts(topology_, location.level));
}

void PlotfileWriter::write_headers() {
  const MeshOptions& options = topology_.get_options();
  const int level_count = static_cast<int>(levels_.size());
  if (level_count == 0) throw Error("the --box is outside the domain, and a plotfile needs at least one patch");
  for (ParticleFileWriter& writer : particle_writers_) writer.write_header();
  if (!particle_writers_.empty()) {
    // yt looks for particles only if this file names AMReX.
    std::ofstream job_info = open_plotfile_part(directory_ / "job_info");
    job_info << "An AMReX plotfile, written by Nudge.\n";
    close_plotfile_part(job_info, directory_);
  }
  std::string ratios;
  std::string domains;
  std::string steps;
  std::string cell_sizes;
  for (int level = 0; level < level_count; ++level) {
    Index patch_counts{};
    Point cell_size = topology_.get_geometry({}, {level}).cell_size;
    for (int axis = 0; axis < 3; ++axis) {
      patch_counts[axis] = topology_.count_patches(level, axis);
      cell_size[axis] /= 1 << get_repeat_shifts(topology_, level)[axis];
    }
    if (level > 0) ratios += "2 ";
    domains += format_index_box(level, {}, patch_counts) + " ";
    steps += fmt::format("{} ", step_.value);
    cell_sizes += format_axes(cell_size) + "\n";
  }
  std::ofstream file = open_plotfile_part(directory_ / "Header");
  file << fmt::format("HyperCLaw-V1.1\n{}\n", variable_names_.size());
  for (const std::string& name : variable_names_) file << name << "\n";
  file << fmt::format("{}\n{}\n{}\n", topology_.get_dimension_count(), time_, level_count - 1);
  // The two zeros select Cartesian coordinates and no boundary data.
  file << fmt::format("{}\n{}\n{}\n{}\n{}\n{}0\n0\n", format_axes(options.lower), format_axes(options.upper), ratios,
                      domains, steps, cell_sizes);
  for (int level = 0; level < level_count; ++level) {
    file << fmt::format("{} {} {}\n{}\n", level, levels_[level].grids.size(), time_, step_.value);
    for (const Grid& grid : levels_[level].grids) {
      const Point lower = topology_.get_geometry({}, {level, grid.position}).lower;
      for (int axis = 0; axis < topology_.get_dimension_count(); ++axis) {
        const Point upper = topology_.get_geometry({}, {level, shift_index(grid.position, axis, 1)}).lower;
        file << fmt::format("{} {}\n", lower[axis], upper[axis]);
      }
    }
    file << fmt::format("Level_{}/Cell\n", level);
    write_level_header(level);
  }
  close_plotfile_part(file, directory_);
}

void PlotfileWriter::write_level_header(int level_index) {
  Level& level = levels_[level_index];
  close_plotfile_part(level.data_file, directory_);
  std::ofstream file = open_plotfile_part(directory_ / fmt::format("Level_{}/Cell_H", level_index));
  // The version, the file layout, the variable count and the ghost width.
  file << fmt::format("1\n1\n{}\n0\n({} 0\n", variable_names_.size(), level.grids.size());
  for (const Grid& grid : level.grids) file << format_index_box(level_index, grid.position, {1, 1, 1}) << "\n";
  file << fmt::format(")\n{}\n", level.grids.size());
  for (const Grid& grid : level.grids) {
    file << fmt::format("FabOnDisk: {} {}\n", get_data_file_name(grid.file_index), grid.file_offset);
  }
  for (const auto extremes : {&Grid::minima, &Grid::maxima}) {
    file << fmt::format("\n{},{}\n", level.grids.size(), variable_names_.size());
    for (const Grid& grid : level.grids) file << fmt::format("{},\n", fmt::join(grid.*extremes, ","));
  }
  close_plotfile_part(file, directory_);
}

std::string PlotfileWriter::format_index_box(int level, const Index& lower_patch, const Index& patch_counts) const {
  const Index shifts = get_repeat_shifts(topology_, level);
  std::vector<std::int64_t> first_cell;
  std::vector<std::int64_t> last_cell;
  for (int axis = 0; axis < topology_.get_dimension_count(); ++axis) {
    const std::int64_t patch_cells = std::int64_t{topology_.get_cell_box().upper[axis]} << shifts[axis];
    first_cell.push_back(lower_patch[axis] * patch_cells);
    last_cell.push_back(first_cell.back() + patch_counts[axis] * patch_cells - 1);
  }
  return fmt::format("(({}) ({}) ({}))", fmt::join(first_cell, ","), fmt::join(last_cell, ","),
                     first_cell.size() == 2 ? "0,0" : "0,0,0");
}

std::string PlotfileWriter::format_axes(const Point& values) const {
  return fmt::format("{}", fmt::join(std::span(values).first(topology_.get_dimension_count()), " "));
}

}  // namespace nudge::mesh
