#include "importing/plotfile_headers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/check.h"

namespace nudge::mesh {
namespace {

/// Keeps every product of three extents, a variable count and a value size within 64 bits.
constexpr std::uint64_t kMaxBoxCellCount = 1ULL << 40;
constexpr int kMaxCellIndex = 1 << 30;
constexpr int kMaxVariableCount = 1 << 20;

/// Takes the lines and the numbers of a header in order. Parentheses and commas separate numbers as spaces do.
class HeaderReader {
 public:
  HeaderReader(const std::filesystem::path& path, std::string_view text) : path_(path), text_(text) {}

  [[noreturn]] void refuse_header(std::string_view cause) const {
    throw_error("{} is truncated, or is not part of an AMReX plotfile: line {} {}", path_.string(), line_number_,
                cause);
  }

  std::string read_line() {
    ++line_number_;
    const std::size_t end = text_.find('\n');
    if (end == std::string_view::npos) refuse_header("is missing or incomplete");
    std::string line(text_.substr(0, end));
    text_.remove_prefix(end + 1);
    absl::StripAsciiWhitespace(&line);
    return line;
  }

  /// The words of the next line, of which there are at least `min_count`.
  std::vector<std::string> read_words(std::size_t min_count) {
    std::vector<std::string> words = absl::StrSplit(read_line(), absl::ByAnyChar(" \t(),"), absl::SkipEmpty());
    if (words.size() < min_count) refuse_header(fmt::format("has {} values, expected {}", words.size(), min_count));
    return words;
  }

  template <typename Integer>
  [[nodiscard]] Integer parse_integer(const std::string& word, Integer min_value, Integer max_value) const {
    Integer value = 0;
    if (absl::SimpleAtoi(word, &value) && min_value <= value && value <= max_value) return value;
    refuse_header(fmt::format("has '{}', expected an integer from {} to {}", word, min_value, max_value));
  }
  int read_integer(int min_value, int max_value) { return parse_integer(read_words(1)[0], min_value, max_value); }

  Point read_point(int dimension_count) {
    const std::vector<std::string> words = read_words(dimension_count);
    Point point{};
    for (int axis = 0; axis < dimension_count; ++axis) {
      if (!absl::SimpleAtod(words[axis], &point[axis]))
        refuse_header(fmt::format("has '{}', expected a number", words[axis]));
    }
    return point;
  }

  /// From its lower corner, its inclusive upper corner and its index type.
  [[nodiscard]] Box parse_box(std::span<const std::string> words, int dimension_count) const {
    Box box{{}, {1, 1, 1}};
    double cell_count = 1;
    for (int axis = 0; axis < dimension_count; ++axis) {
      box.lower[axis] = parse_integer(words[axis], 1 - kMaxCellIndex, kMaxCellIndex - 1);
      box.upper[axis] = parse_integer(words[dimension_count + axis], box.lower[axis], kMaxCellIndex - 1) + 1;
      if (words[2 * dimension_count + axis] != "0") refuse_header("has a box of faces or nodes, expected cells");
      cell_count *= box.get_extent(axis);
    }
    if (cell_count > kMaxBoxCellCount) refuse_header("has a box of over 2^40 cells");
    return box;
  }

  /// Takes the 18 or 14 numbers of a format from `words`: 8, the widths and offsets of the bit fields, the size, and
  /// the order of the bytes.
  [[nodiscard]] RealFormat take_format(std::span<const std::string>& words) const {
    constexpr std::size_t kSizeIndex = 9;
    const std::size_t size_bytes = words.size() <= kSizeIndex ? 0 : parse_integer(words[kSizeIndex], 4, 8);
    const bool is_ieee = words.size() > kSizeIndex + size_bytes &&
                         ((size_bytes == 8 && words[2] == "11") || (size_bytes == 4 && words[2] == "8"));
    if (!is_ieee) refuse_header("has a number format other than IEEE float or double");
    const RealFormat format{size_bytes, words[kSizeIndex + 1] == "1"};
    for (std::size_t index = 0; index < size_bytes; ++index) {
      if (words[kSizeIndex + 1 + index] != std::to_string(format.is_big_endian ? index + 1 : size_bytes - index))
        refuse_header("has a byte order that is neither little nor big endian");
    }
    words = words.subspan(kSizeIndex + 1 + size_bytes);
    return format;
  }

  /// Drops the lines before the last one that is not empty.
  void skip_to_last_line() {
    const std::size_t end = text_.rfind('\n', text_.find_last_not_of('\n'));
    if (end == std::string_view::npos) return;
    line_number_ += std::ranges::count(text_.substr(0, end + 1), '\n');
    text_.remove_prefix(end + 1);
  }

 private:
  const std::filesystem::path& path_;
  std::string_view text_;
  std::int64_t line_number_ = 0;
};

}  // namespace

PlotfileHeader parse_plotfile_header(const std::filesystem::path& path, std::string_view text) {
  constexpr int kMaxFinestLevel = 30;
  HeaderReader reader(path, text);
  PlotfileHeader header;
  reader.read_line();  // Each code has its own version text.
  for (int count = reader.read_integer(0, kMaxVariableCount); count > 0; --count)
    header.variable_names.push_back(reader.read_line());
  const int dimension_count = header.dimension_count = reader.read_integer(1, 3);
  header.time = reader.read_point(1)[0];
  const int level_count = 1 + reader.read_integer(0, kMaxFinestLevel);
  header.lower = reader.read_point(dimension_count);
  header.upper = reader.read_point(dimension_count);
  reader.read_line();  // The refinement ratios, which the domains give by axis.
  const std::size_t box_word_count = 3 * static_cast<std::size_t>(dimension_count);
  const std::vector<std::string> words = reader.read_words(level_count * box_word_count);
  for (int level = 0; level < level_count; ++level)
    header.domains.push_back(reader.parse_box(std::span(words).subspan(level * box_word_count), dimension_count));
  // The step numbers, the cell sizes, the coordinate system and a boundary width.
  for (int count = level_count + 3; count > 0; --count) reader.read_line();
  for (int level = 0; level < level_count; ++level) {
    const auto grid_count = reader.parse_integer<std::int64_t>(reader.read_words(3)[1], 0, kMaxCellIndex);
    // The step number, and the coordinates of each grid.
    for (std::int64_t count = 1 + grid_count * dimension_count; count > 0; --count) reader.read_line();
    header.level_paths.push_back(path.parent_path() / reader.read_line());
  }
  return header;
}

LevelHeader parse_level_header(const std::filesystem::path& path, std::string_view text, const PlotfileHeader& header) {
  constexpr int kVersionWithFabHeaders = 1;
  constexpr int kMaxVersion = 4;
  constexpr int kMaxGhostWidth = 64;
  HeaderReader reader(path, text);
  LevelHeader level;
  const int version = reader.read_integer(kVersionWithFabHeaders, kMaxVersion);
  reader.read_line();  // How the grids were assigned to files.
  const auto variable_count = static_cast<int>(header.variable_names.size());
  reader.read_integer(variable_count, variable_count);
  const std::vector<std::string> widths = reader.read_words(1);
  for (int axis = 0; axis < header.dimension_count; ++axis)
    level.ghost_widths[axis] = reader.parse_integer(widths[axis < std::ssize(widths) ? axis : 0], 0, kMaxGhostWidth);
  const int grid_count = reader.read_integer(0, kMaxCellIndex);
  for (int index = 0; index < grid_count; ++index) {
    level.grids.push_back({reader.parse_box(reader.read_words(3 * static_cast<std::size_t>(header.dimension_count)),
                                            header.dimension_count)});
  }
  reader.read_line();
  reader.read_integer(grid_count, grid_count);
  for (PlotfileGrid& grid : level.grids) {
    const std::vector<std::string> words = reader.read_words(3);
    grid.file_name = words[1];
    grid.offset = reader.parse_integer<std::uint64_t>(words[2], 0, 1ULL << 62);
  }
  if (version == kVersionWithFabHeaders) return level;
  reader.skip_to_last_line();
  const std::vector<std::string> words = reader.read_words(1);
  std::span<const std::string> remaining_words = words;
  level.format = reader.take_format(remaining_words);
  return level;
}

FabLayout parse_fab_header(const std::filesystem::path& path, std::string_view text, const PlotfileHeader& header) {
  HeaderReader reader(path, text);
  const std::vector<std::string> words = reader.read_words(1);
  if (words[0] != "FAB") reader.refuse_header("of a grid does not start with FAB");
  std::span<const std::string> remaining_words = std::span(words).subspan(1);
  FabLayout layout{.format = reader.take_format(remaining_words), .data_offset = text.find('\n') + 1};
  if (std::ssize(remaining_words) != 3 * header.dimension_count + 1 ||
      remaining_words.back() != std::to_string(header.variable_names.size())) {
    reader.refuse_header("of a grid has another dimension or variable count than the Header");
  }
  layout.stored_box = reader.parse_box(remaining_words, header.dimension_count);
  return layout;
}

}  // namespace nudge::mesh
