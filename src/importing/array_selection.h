// Which indices of a NetCDF or HDF5 variable are imported, and which axis of the mesh each dimension is.
#pragma once

#include "importing/array_file.h"
#include "importing/variable_file.h"

namespace nudge::mesh {

/// One index, or the indices from `first` to before `end`. A negative one counts from the end.
struct IndexSelection {
  std::int64_t first = 0;
  std::optional<std::int64_t> end;
  bool is_range = true;
};

/// By the name of a dimension.
using IndexSelections = std::map<std::string, IndexSelection>;

/// Parses import.selection. Throws Error.
[[nodiscard]] IndexSelections parse_selection(const std::string& text);

/// The selected part of a variable.
struct SelectedArray {
  StoredVariable variable;
  std::vector<std::size_t> start;
  std::vector<std::size_t> shape;
  /// By axis of the mesh: the index of its dimension. An axis of one cell has none.
  std::array<std::optional<std::size_t>, 3> axis_dimensions;
};

// These take a variable of `file`, and throw Error.
[[nodiscard]] SelectedArray select_indices(const VariableFile& file, StoredVariable variable,
                                           const IndexSelections& selections);
/// Dimensions with one index are no axes. The others are in the order of their names if those are x, y and z, and
/// otherwise the fastest is axis 0.
void assign_axes(const VariableFile& file, const ImportedDomain& domain, SelectedArray& array);
/// By dimension, the name that ncdump shows, which ignores labels.
[[nodiscard]] std::vector<std::string> list_library_names(const VariableFile& file, StoredVariable variable);
[[nodiscard]] std::string describe_dimensions(const VariableFile& file, const SelectedArray& array);

/// True if one of the names of `dimension` is `name`.
[[nodiscard]] bool has_dimension_name(const StoredDimension& dimension, const std::string& name);

}  // namespace nudge::mesh
