#include "importing/netcdf_dataset.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <mutex>

#include "base/check.h"
#include "importing/netcdf_library.h"

namespace nudge::mesh {
namespace {

// The constants of the library's C interface.
constexpr int kNetcdfReadOnly = 0;
constexpr int kNetcdfGlobal = -1;
constexpr int kClassicFormat = 1;
constexpr int kLargeOffsetFormat = 2;
constexpr int kLargeDataFormat = 5;
constexpr int kNetcdfFloatType = 5;
constexpr int kNetcdfDoubleType = 6;
constexpr double kDefaultFillValue = 9.9692099683868690e+36;
using NetcdfName = std::array<char, 257>;

std::mutex netcdf_mutex;

template <typename... Arguments>
void call_checked(const char* function_name, Arguments... arguments) {
  if (const int status = call_netcdf(function_name, arguments...); status != 0)
    throw Error(call_netcdf<const char*>("nc_strerror", status));
}

/// Calls a function whose last parameter receives the result.
template <typename Result, typename... Arguments>
Result query_netcdf(const char* function_name, Arguments... arguments) {
  Result result{};
  call_checked(function_name, arguments..., &result);
  return result;
}

template <typename... Arguments>
std::string query_name(const char* function_name, Arguments... arguments) {
  return query_netcdf<NetcdfName>(function_name, arguments...).data();
}

struct VariableId {
  int group = 0;
  int variable = 0;
};

std::optional<VariableId> find_variable_id(int file, const std::string& path) {
  VariableId id{file};
  const std::size_t name_offset = path.rfind('/') + 1;
  if (name_offset > 1 && call_netcdf("nc_inq_grp_full_ncid", file, path.substr(0, name_offset).c_str(), &id.group) != 0)
    return std::nullopt;
  if (call_netcdf("nc_inq_varid", id.group, path.c_str() + name_offset, &id.variable) != 0) return std::nullopt;
  return id;
}

std::vector<NetcdfDimension> list_dimensions(VariableId id) {
  std::vector<int> ids(query_netcdf<int>("nc_inq_varndims", id.group, id.variable));
  call_checked("nc_inq_vardimid", id.group, id.variable, ids.data());
  std::vector<NetcdfDimension> dimensions;
  dimensions.reserve(ids.size());
  for (const int dimension : ids) {
    dimensions.push_back({query_name("nc_inq_dimname", id.group, dimension),
                          query_netcdf<std::size_t>("nc_inq_dimlen", id.group, dimension)});
  }
  return dimensions;
}

void append_variables(int group, const std::string& prefix, std::vector<std::string>& paths) {
  for (int variable = 0; variable < query_netcdf<int>("nc_inq_nvars", group); ++variable)
    paths.push_back(prefix + query_name("nc_inq_varname", group, variable));
  int count = 0;
  call_checked("nc_inq_grps", group, &count, static_cast<int*>(nullptr));
  std::vector<int> children(count);
  call_checked("nc_inq_grps", group, &count, children.data());
  for (const int child : children) append_variables(child, prefix + query_name("nc_inq_grpname", child) + "/", paths);
}

std::optional<double> find_number_attribute(VariableId id, const char* name) {
  std::size_t length = 0;
  if (call_netcdf("nc_inq_attlen", id.group, id.variable, name, &length) != 0 || length != 1) return std::nullopt;
  return query_netcdf<double>("nc_get_att_double", id.group, id.variable, name);
}

std::size_t get_type_size(int file, int type) {
  return query_netcdf<std::size_t>("nc_inq_type", file, type, static_cast<char*>(nullptr));
}

/// Adds up the parts of a classic file, by the specification of that format.
struct ClassicSizeCounter {
  void add_padded(std::size_t part_bytes) { size_bytes += (part_bytes + 3) / 4 * 4; }
  void add_name(const std::string& name) { add_padded(count_bytes + name.size()); }
  void add_list_header() { size_bytes += 4 + count_bytes; }

  void add_attributes(int variable) {
    add_list_header();
    for (int index = 0; index < query_netcdf<int>("nc_inq_varnatts", file, variable); ++index) {
      const std::string name = query_name("nc_inq_attname", file, variable, index);
      add_name(name);
      add_padded(4 + count_bytes +
                 query_netcdf<std::size_t>("nc_inq_attlen", file, variable, name.c_str()) *
                     get_type_size(file, query_netcdf<int>("nc_inq_atttype", file, variable, name.c_str())));
    }
  }

  /// Without the padding of its values, which a file may omit.
  void add_variable(int variable) {
    add_name(query_name("nc_inq_varname", file, variable));
    add_attributes(variable);
    std::uint64_t value_bytes = get_type_size(file, query_netcdf<int>("nc_inq_vartype", file, variable));
    for (const NetcdfDimension& dimension : list_dimensions({file, variable})) {
      size_bytes += count_bytes;
      value_bytes *= dimension.length;
    }
    // Its dimension count, type, size and offset.
    size_bytes += count_bytes + 4 + count_bytes + offset_bytes + value_bytes;
  }

  int file;
  std::size_t count_bytes;
  std::size_t offset_bytes;
  std::uint64_t size_bytes = 4 + count_bytes;  ///< The magic number and the record count come first.
};

}  // namespace

// The library takes some relative paths for URLs.
NetcdfDataset::NetcdfDataset(const std::filesystem::path& path) : path_(std::filesystem::canonical(path)) {
  const std::lock_guard lock(netcdf_mutex);
  std::ignore = get_id();
}

NetcdfDataset::~NetcdfDataset() {
  const std::lock_guard lock(netcdf_mutex);
  call_netcdf("nc_close", id_);
}

int NetcdfDataset::get_id() const {
  if (process_id_ == getpid()) return id_;
  if (const int status = call_netcdf("nc_open", path_.c_str(), kNetcdfReadOnly, &id_); status != 0) {
    throw_error("it is truncated, or is neither a NetCDF nor an HDF5 file ({})",
                call_netcdf<const char*>("nc_strerror", status));
  }
  process_id_ = getpid();
  return id_;
}

std::optional<NetcdfVariable> NetcdfDataset::find_variable(const std::string& path) const {
  const std::lock_guard lock(netcdf_mutex);
  const std::optional<VariableId> id = find_variable_id(get_id(), path);
  return id ? std::optional(NetcdfVariable{path, list_dimensions(*id)}) : std::nullopt;
}

std::vector<std::string> NetcdfDataset::list_variables() const {
  const std::lock_guard lock(netcdf_mutex);
  std::vector<std::string> paths;
  append_variables(get_id(), "", paths);
  return paths;
}

void NetcdfDataset::read_values(const std::string& path, const std::vector<std::size_t>& start,
                                const std::vector<std::size_t>& shape, std::span<double> values) const try {
  const std::lock_guard lock(netcdf_mutex);
  const VariableId id = find_variable_id(get_id(), path).value();
  call_checked("nc_get_vara_double", id.group, id.variable, start.data(), shape.data(), values.data());
  std::optional<double> fill_value = find_number_attribute(id, "_FillValue");
  const int type = query_netcdf<int>("nc_inq_vartype", id.group, id.variable);
  if (!fill_value && (type == kNetcdfFloatType || type == kNetcdfDoubleType)) fill_value = kDefaultFillValue;
  if (fill_value && std::ranges::count(values, *fill_value) > 0)
    throw_error("it has the fill value {}, which stands for missing data", *fill_value);
  if (const std::optional<double> factor = find_number_attribute(id, "scale_factor"))
    std::ranges::for_each(values, [&](double& value) { value *= *factor; });
  if (const std::optional<double> offset = find_number_attribute(id, "add_offset"))
    std::ranges::for_each(values, [&](double& value) { value += *offset; });
} catch (const Error& error) {
  throw_error("cannot read the variable '{}': {}", path, error.what());
}

std::uint64_t NetcdfDataset::compute_min_size_bytes() const {
  const std::lock_guard lock(netcdf_mutex);
  const int file = get_id();
  const int format = query_netcdf<int>("nc_inq_format", file);
  if (format != kClassicFormat && format != kLargeOffsetFormat && format != kLargeDataFormat) return 0;
  ClassicSizeCounter counter{file, format == kLargeDataFormat ? 8U : 4U, format == kClassicFormat ? 4U : 8U};
  counter.add_list_header();
  for (int dimension = 0; dimension < query_netcdf<int>("nc_inq_ndims", file); ++dimension) {
    counter.add_name(query_name("nc_inq_dimname", file, dimension));
    counter.size_bytes += counter.count_bytes;
  }
  counter.add_attributes(kNetcdfGlobal);
  counter.add_list_header();
  for (int variable = 0; variable < query_netcdf<int>("nc_inq_nvars", file); ++variable) counter.add_variable(variable);
  return counter.size_bytes;
}

}  // namespace nudge::mesh
