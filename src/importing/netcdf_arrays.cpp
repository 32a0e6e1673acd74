// The arrays of a NetCDF or HDF5 file as one level of cells.
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <mutex>
#include <numeric>
#include <set>

#include "base/check.h"
#include "importing/array_selection.h"
#include "importing/netcdf_names.h"
#include "importing/value_decoder.h"

namespace nudge::mesh {
namespace {

/// A read takes nearly as long for 8^3 cells as for 32^3, so small patches are read in groups. The cache then has
/// at most 4 MiB.
constexpr double kMaxBlockCellCount = 1 << 15;
constexpr std::size_t kMaxCachedBlockCount = 16;

struct ValueBlock {
  int variable = 0;
  Box cells;
  std::array<std::size_t, 3> strides{};
  std::vector<double> values;
};

struct DecodedArray {
  SelectedArray selection;
  ValueDecoder decoder;
};

std::unique_ptr<VariableFile> open_variable_file(const SourceFile& source) {
  for (const auto open_file : {open_classic_netcdf_file, open_hdf5_file}) {
    if (std::unique_ptr<VariableFile> file = open_file(source)) return file;
  }
  throw Error(source.get_size_bytes() == 0 ? "it is empty" : "it is neither a NetCDF nor an HDF5 file");
}

template <typename Names>
std::string format_first_names(const Names& names) {
  constexpr std::ptrdiff_t kMaxNameCount = 200;
  const std::ptrdiff_t count = std::min(std::ssize(names), kMaxNameCount);
  if (count == 0) return "none";
  return fmt::format("{}{}", fmt::join(names.begin(), std::next(names.begin(), count), ", "),
                     count < std::ssize(names) ? fmt::format(" and {} more", std::ssize(names) - count) : "");
}

/// One dimension may serve several axes of equal length.
bool repeats_dimension(const StoredVariable& variable, const std::string& name) {
  const auto has_name = [&](const StoredDimension& dimension) { return has_dimension_name(dimension, name); };
  return std::ranges::count_if(variable.dimensions, has_name) > 1;
}

/// True if lower[0] <= upper[0] <= lower[1] <= upper[1] and so on. `lower` has at least as many values as `upper`.
bool are_alternating(std::span<const double> lower, std::span<const double> upper) {
  for (std::size_t index = 0; index < upper.size(); ++index) {
    if (upper[index] < lower[index] || (index + 1 < lower.size() && upper[index] > lower[index + 1])) return false;
  }
  return true;
}

class NetcdfArrays final : public ArrayFile {
 public:
  NetcdfArrays(const std::filesystem::path& path, const ImportedDomain& domain, const std::string& selection)
      : source_(path), file_(open_variable_file(source_)), domain_(domain), selections_(parse_selection(selection)) {}

  [[nodiscard]] int open_variable(const std::string& name) override {
    if (std::optional<StoredVariable> variable = file_->find_variable(name))
      return add_array(std::move(*variable), selections_);
    // As `export` writes a field of several components.
    const std::string field_name = name.substr(0, name.rfind('_'));
    if (int component = 0; field_name != name && absl::SimpleAtoi(name.substr(field_name.size() + 1), &component)) {
      if (const std::optional<int> index = open_component({field_name, field_name + "_component"}, component))
        return *index;
    }
    const std::vector<std::string> paths = file_->list_variable_paths();
    if (paths.empty()) throw_error("it has no variable '{}', nor any other", name);
    throw_error("it has no variable '{}', only {}", name, format_first_names(paths));
  }

  [[nodiscard]] int open_exported_variable(std::span<const FieldSpec> fields, Field field, int component) override {
    const FieldSpec& spec = fields[field.index];
    NetcdfFieldNames names = NetcdfNames(domain_.dimension_count, fields).get_field_names(field.index);
    // A file of another program has no reason to avoid the names that are taken in an export.
    if (!file_->find_variable(names.variable))
      names.variable = find_normalized_path(spec.name).value_or(convert_to_netcdf_name(spec.name));
    if (spec.component_count == 1) return open_variable(names.variable);
    if (const std::optional<int> index = open_component(names, component, spec.component_count)) return *index;
    return open_variable(fmt::format("{}_{}", convert_to_netcdf_name(spec.name), component));
  }

  [[nodiscard]] std::optional<double> read_scalar(const std::string& name) override {
    std::optional<StoredVariable> variable = file_->find_variable(name);
    if (!variable) return std::nullopt;
    // A label does not mark the dataset of its name as a scale.
    if (const auto entry = first_uses_.find(variable->path);
        entry != first_uses_.end() && variable->dimensions.size() == 1) {
      StoredDimension& dimension = variable->dimensions.front();
      dimension = {dimension.length, entry->second.dimension.names, variable->path,
                   dimension.has_only_labels || dimension.names.empty()};
    }
    const DecodedArray array = select_array(std::move(*variable), selections_);
    const std::vector<std::size_t>& shape = array.selection.shape;
    if (std::ranges::count(shape, 1) != std::ssize(shape))
      throw_error("a scalar needs one value, but '{}' has {}", name, describe_dimensions(*file_, array.selection));
    check_equal_indices(array.selection);
    double value = 0;
    read_decoded_values(array, array.selection.start, shape, {&value, 1});
    return value;
  }

  [[nodiscard]] std::string compute_fingerprint() const override {
    return fingerprint_files({{source_.get_path(), source_.get_version()}});
  }

  [[nodiscard]] std::vector<Index> list_level_shapes() const override { return {domain_.root_shape}; }
  [[nodiscard]] bool has_cells(std::size_t /*level*/, const Box& /*cells*/) const override { return true; }
  [[nodiscard]] std::vector<Box> list_boxes(std::size_t /*level*/) const override {
    return {Box{{}, domain_.root_shape}};
  }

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
    check_file_version(source_.get_path(), source_.get_version());
  }

  void release_resources() const override {
    const std::lock_guard lock(cache_mutex_);
    cached_blocks_.clear();
    file_->release_resources();
  }

 private:
  /// The first variable that has a dimension, and its first selected index there.
  struct DimensionUse {
    StoredDimension dimension;
    std::string variable_path;
    std::size_t start = 0;
  };

  /// The first variable that has a dimension as an axis of the mesh.
  struct AxisUse {
    std::string variable_path;
    int axis = 0;
  };

  /// The NetCDF library composes the characters of a name as Unicode's NFC does, and leaves its long_name unchanged.
  [[nodiscard]] std::optional<std::string> find_normalized_path(const std::string& field_name) const {
    if (std::ranges::all_of(field_name, absl::ascii_isascii)) return std::nullopt;
    for (const std::string& path : file_->list_variable_paths()) {
      StoredVariable variable = file_->find_variable(path).value_or(StoredVariable{});
      if (variable.attributes["long_name"].texts == std::vector{field_name}) return path;
    }
    return std::nullopt;
  }

  /// Nothing unless the variable exists, and has that dimension. With `component_count`, `component` counts from the
  /// first selected index, and Error is thrown unless that many are selected.
  [[nodiscard]] std::optional<int> open_component(const NetcdfFieldNames& names, int component,
                                                  std::optional<std::size_t> component_count = {}) {
    std::optional<StoredVariable> variable = file_->find_variable(names.variable);
    if (!variable) return std::nullopt;
    for (const std::string& name : {names.component_dimension, names.variable + "_component"}) {
      const auto dimension = std::ranges::find_if(
          variable->dimensions, [&](const StoredDimension& candidate) { return has_dimension_name(candidate, name); });
      if (dimension == variable->dimensions.end()) continue;
      if (component_count) {
        const SelectedArray selected = select_indices(*file_, *variable, selections_);
        const std::size_t index = dimension - variable->dimensions.begin();
        if (selected.shape[index] != *component_count) {
          throw_error("'{}' has {} components, expected {}. Give their range as {}=FIRST:END in import.selection",
                      variable->path, selected.shape[index], *component_count, name);
        }
        component += static_cast<int>(selected.start[index]);
      }
      dimension->coordinate_path.clear();  // Each component has another index.
      IndexSelections selections = selections_;
      selections[name] = {.first = component, .is_range = false};
      return add_array(std::move(*variable), selections);
    }
    return std::nullopt;
  }

  [[nodiscard]] int add_array(StoredVariable variable, const IndexSelections& selections) {
    DecodedArray array = select_array(std::move(variable), selections);
    assign_axes(*file_, domain_, array.selection);
    check_equal_indices(array.selection);
    check_equal_axes(array.selection);
    for (const std::optional<std::size_t>& index : array.selection.axis_dimensions) {
      if (!index) continue;
      const StoredDimension& dimension = array.selection.variable.dimensions[*index];
      if (!has_descending_coordinate(dimension)) continue;
      throw_error("the coordinate '{}' decreases, so '{}' would be mirrored. Reverse that dimension in the file",
                  dimension.coordinate_path, array.selection.variable.path);
    }
    arrays_.push_back(std::move(array));
    return static_cast<int>(arrays_.size()) - 1;
  }

  [[nodiscard]] DecodedArray select_array(StoredVariable variable, const IndexSelections& selections) {
    if (!variable.storage_error.empty()) throw_error("'/{}' {}", variable.path, variable.storage_error);
    check_selected_names(variable);
    std::optional<ValueDecoder> decoder;
    try {
      decoder.emplace(variable);
    } catch (const Error& error) {
      throw_error("cannot read the variable '{}': {}", variable.path, error.what());
    }
    return {select_indices(*file_, std::move(variable), selections), std::move(*decoder)};
  }

  void add_known_names(const StoredVariable& variable) {
    for (const StoredDimension& dimension : variable.dimensions)
      known_names_.insert(dimension.names.begin(), dimension.names.end());
  }

  /// Throws Error if the selection names a dimension that no variable has. Looks at the others only if it has to.
  void check_selected_names(const StoredVariable& variable) {
    const auto find_unknown_name = [&] {
      return std::ranges::find_if(selections_, [&](const auto& entry) { return !known_names_.contains(entry.first); });
    };
    add_known_names(variable);
    if (find_unknown_name() == selections_.end()) return;
    for (const std::string& path : file_->list_variable_paths()) {
      const StoredVariable other = file_->find_variable(path).value_or(StoredVariable{});
      add_known_names(other);
      std::ranges::copy(list_library_names(*file_, other), std::inserter(known_names_, known_names_.end()));
      if (find_unknown_name() == selections_.end()) return;
    }
    throw_error("the selection names the dimension '{}', but its dimensions are: {}", find_unknown_name()->first,
                format_first_names(known_names_));
  }

  /// In HDF5 each variable has its own length along a shared dimension, so their last records may be of different
  /// times.
  void check_equal_indices(const SelectedArray& array) {
    for (std::size_t index = 0; index < array.start.size(); ++index) {
      const StoredDimension& dimension = array.variable.dimensions[index];
      if (dimension.coordinate_path.empty()) continue;
      const DimensionUse use{dimension, array.variable.path, array.start[index]};
      const DimensionUse& first_use = first_uses_.try_emplace(dimension.coordinate_path, use).first->second;
      if (first_use.start == use.start) continue;
      throw_error(
          "'{}' has {} indices of the dimension '{}', and '{}' has {}, so their ends differ. Give an index from the "
          "start in import.selection",
          first_use.variable_path, first_use.dimension.length, dimension.names.front(), use.variable_path,
          dimension.length);
    }
  }

  /// Unless the dimensions are named x, y and z, their order gives the axes, and variables may differ in that order.
  void check_equal_axes(const SelectedArray& array) {
    const std::vector<StoredDimension>& dimensions = array.variable.dimensions;
    for (int axis = 0; axis < 3; ++axis) {
      if (!array.axis_dimensions[axis]) continue;
      const StoredDimension& dimension = dimensions[*array.axis_dimensions[axis]];
      const auto is_staggered_axis = [&](const std::optional<std::size_t>& index) {
        return index && index != array.axis_dimensions[axis] && are_staggered(dimension, dimensions[*index]);
      };
      for (const std::string& name : dimension.names) {
        if (repeats_dimension(array.variable, name)) continue;
        const AxisUse& first_use = axis_uses_.try_emplace(name, AxisUse{array.variable.path, axis}).first->second;
        if (first_use.axis == axis || std::ranges::any_of(array.axis_dimensions, is_staggered_axis)) continue;
        throw_error(
            "the dimension '{}' would be axis {} of '{}', but axis {} of '{}'. Transpose one of them in the file, or "
            "name the dimensions x, y and z",
            name, first_use.axis, first_use.variable_path, axis, array.variable.path);
      }
    }
  }

  /// True if the two count the cells and the faces along any axis of a square mesh, as in u(n, n1) and v(n1, n).
  [[nodiscard]] bool are_staggered(const StoredDimension& first, const StoredDimension& second) const {
    const auto& [cells, faces] =
        std::minmax(first, second, [](const auto& left, const auto& right) { return left.length < right.length; });
    const bool is_periodic = faces.length == cells.length;
    if (is_periodic && !is_repeated_in_any_variable(cells) && !is_repeated_in_any_variable(faces)) return false;
    if (faces.length > cells.length + 1) return false;
    const std::vector<double> centers = read_coordinates(cells);
    const std::vector<double> edges = read_coordinates(faces);
    if (centers.size() != cells.length || edges.size() != faces.length) return true;
    return are_alternating(edges, centers) || (is_periodic && are_alternating(centers, edges));
  }

  [[nodiscard]] bool is_repeated_in_any_variable(const StoredDimension& dimension) const {
    return std::ranges::any_of(file_->list_variable_paths(), [&](const std::string& path) {
      const StoredVariable variable = file_->find_variable(path).value_or(StoredVariable{});
      return std::ranges::any_of(dimension.names, [&](const auto& name) { return repeats_dimension(variable, name); });
    });
  }

  [[nodiscard]] bool has_descending_coordinate(const StoredDimension& dimension) const {
    const std::vector<double> values = read_coordinates(dimension);
    return !values.empty() && values.front() > values.back() && std::ranges::is_sorted(values, std::greater());
  }

  /// Omits missing values. Empty if the dimension has no numeric coordinate variable.
  [[nodiscard]] std::vector<double> read_coordinates(const StoredDimension& dimension) const {
    const std::optional<StoredVariable> variable = file_->find_variable(dimension.coordinate_path);
    if (!variable || !variable->type || !variable->storage_error.empty() || variable->dimensions.size() != 1) return {};
    // A variable of the dimension's name that has another dimension is no coordinate.
    const StoredDimension& own_dimension = variable->dimensions.front();
    if (!own_dimension.names.empty() && own_dimension.coordinate_path != dimension.coordinate_path) return {};
    // The range of a coordinate is often given in another form, and does not change its direction.
    StoredVariable unbounded = *variable;
    std::erase_if(unbounded.attributes, [](const auto& entry) {
      return entry.first != "scale_factor" && entry.first != "_Unsigned" && entry.first != "_FillValue";
    });
    const ValueDecoder decoder(unbounded);
    std::vector<double> stored_values(own_dimension.length);
    file_->read_stored_values(*variable, std::array{std::size_t{0}}, std::array{stored_values.size()}, stored_values);
    std::vector<double> values;
    for (const double stored_value : stored_values) {
      if (const std::optional<double> value = decoder.decode_value(stored_value); value && !std::isnan(*value))
        values.push_back(*value);
    }
    return values;
  }

  void read_decoded_values(const DecodedArray& array, std::span<const std::size_t> start,
                           std::span<const std::size_t> shape, std::span<double> values) const try {
    file_->read_stored_values(array.selection.variable, start, shape, values);
    array.decoder.decode_values(values);
  } catch (const Error& error) {
    check_file_version(source_.get_path(), source_.get_version());
    throw_error("cannot read the variable '{}': {}", array.selection.variable.path, error.what());
  }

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
    const SelectedArray& array = arrays_[variable].selection;
    std::vector<std::size_t> start = array.start;
    std::vector<std::size_t> shape = array.shape;
    for (int axis = 0; axis < 3; ++axis) {
      if (const std::optional<std::size_t> dimension = array.axis_dimensions[axis]) {
        start[*dimension] += cells.lower[axis];
        shape[*dimension] = cells.get_extent(axis);
      }
    }
    for (int axis = 0; axis < 3; ++axis) {
      if (const std::optional<std::size_t> dimension = array.axis_dimensions[axis]) {
        const auto faster_lengths = std::span(shape).subspan(*dimension + 1);
        block->strides[axis] =
            std::reduce(faster_lengths.begin(), faster_lengths.end(), std::size_t{1}, std::multiplies());
      }
    }
    block->values.resize(cells.count_indices());
    read_decoded_values(arrays_[variable], start, shape, block->values);
    if (block->values.size() > kMaxBlockCellCount) return block;
    if (cached_blocks_.size() == kMaxCachedBlockCount) cached_blocks_.pop_back();
    return cached_blocks_.emplace_front(block);
  }

  SourceFile source_;
  std::unique_ptr<VariableFile> file_;
  ImportedDomain domain_;
  IndexSelections selections_;
  std::set<std::string> known_names_;               ///< Of dimensions.
  std::map<std::string, DimensionUse> first_uses_;  ///< By StoredDimension::coordinate_path.
  std::map<std::string, AxisUse> axis_uses_;        ///< By the name of the dimension.
  std::vector<DecodedArray> arrays_;
  mutable std::mutex cache_mutex_;
  mutable std::deque<std::shared_ptr<const ValueBlock>> cached_blocks_;  ///< Newest first.
};

}  // namespace

std::unique_ptr<ArrayFile> open_netcdf_arrays(const std::filesystem::path& path, const ImportedDomain& domain,
                                              const std::string& selection) {
  return std::make_unique<NetcdfArrays>(path, domain, selection);
}

}  // namespace nudge::mesh
