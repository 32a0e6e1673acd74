#include "importing/hdf5_dimensions.h"

#include <algorithm>
#include <array>
#include <functional>

#include "base/check.h"

namespace nudge::mesh {
namespace {

constexpr std::string_view kPlaceholderName = "This is a netCDF dimension but not a netCDF variable";
constexpr Hdf5Size kUnlimitedLength = ~Hdf5Size{0};

std::string read_text_attribute(const Hdf5Handle& object, const std::string& name) {
  const StoredAttribute attribute = read_hdf5_attribute(object, name);
  return attribute.texts.empty() ? "" : attribute.texts.front();
}

bool is_dimension_scale(const Hdf5Handle& dataset) {
  return read_text_attribute(dataset, "CLASS") == "DIMENSION_SCALE";
}

void add_dimension_name(StoredDimension& dimension, const std::string& name, const std::string& coordinate_path) {
  if (name.empty() || std::ranges::count(dimension.names, name) > 0) return;
  dimension.names.push_back(name);
  if (dimension.coordinate_path.empty()) dimension.coordinate_path = coordinate_path;
}

void add_scale_names(StoredDimension& dimension, const Hdf5Handle& scale, const std::string& path) {
  add_dimension_name(dimension, path.substr(get_group_prefix(path).size()), path);
  if (!is_dimension_placeholder(scale)) add_dimension_name(dimension, read_text_attribute(scale, "NAME"), path);
}

/// A scale cannot have scales, so NetCDF-4 lists the ids of the further dimensions of a coordinate variable.
void add_names_by_id(const Hdf5Handle& file, const std::vector<double>& ids, std::span<StoredDimension> dimensions) {
  visit_hdf5_datasets(file, [&](const std::string& path, const Hdf5Handle& dataset) {
    if (!is_dimension_scale(dataset)) return;
    const std::vector<double> id = read_hdf5_attribute(dataset, "_Netcdf4Dimid").numbers;
    for (std::size_t index = 1; index < std::min(ids.size(), dimensions.size()); ++index) {
      if (id == std::vector{ids[index]}) add_scale_names(dimensions[index], dataset, path);
    }
  });
}

void add_labels(std::vector<StoredDimension>& dimensions, const std::vector<std::string>& labels,
                const std::string& prefix) {
  const std::vector<StoredDimension> unlabeled = dimensions;
  for (std::size_t index = 0; index < labels.size(); ++index) {
    if (labels[index].empty()) continue;
    StoredDimension& dimension = dimensions[index];
    dimension.has_only_labels |= dimension.names.empty();
    // A scale that serves several dimensions names only the one that has its name as the label.
    const bool has_shared_scale = !dimension.names.empty() && std::ranges::count(unlabeled, dimension.coordinate_path,
                                                                                 &StoredDimension::coordinate_path) > 1;
    if (has_shared_scale && std::ranges::count(dimension.names, labels[index]) == 0) dimension = {dimension.length};
    add_dimension_name(dimension, labels[index], prefix + labels[index]);
  }
}

/// The path of the hard link to which the last link of `path` leads.
std::string resolve_soft_links(const Hdf5Handle& file, std::string path) {
  constexpr int kMaxLinkCount = 16;
  for (int count = 0; count < kMaxLinkCount; ++count) {
    std::array<char, 4096> target{};
    // It fails for a hard link.
    if (call_netcdf("H5Lget_val", file.get_id(), path.c_str(), target.data(), target.size() - 1, kHdf5Default) < 0)
      break;
    path = (target.front() == '/' ? "" : get_group_prefix(path)) + target.data();
  }
  return path;
}

/// openPMD has them on the record, which is the dataset or its group.
std::vector<std::string> read_openpmd_labels(const Hdf5Handle& record) {
  std::vector<std::string> labels = read_hdf5_attribute(record, "axisLabels").texts;
  if (read_text_attribute(record, "dataOrder") == "F") std::ranges::reverse(labels);
  return labels;
}

struct GeneratedDimension {
  std::string name;
  Hdf5Size length = 0;
  bool is_unlimited = false;
};

struct DimensionGroup {
  std::vector<std::string> child_prefixes;
  std::vector<GeneratedDimension> dimensions;  ///< Its scales come first.
  std::vector<std::pair<std::string, Hdf5Extent>> unnamed_datasets;
};

/// Each dimension is the first of the group with the same length that the dataset does not have yet, or a new one.
std::vector<std::string> match_dimensions(const Hdf5Extent& extent, DimensionGroup& group, int& dimension_count) {
  std::vector<std::string> names;
  for (std::size_t index = 0; index < extent.lengths.size(); ++index) {
    const bool is_unlimited = extent.max_lengths[index] == kUnlimitedLength;
    auto match = std::ranges::find_if(group.dimensions, [&](const GeneratedDimension& dimension) {
      return dimension.length == extent.lengths[index] && dimension.is_unlimited == is_unlimited &&
             std::ranges::count(names, dimension.name) == 0;
    });
    if (match == group.dimensions.end()) {
      match = group.dimensions.insert(
          match, {fmt::format("phony_dim_{}", dimension_count++), extent.lengths[index], is_unlimited});
    }
    names.push_back(match->name);
  }
  return names;
}

}  // namespace

std::string get_group_prefix(const std::string& path) { return path.substr(0, path.rfind('/') + 1); }

bool is_dimension_placeholder(const Hdf5Handle& dataset) {
  return read_text_attribute(dataset, "NAME").starts_with(kPlaceholderName);
}

std::vector<StoredDimension> read_hdf5_dimensions(const Hdf5Handle& file, const Hdf5Handle& dataset,
                                                  const std::string& path) {
  std::vector<StoredDimension> dimensions;
  for (const Hdf5Size length : get_hdf5_extent(Hdf5Handle("H5Dget_space", dataset.get_id())).lengths)
    dimensions.push_back({length});
  if (dimensions.empty()) return dimensions;
  if (is_dimension_scale(dataset)) {
    add_scale_names(dimensions.front(), dataset, path);
    if (dimensions.size() > 1)
      add_names_by_id(file, read_hdf5_attribute(dataset, "_Netcdf4Coordinates").numbers, dimensions);
  }
  const std::vector<std::vector<Hdf5Handle>> scales = open_hdf5_scales(dataset);
  for (std::size_t index = 0; index < std::min(scales.size(), dimensions.size()); ++index) {
    for (const Hdf5Handle& scale : scales[index]) add_scale_names(dimensions[index], scale, get_hdf5_path(scale));
  }
  const Hdf5Handle group = find_hdf5_object(file, get_group_prefix(resolve_soft_links(file, path))).value();
  for (const std::vector<std::string>& labels : {read_hdf5_attribute(dataset, "DIMENSION_LABELS").texts,
                                                 read_openpmd_labels(dataset), read_openpmd_labels(group)}) {
    if (labels.size() == dimensions.size()) add_labels(dimensions, labels, get_group_prefix(path));
  }
  return dimensions;
}

std::map<std::string, std::vector<std::string>> generate_dimension_names(const Hdf5Handle& file) {
  std::map<std::string, DimensionGroup> groups{{"", {}}};
  const std::function<DimensionGroup&(const std::string&)> open_group = [&](const std::string& prefix) -> auto& {
    const auto [entry, is_new] = groups.try_emplace(prefix);
    if (is_new) open_group(get_group_prefix(prefix.substr(0, prefix.size() - 1))).child_prefixes.push_back(prefix);
    return entry->second;
  };
  int dimension_count = 0;
  visit_hdf5_datasets(file, [&](const std::string& path, const Hdf5Handle& dataset) {
    const std::string prefix = get_group_prefix(path);
    Hdf5Extent extent = get_hdf5_extent(Hdf5Handle("H5Dget_space", dataset.get_id()));
    DimensionGroup& group = open_group(prefix);
    if (extent.lengths.empty()) return;
    if (is_dimension_scale(dataset)) {
      ++dimension_count;
      group.dimensions.push_back(
          {path.substr(prefix.size()), extent.lengths.front(), extent.max_lengths.front() == kUnlimitedLength});
    } else if (const auto scales = open_hdf5_scales(dataset);
               scales.empty() || std::ranges::any_of(scales, &std::vector<Hdf5Handle>::empty)) {
      group.unnamed_datasets.emplace_back(path, std::move(extent));
    }
  });
  std::map<std::string, std::vector<std::string>> names;
  const std::function<void(DimensionGroup&)> name_group = [&](DimensionGroup& group) {
    for (const std::string& prefix : group.child_prefixes) name_group(groups.at(prefix));
    for (const auto& [path, extent] : group.unnamed_datasets)
      names[path] = match_dimensions(extent, group, dimension_count);
  };
  name_group(groups.at(""));
  return names;
}

}  // namespace nudge::mesh
