// The arrays of a NetCDF or HDF5 file as one level of cells: which indices are selected, and which axis each dimension
// is.
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <map>
#include <mutex>
#include <numeric>
#include <set>

#include "base/check.h"
#include "importing/array_file.h"
#include "importing/netcdf_dataset.h"
#include "importing/source_file.h"

namespace nudge::mesh {
namespace {

/// One index, or the indices from `first` to before `end`. A negative one counts from the end.
struct IndexSelection {
  std::int64_t first = 0;
  std::optional<std::int64_t> end;
  bool is_range = true;
};

std::map<std::string, IndexSelection> parse_selection(const std::string& text) {
  std::map<std::string, IndexSelection> selections;
  const std::vector<std::string> items = absl::StrSplit(text, ',', absl::SkipWhitespace());
  for (const std::string& item : items) {
    const std::vector<std::string> parts = absl::StrSplit(item, '=');
    const std::vector<std::string> bounds = absl::StrSplit(parts.back(), ':');
    IndexSelection selection{.is_range = bounds.size() > 1};
    const auto is_omitted = [&](const std::string& bound) {
      return selection.is_range && absl::StripAsciiWhitespace(bound).empty();
    };
    bool is_valid = parts.size() == 2 && bounds.size() <= 2;
    is_valid &= is_omitted(bounds[0]) || absl::SimpleAtoi(bounds[0], &selection.first);
    if (selection.is_range && !is_omitted(bounds[1])) is_valid &= absl::SimpleAtoi(bounds[1], &selection.end.emplace());
    if (!is_valid || !selections.emplace(absl::StripAsciiWhitespace(parts[0]), selection).second)
      throw_error("the selection has '{}', expected DIMENSION=INDEX or DIMENSION=FIRST:END, once for each dimension",
                  item);
  }
  return selections;
}

/// The selected part of a variable.
struct SelectedArray {
  std::string path;
  std::vector<std::size_t> start;
  std::vector<std::size_t> shape;
  std::vector<std::size_t> axis_dimensions;  ///< By axis of the mesh: the index of its dimension.
};

/// The library takes nearly as long for 8^3 cells as for 32^3, so small patches are read in groups. The cache then has
/// at most 4 MiB.
constexpr double kMaxBlockCellCount = 1 << 15;
constexpr std::size_t kMaxCachedBlockCount = 16;

struct ValueBlock {
  int variable = 0;
  Box cells;
  std::array<std::size_t, 3> strides{};
  std::vector<double> values;
};

class NetcdfArrays final : public ArrayFile {
 public:
  NetcdfArrays(const std::filesystem::path& path, const ImportedDomain& domain, const std::string& selection)
      : file_(path), dataset_(path), domain_(domain), selections_(parse_selection(selection)) {
    std::set<std::string> names;
    for (const std::string& variable_path : dataset_.list_variables()) {
      const NetcdfVariable variable = dataset_.find_variable(variable_path).value();
      for (const NetcdfDimension& dimension : variable.dimensions) names.insert(dimension.name);
    }
    for (const auto& [name, indices] : selections_) {
      if (!names.contains(name))
        throw_error("the selection names the dimension '{}', but it has only {}", name, fmt::join(names, ", "));
    }
  }

  [[nodiscard]] int open_variable(const std::string& name) override {
    std::map<std::string, IndexSelection> selections = selections_;
    std::optional<NetcdfVariable> variable = dataset_.find_variable(name);
    // As `export` writes a field of several components.
    const std::string field_name = name.substr(0, name.rfind('_'));
    if (IndexSelection component{.is_range = false};
        !variable && field_name != name && absl::SimpleAtoi(name.substr(field_name.size() + 1), &component.first)) {
      variable = dataset_.find_variable(field_name);
      selections[field_name + "_component"] = component;
      if (variable && std::ranges::count(variable->dimensions, field_name + "_component", &NetcdfDimension::name) == 0)
        variable.reset();
    }
    if (!variable) {
      const std::vector<std::string> names = dataset_.list_variables();
      if (names.empty()) throw_error("it has no variable '{}', nor any other that the NetCDF library can read", name);
      throw_error("it has no variable '{}', only {}", name, fmt::join(names, ", "));
    }
    dataset_.check_storage(variable->path);
    SelectedArray array = select_indices(*variable, selections);
    assign_axes(*variable, array);
    for (const std::size_t index : array.axis_dimensions) {
      if (!dataset_.has_descending_coordinate(array.path, variable->dimensions[index])) continue;
      throw_error("the coordinate '{}' decreases, so '{}' would be mirrored. Reverse that dimension in the file",
                  variable->dimensions[index].name, array.path);
    }
    arrays_.push_back(std::move(array));
    return static_cast<int>(arrays_.size()) - 1;
  }

  [[nodiscard]] std::optional<double> read_scalar(const std::string& name) const override {
    const std::optional<NetcdfVariable> variable = dataset_.find_variable(name);
    if (!variable) return std::nullopt;
    dataset_.check_storage(name);
    const SelectedArray array = select_indices(*variable, selections_);
    if (std::ranges::count(array.shape, 1) != std::ssize(array.shape))
      throw_error("a scalar needs one value, but '{}' has {}", name, describe_dimensions(*variable, array));
    double value = 0;
    dataset_.read_values(name, array.start, array.shape, {&value, 1});
    return value;
  }

  void check_completeness() const override { file_.check_size(dataset_.compute_min_size_bytes()); }

  [[nodiscard]] std::string compute_fingerprint() const override {
    return fingerprint_files({{file_.get_path(), file_.get_version()}});
  }

  [[nodiscard]] std::vector<Index> list_level_shapes() const override { return {domain_.root_shape}; }
  [[nodiscard]] bool has_cells(std::size_t /*level*/, const Box& /*cells*/) const override { return true; }

  void read_values(std::size_t /*level*/, const Box& cells, std::span<const int> variables,
                   std::span<const OutputView> outputs) const override {
    for (std::size_t slot = 0; slot < variables.size(); ++slot) {
      const std::shared_ptr<const ValueBlock> block = load_block(variables[slot], find_block_cells(cells));
      cells.for_each_index([&](const Index& cell) {
        std::size_t index = 0;
        for (int axis = 0; axis < 3; ++axis) index += block->strides[axis] * (cell[axis] - block->cells.lower[axis]);
        *outputs[slot].get_address(cell) = block->values[index];
      });
    }
    check_file_version(file_.get_path(), file_.get_version());
  }

 private:
  /// The aligned group of patches that is read together with the patch of `cells`.
  [[nodiscard]] Box find_block_cells(const Box& cells) const {
    int factor = 1;
    while (cells.count_indices() * std::pow(2 * factor, domain_.dimension_count) <= kMaxBlockCellCount) factor *= 2;
    Box block = cells;
    for (int axis = 0; axis < domain_.dimension_count; ++axis) {
      const int extent = factor * cells.get_extent(axis);
      block.lower[axis] = cells.lower[axis] / extent * extent;
      block.upper[axis] = std::min(block.lower[axis] + extent, domain_.root_shape[axis]);
    }
    return block;
  }

  [[nodiscard]] std::shared_ptr<const ValueBlock> load_block(int variable, const Box& cells) const {
    const std::lock_guard lock(cache_mutex_);
    for (const auto& block : cached_blocks_) {
      if (block->variable == variable && block->cells == cells) return block;
    }
    const auto block = std::make_shared<ValueBlock>(ValueBlock{variable, cells});
    SelectedArray array = arrays_[variable];
    for (int axis = 0; const std::size_t dimension : array.axis_dimensions) {
      array.start[dimension] += cells.lower[axis];
      array.shape[dimension] = cells.get_extent(axis++);
    }
    for (int axis = 0; const std::size_t dimension : array.axis_dimensions) {
      const auto faster_lengths = std::span(array.shape).subspan(dimension + 1);
      block->strides[axis++] =
          std::reduce(faster_lengths.begin(), faster_lengths.end(), std::size_t{1}, std::multiplies());
    }
    block->values.resize(cells.count_indices());
    dataset_.read_values(array.path, array.start, array.shape, block->values);
    if (block->values.size() > kMaxBlockCellCount) return block;
    if (cached_blocks_.size() == kMaxCachedBlockCount) cached_blocks_.pop_back();
    return cached_blocks_.emplace_front(block);
  }

  [[nodiscard]] static SelectedArray select_indices(const NetcdfVariable& variable,
                                                    const std::map<std::string, IndexSelection>& selections) {
    SelectedArray array{variable.path};
    for (const auto& [name, length] : variable.dimensions) {
      const auto match = selections.find(name);
      const bool is_time = name == "t" || name == "time";
      const IndexSelection selection = match != selections.end() ? match->second
                                       : is_time                 ? IndexSelection{.first = -1, .is_range = false}
                                                                 : IndexSelection{};
      const auto count = static_cast<std::int64_t>(length);
      const auto resolve_index = [count](std::int64_t index) { return index < 0 ? index + count : index; };
      const std::int64_t first = resolve_index(selection.first);
      const std::int64_t end =
          selection.is_range ? resolve_index(selection.end.value_or(count)) : std::min(first, count) + 1;
      if (first < 0 || first >= end || end > count) {
        throw_error("the selection is empty or outside the dimension '{}' of '{}', which has {} indices", name,
                    variable.path, length);
      }
      array.start.push_back(first);
      array.shape.push_back(end - first);
    }
    return array;
  }

  [[nodiscard]] static std::string describe_dimensions(const NetcdfVariable& variable, const SelectedArray& array) {
    std::vector<std::string> items;
    items.reserve(array.shape.size());
    for (std::size_t index = 0; index < array.shape.size(); ++index)
      items.push_back(fmt::format("{}: {}", variable.dimensions[index].name, array.shape[index]));
    return fmt::format("the selected dimensions ({})", fmt::join(items, ", "));
  }

  /// Dimensions with one index are no axes. The others are in the order of their names if those are x, y and z, and
  /// otherwise the fastest is axis 0.
  void assign_axes(const NetcdfVariable& variable, SelectedArray& array) const {
    std::vector<std::size_t>& dimensions = array.axis_dimensions;
    for (std::size_t index = array.shape.size(); index-- > 0;) {
      if (array.shape[index] > 1) dimensions.push_back(index);
    }
    const auto get_name = [&](std::size_t index) { return absl::AsciiStrToLower(variable.dimensions[index].name); };
    const auto has_axis_name = [&](std::size_t index) {
      return get_name(index) == "x" || get_name(index) == "y" || get_name(index) == "z";
    };
    if (std::ranges::all_of(dimensions, has_axis_name)) std::ranges::stable_sort(dimensions, {}, get_name);
    const auto has_length = [&](std::size_t index, int length) { return std::cmp_equal(array.shape[index], length); };
    if (std::ranges::equal(dimensions, std::span(domain_.root_shape).first(domain_.dimension_count), has_length))
      return;
    std::vector<std::size_t> lengths;
    std::ranges::transform(dimensions, std::back_inserter(lengths),
                           [&](std::size_t index) { return array.shape[index]; });
    throw_error(
        "'{}' has {}, which give {} cells, and the root patches have {}. Change the mesh, or omit indices with "
        "import.selection",
        variable.path, describe_dimensions(variable, array),
        lengths.empty() ? "no" : fmt::to_string(fmt::join(lengths, " x ")),
        format_shape(domain_.root_shape, domain_.dimension_count));
  }

  SourceFile file_;
  NetcdfDataset dataset_;
  ImportedDomain domain_;
  std::map<std::string, IndexSelection> selections_;
  std::vector<SelectedArray> arrays_;
  mutable std::mutex cache_mutex_;
  mutable std::deque<std::shared_ptr<const ValueBlock>> cached_blocks_;  ///< Newest first.
};

}  // namespace

std::unique_ptr<ArrayFile> open_netcdf_arrays(const std::filesystem::path& path, const ImportedDomain& domain,
                                              const std::string& selection) {
  return std::make_unique<NetcdfArrays>(path, domain, selection);
}

}  // namespace nudge::mesh
