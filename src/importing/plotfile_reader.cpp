// The values of an AMReX plotfile.
#include <fmt/ranges.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <map>

#include "base/check.h"
#include "importing/array_file.h"
#include "importing/plotfile_headers.h"
#include "importing/source_file.h"
#include "mesh/plotfile_names.h"

namespace nudge::mesh {
namespace {

constexpr std::uint64_t kMaxFabHeaderBytes = 512;

Box intersect_grid(const Box& first, const Box& second) {
  Box box;
  for (int axis = 0; axis < 3; ++axis) {
    box.lower[axis] = std::max(first.lower[axis], second.lower[axis]);
    box.upper[axis] = std::min(first.upper[axis], second.upper[axis]);
  }
  return box;
}

Box translate_box(Box box, const Index& distance, int sign) {
  for (int axis = 0; axis < 3; ++axis) {
    box.lower[axis] += sign * distance[axis];
    box.upper[axis] += sign * distance[axis];
  }
  return box;
}

double decode_real(const std::byte* bytes, const RealFormat& format) {
  std::uint64_t bits = 0;
  if (format.size_bytes == sizeof(double)) {
    std::memcpy(&bits, bytes, sizeof(double));
    return std::bit_cast<double>(format.is_big_endian ? __builtin_bswap64(bits) : bits);
  }
  std::memcpy(&bits, bytes, sizeof(float));
  const auto word = static_cast<std::uint32_t>(bits);
  return std::bit_cast<float>(format.is_big_endian ? __builtin_bswap32(word) : word);
}

/// Finds the grids of one level by position. Its boxes count from the domain's lower corner.
class GridIndex {
 public:
  GridIndex(std::span<const PlotfileGrid> grids, const Box& domain) {
    for (const PlotfileGrid& grid : grids) {
      boxes_.push_back(translate_box(grid.cells, domain.lower, -1));
      for (int axis = 0; axis < 3; ++axis)
        bucket_shape_[axis] = std::max(bucket_shape_[axis], grid.cells.get_extent(axis));
    }
    for (std::size_t index = 0; index < boxes_.size(); ++index)
      find_buckets(boxes_[index]).for_each_index([&](const Index& bucket) { buckets_[bucket].push_back(index); });
  }

  [[nodiscard]] const std::vector<Box>& get_boxes() const { return boxes_; }
  /// The indices of the grids that have one of `cells`, ascending.
  [[nodiscard]] std::vector<std::size_t> find_grids(const Box& cells) const {
    std::vector<std::size_t> indices;
    find_buckets(cells).for_each_index([&](const Index& position) {
      const auto bucket = buckets_.find(position);
      if (bucket == buckets_.end()) return;
      std::ranges::copy_if(bucket->second, std::back_inserter(indices),
                           [&](std::size_t index) { return !intersect_grid(boxes_[index], cells).is_empty(); });
    });
    std::ranges::sort(indices);
    indices.erase(std::ranges::unique(indices).begin(), indices.end());
    return indices;
  }

 private:
  [[nodiscard]] Box find_buckets(Box cells) const {
    for (int axis = 0; axis < 3; ++axis) {
      cells.lower[axis] /= bucket_shape_[axis];
      cells.upper[axis] = (cells.upper[axis] - 1) / bucket_shape_[axis] + 1;
    }
    return cells;
  }

  std::vector<Box> boxes_;
  Index bucket_shape_{1, 1, 1};  ///< No grid is larger.
  std::map<Index, std::vector<std::size_t>> buckets_;
};

class PlotfileReader final : public ArrayFile {
 public:
  PlotfileReader(const std::filesystem::path& path, const ImportedDomain& domain) {
    const std::string text = SourceFile(path / "Header").read_text();
    header_ = parse_plotfile_header(path / "Header", text);
    check_domain(domain);
    hashes_ = hash_text(text);
    for (std::size_t level = 0; level < header_.domains.size(); ++level) add_level(level);
    check_completeness();
  }

  [[nodiscard]] int open_variable(const std::string& name) override {
    const auto match = std::ranges::find(header_.variable_names, name);
    if (match != header_.variable_names.end()) return static_cast<int>(match - header_.variable_names.begin());
    throw_error("it has no variable '{}', only {}", name, fmt::join(header_.variable_names, ", "));
  }

  [[nodiscard]] int open_exported_variable(std::span<const FieldSpec> fields, Field field, int component) override {
    int index = component;
    for (const FieldSpec& spec : fields.first(field.index))
      index += spec.lifetime == Lifetime::kPersistent ? spec.component_count : 0;
    return open_variable(list_variable_names(fields)[index]);
  }

  [[nodiscard]] std::optional<double> read_scalar(const std::string& name) override {
    return name == "time" ? std::optional(header_.time) : std::nullopt;
  }

  [[nodiscard]] std::string compute_fingerprint() const override {
    return hash_text(hashes_) + fingerprint_files(data_files_);
  }

  [[nodiscard]] std::vector<Index> list_level_shapes() const override {
    std::vector<Index> shapes;
    shapes.reserve(header_.domains.size());
    for (const Box& domain : header_.domains) shapes.push_back(translate_box(domain, domain.lower, -1).upper);
    return shapes;
  }

  [[nodiscard]] bool has_cells(std::size_t level, const Box& cells) const override {
    return !levels_[level].index.find_grids(cells).empty();
  }

  [[nodiscard]] std::vector<Box> list_boxes(std::size_t level) const override {
    return levels_[level].index.get_boxes();
  }

  void read_values(std::size_t level, const Box& cells, std::span<const int> variables,
                   std::span<const OutputView> outputs) const override {
    for (const std::size_t index : levels_[level].index.find_grids(cells))
      read_grid(level, levels_[level].header.grids[index], cells, variables, outputs);
  }

 private:
  struct Level {
    LevelHeader header;
    GridIndex index;
  };

  void check_domain(const ImportedDomain& domain) const {
    constexpr double kTolerance = 1e-9;
    if (header_.dimension_count != domain.dimension_count)
      throw_error("it has {} dimensions, and the mesh has {}", header_.dimension_count, domain.dimension_count);
    if (const Index shape = list_level_shapes().front(); shape != domain.root_shape) {
      throw_error("its level 0 has {} cells, and the root patches have {}", format_shape(shape, domain.dimension_count),
                  format_shape(domain.root_shape, domain.dimension_count));
    }
    for (int axis = 0; axis < domain.dimension_count; ++axis) {
      const auto has_bounds = [&](double lower, double upper) {
        return std::abs(header_.lower[axis] - lower) + std::abs(header_.upper[axis] - upper) <=
               kTolerance * (upper - lower);
      };
      // A single-precision build of AMReX has rounded the bounds of its input.
      if (has_bounds(domain.lower[axis], domain.upper[axis]) ||
          has_bounds(static_cast<float>(domain.lower[axis]), static_cast<float>(domain.upper[axis]))) {
        continue;
      }
      throw_error("its domain spans {} to {} along axis {}, and that of the mesh {} to {}", header_.lower[axis],
                  header_.upper[axis], axis, domain.lower[axis], domain.upper[axis]);
    }
  }

  /// Throws Error if a data file is truncated. It reads next to no values.
  void check_completeness() const {
    for (std::size_t level = 0; level < levels_.size(); ++level) {
      std::map<std::string_view, const PlotfileGrid*> last_grids;
      for (const PlotfileGrid& grid : levels_[level].header.grids) {
        const PlotfileGrid*& last_grid = last_grids[grid.file_name];
        if (last_grid == nullptr || grid.offset > last_grid->offset) last_grid = &grid;
      }
      for (const auto& [name, grid] : last_grids)
        std::ignore = read_layout(level, *grid, SourceFile(get_data_path(level, *grid)));
    }
  }

  void add_level(std::size_t level) {
    const std::filesystem::path path = header_.level_paths[level].string() + "_H";
    const std::string text = SourceFile(path).read_text();
    hashes_ += hash_text(text);
    LevelHeader header = parse_level_header(path, text, header_);
    const Box& domain = header_.domains[level];
    std::size_t cell_count = 0;
    for (const PlotfileGrid& grid : header.grids) {
      if (intersect_grid(grid.cells, domain) != grid.cells)
        throw_error("{} has a box outside the domain", path.string());
      cell_count += grid.cells.count_indices();
      const auto [entry, is_new] = data_files_.try_emplace(get_data_path(level, grid));
      if (is_new) entry->second = SourceFile(entry->first).get_version();
    }
    if (level == 0 && cell_count != domain.count_indices())
      throw_error("the boxes of {} have {} cells, and the domain has {}", path.string(), cell_count,
                  domain.count_indices());
    GridIndex index(header.grids, domain);
    levels_.push_back({std::move(header), std::move(index)});
  }

  [[nodiscard]] std::filesystem::path get_data_path(std::size_t level, const PlotfileGrid& grid) const {
    return header_.level_paths[level].parent_path() / grid.file_name;
  }

  /// Its `data_offset` counts from the start of `file`. Throws Error unless the file has all values of `grid`.
  [[nodiscard]] FabLayout read_layout(std::size_t level, const PlotfileGrid& grid, const SourceFile& file) const {
    const LevelHeader& header = levels_[level].header;
    const Box stored_box{translate_box(grid.cells, header.ghost_widths, -1).lower,
                         translate_box(grid.cells, header.ghost_widths, 1).upper};
    const std::filesystem::path path = get_data_path(level, grid);
    FabLayout layout = header.format ? FabLayout{*header.format, stored_box}
                                     : parse_fab_header(path, file.read_text(grid.offset, kMaxFabHeaderBytes), header_);
    if (layout.stored_box != stored_box)
      throw_error("{} has another box at byte {} than the header of its level", path.string(), grid.offset);
    layout.data_offset += grid.offset;
    file.check_size(layout.data_offset +
                    stored_box.count_indices() * header_.variable_names.size() * layout.format.size_bytes);
    return layout;
  }

  void read_grid(std::size_t level, const PlotfileGrid& grid, const Box& cells, std::span<const int> variables,
                 std::span<const OutputView> outputs) const {
    const SourceFile file(get_data_path(level, grid));
    const FabLayout layout = read_layout(level, grid, file);
    const Index& origin = header_.domains[level].lower;
    const Box stored_box = translate_box(layout.stored_box, origin, -1);
    const Box box = intersect_grid(translate_box(grid.cells, origin, -1), cells);
    const std::size_t value_bytes = layout.format.size_bytes;
    const std::size_t row_bytes = stored_box.get_extent(0) * value_bytes;
    // One read takes several rows, unless most of their bytes are of other patches.
    constexpr std::size_t kMaxSkippedBytes = 4096;
    const std::size_t used_bytes = box.get_extent(0) * value_bytes;
    const int row_count = row_bytes - used_bytes <= kMaxSkippedBytes ? box.get_extent(1) : 1;
    std::vector<std::byte> bytes((row_count - 1) * row_bytes + used_bytes);
    for (std::size_t slot = 0; slot < variables.size(); ++slot) {
      for (int k = box.lower[2]; k < box.upper[2]; ++k) {
        for (int j = box.lower[1]; j < box.upper[1]; j += row_count) {
          const std::uint64_t plane =
              std::uint64_t{1} * variables[slot] * stored_box.get_extent(2) + k - stored_box.lower[2];
          const std::uint64_t row = plane * stored_box.get_extent(1) + j - stored_box.lower[1];
          file.read_bytes(layout.data_offset + row * row_bytes + (box.lower[0] - stored_box.lower[0]) * value_bytes,
                          bytes);
          for (int row_index = 0; row_index < row_count; ++row_index) {
            double* values = outputs[slot].get_address({box.lower[0], j + row_index, k});
            for (int i = 0; i < box.get_extent(0); ++i)
              values[i] = decode_real(&bytes[row_index * row_bytes + i * value_bytes], layout.format);
          }
        }
      }
    }
    check_file_version(file.get_path(), data_files_.at(file.get_path()));
  }

  PlotfileHeader header_;
  std::vector<Level> levels_;
  std::string hashes_;  ///< Of all headers.
  std::map<std::filesystem::path, FileVersion> data_files_;
};

}  // namespace

std::unique_ptr<ArrayFile> open_plotfile(const std::filesystem::path& path, const ImportedDomain& domain) {
  return std::make_unique<PlotfileReader>(path, domain);
}

}  // namespace nudge::mesh
