#include "importing/array_selection.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/check.h"

namespace nudge::mesh {
namespace {

/// For a time dimension that `selections` does not name. It is the last record, unless the selection is meant for it.
IndexSelection select_record(const StoredVariable& variable, const StoredDimension& dimension,
                             const std::string& generated_name, const IndexSelections& selections) {
  const auto is_unmatched = [&](const std::string& name) {
    return dimension.has_only_labels && selections.contains(name) &&
           std::ranges::none_of(variable.dimensions,
                                [&](const auto& other) { return has_dimension_name(other, name); });
  };
  for (const char* name : {"t", "time"}) {
    if (is_unmatched(name)) return selections.at(name);
  }
  if (is_unmatched(generated_name)) {
    throw_error("the dimension '{}' of '{}' has the length of the selected scale '{}'. Select it by its label too",
                dimension.names.front(), variable.path, generated_name);
  }
  return {.first = -1, .is_range = false};
}

/// By dimension. The names that the file generates are costly, so they are looked up only if the others do not suffice.
std::vector<IndexSelection> match_selections(const VariableFile& file, const StoredVariable& variable,
                                             const IndexSelections& selections) {
  const bool has_unmatched_name = std::ranges::any_of(selections, [&](const auto& entry) {
    return std::ranges::none_of(variable.dimensions,
                                [&](const auto& dimension) { return has_dimension_name(dimension, entry.first); });
  });
  const std::vector<std::string> generated_names =
      has_unmatched_name ? list_library_names(file, variable) : std::vector<std::string>(variable.dimensions.size());
  std::vector<IndexSelection> matches;
  for (const StoredDimension& dimension : variable.dimensions) {
    std::vector<std::string> names = dimension.names;
    // The library may also take the name of an unattached scale, which a label overrules.
    const std::string& generated_name = generated_names[matches.size()];
    if (names.empty() || (generated_name.starts_with("phony_dim_") && !has_dimension_name(dimension, generated_name)))
      names.push_back(generated_name);
    std::erase_if(names, [&](const std::string& name) { return !selections.contains(name); });
    if (names.size() > 1)
      throw_error("the selection has {}, which name one dimension of '{}'", fmt::join(names, " and "), variable.path);
    const bool is_time = has_dimension_name(dimension, "t") || has_dimension_name(dimension, "time");
    matches.push_back(!names.empty() ? selections.at(names.front())
                      : is_time      ? select_record(variable, dimension, generated_name, selections)
                                     : IndexSelection{});
  }
  return matches;
}

/// 0, 1 or 2 for a dimension that is named x, y or z.
std::optional<int> find_named_axis(const StoredVariable& variable, std::size_t index) {
  std::optional<int> axis;
  for (const std::string& name : variable.dimensions[index].names) {
    const int named_axis = name.size() == 1 ? absl::ascii_tolower(name.front()) - 'x' : -1;
    if (named_axis < 0 || named_axis > 2) continue;
    if (axis.value_or(named_axis) != named_axis) {
      throw_error("dimension {} of '{}' has the contradictory names {}", index, variable.path,
                  fmt::join(variable.dimensions[index].names, " and "));
    }
    axis = named_axis;
  }
  return axis;
}

/// `dimensions` start with the fastest.
void sort_by_axis_names(const StoredVariable& variable, std::vector<std::size_t>& dimensions) {
  const auto find_axis = [&](std::size_t index) { return find_named_axis(variable, index); };
  if (std::ranges::all_of(dimensions, [&](std::size_t index) { return find_axis(index).has_value(); })) {
    std::ranges::stable_sort(dimensions, {}, find_axis);
    return;
  }
  if (std::ranges::none_of(dimensions, [&](std::size_t index) { return variable.dimensions[index].names.empty(); }))
    return;
  for (int axis = 0; const std::size_t index : dimensions) {
    // The z of a 2D mesh is its last axis.
    if (std::min<int>(find_axis(index).value_or(axis), static_cast<int>(dimensions.size()) - 1) != axis) {
      throw_error("the dimension '{}' of '{}' would be axis {}, as another has no name. Label each one x, y or z",
                  variable.dimensions[index].names.front(), variable.path, axis);
    }
    ++axis;
  }
}

}  // namespace

IndexSelections parse_selection(const std::string& text) {
  IndexSelections selections;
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

bool has_dimension_name(const StoredDimension& dimension, const std::string& name) {
  return std::ranges::count(dimension.names, name) > 0;
}

std::vector<std::string> list_library_names(const VariableFile& file, StoredVariable variable) {
  for (StoredDimension& dimension : variable.dimensions) {
    if (dimension.has_only_labels) dimension.names.clear();
  }
  return file.list_dimension_names(variable);
}

SelectedArray select_indices(const VariableFile& file, StoredVariable variable, const IndexSelections& selections) {
  SelectedArray array{std::move(variable)};
  for (const IndexSelection& selection : match_selections(file, array.variable, selections)) {
    const auto count = static_cast<std::int64_t>(array.variable.dimensions[array.start.size()].length);
    const auto resolve_index = [count](std::int64_t index) { return index < 0 ? index + count : index; };
    const std::int64_t first = resolve_index(selection.first);
    const std::int64_t end =
        selection.is_range ? resolve_index(selection.end.value_or(count)) : std::min(first, count) + 1;
    if (first < 0 || first >= end || end > count) {
      throw_error("the selection is empty or outside the dimension '{}' of '{}', which has {} indices",
                  file.list_dimension_names(array.variable)[array.start.size()], array.variable.path, count);
    }
    array.start.push_back(first);
    array.shape.push_back(end - first);
  }
  return array;
}

void assign_axes(const VariableFile& file, const ImportedDomain& domain, SelectedArray& array) {
  std::vector<std::size_t> dimensions;
  for (std::size_t index = array.shape.size(); index-- > 0;) {
    if (array.shape[index] > 1) dimensions.push_back(index);
  }
  sort_by_axis_names(array.variable, dimensions);
  std::vector<std::size_t> lengths;
  std::ranges::transform(dimensions, std::back_inserter(lengths),
                         [&](std::size_t index) { return array.shape[index]; });
  std::vector<std::size_t> expected_lengths(domain.root_shape.begin(), domain.root_shape.end());
  std::erase(expected_lengths, 1);
  if (lengths != expected_lengths) {
    throw_error(
        "'{}' has {}, which give {} cells, and the root patches have {}. Change the mesh, or omit indices with "
        "import.selection",
        array.variable.path, describe_dimensions(file, array),
        lengths.empty() ? "no" : fmt::to_string(fmt::join(lengths, " x ")),
        format_shape(domain.root_shape, domain.dimension_count));
  }
  auto dimension = dimensions.begin();
  for (int axis = 0; axis < 3; ++axis) {
    if (domain.root_shape[axis] > 1) array.axis_dimensions[axis] = *dimension++;
  }
}

std::string describe_dimensions(const VariableFile& file, const SelectedArray& array) {
  std::vector<std::string> items = file.list_dimension_names(array.variable);
  for (std::size_t index = 0; index < items.size(); ++index) items[index] += fmt::format(": {}", array.shape[index]);
  return fmt::format("the selected dimensions ({})", fmt::join(items, ", "));
}

}  // namespace nudge::mesh
