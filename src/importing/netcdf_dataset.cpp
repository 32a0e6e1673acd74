#include "importing/netcdf_dataset.h"

#include <absl/strings/match.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <map>
#include <mutex>

#include "base/check.h"
#include "importing/hdf5_storage.h"
#include "importing/netcdf_library.h"

namespace nudge::mesh {
namespace {

// The constants of the library's C interface.
constexpr int kNetcdfReadOnly = 0;
constexpr int kNetcdfGlobal = -1;
constexpr int kClassicFormat = 1;
constexpr int kLargeOffsetFormat = 2;
constexpr int kLargeDataFormat = 5;
constexpr int kHdf5Format = 2;  ///< Of nc_inq_format_extended.
constexpr int kByteType = 1;
constexpr int kShortType = 3;
constexpr int kIntType = 4;
constexpr int kFloatType = 5;
constexpr int kDoubleType = 6;
constexpr int kUnsignedShortType = 8;
constexpr int kUnsignedIntType = 9;
constexpr int kInt64Type = 10;
constexpr int kUnsignedInt64Type = 11;
constexpr int kStringType = 12;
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

std::size_t get_type_size(int file, int type) {
  return query_netcdf<std::size_t>("nc_inq_type", file, type, static_cast<char*>(nullptr));
}

/// The library takes a long double of HDF5 for a string, and overruns the buffer when it reads one.
bool has_number_type(VariableId id) {
  return query_netcdf<int>("nc_inq_vartype", id.group, id.variable) <= kUnsignedInt64Type;
}

/// Empty unless the attribute consists of numbers.
std::vector<double> read_number_attribute(VariableId id, const char* name) {
  std::size_t length = 0;
  if (call_netcdf("nc_inq_attlen", id.group, id.variable, name, &length) != 0) return {};
  std::vector<double> values(length);
  if (call_netcdf("nc_get_att_double", id.group, id.variable, name, values.data()) != 0) return {};
  return values;
}

std::optional<double> find_number_attribute(VariableId id, const char* name) {
  if (call_netcdf("nc_inq_attlen", id.group, id.variable, name, static_cast<std::size_t*>(nullptr)) != 0)
    return std::nullopt;
  const std::vector<double> values = read_number_attribute(id, name);
  if (values.size() != 1) throw_error("its attribute {} is not one number", name);
  return values.front();
}

bool has_unsigned_attribute(VariableId id) {
  std::size_t length = 0;
  if (call_netcdf("nc_inq_attlen", id.group, id.variable, "_Unsigned", &length) != 0) return false;
  std::string text(length, '\0');
  if (query_netcdf<int>("nc_inq_atttype", id.group, id.variable, "_Unsigned") == kStringType) {
    std::vector<char*> strings(length);
    call_checked("nc_get_att_string", id.group, id.variable, "_Unsigned", strings.data());
    if (length > 0 && strings.front() != nullptr) text = strings.front();
    call_checked("nc_free_string", length, strings.data());
  } else {
    call_checked("nc_get_att_text", id.group, id.variable, "_Unsigned", text.data());
  }
  return absl::StartsWithIgnoreCase(text, "true");
}

/// What the library returns for a value that was never written, if that differs from ordinary data.
template <typename Value>
std::optional<double> find_unwritten_value(VariableId id) {
  int has_no_fill = 0;
  Value value{};
  call_checked("nc_inq_var_fill", id.group, id.variable, &has_no_fill, &value);
  return has_no_fill != 0 || value == 0 ? std::nullopt : std::optional(static_cast<double>(value));
}

/// The stored values that stand for missing data. Bytes and unsigned values have no default for that.
std::vector<double> list_fill_values(VariableId id, int type) {
  std::vector<double> values = read_number_attribute(id, "_FillValue");
  if (values.empty() && !has_unsigned_attribute(id)) {
    const std::map<int, std::optional<double> (*)(VariableId)> functions{
        {kShortType, find_unwritten_value<std::int16_t>}, {kUnsignedShortType, find_unwritten_value<std::uint16_t>},
        {kIntType, find_unwritten_value<std::int32_t>},   {kUnsignedIntType, find_unwritten_value<std::uint32_t>},
        {kInt64Type, find_unwritten_value<std::int64_t>}, {kUnsignedInt64Type, find_unwritten_value<std::uint64_t>},
        {kFloatType, find_unwritten_value<float>},        {kDoubleType, find_unwritten_value<double>}};
    if (const auto value = functions.contains(type) ? functions.at(type)(id) : std::nullopt) values.push_back(*value);
    if (type == kFloatType || type == kDoubleType) values.push_back(kDefaultFillValue);
  }
  std::ranges::copy(read_number_attribute(id, "missing_value"), std::back_inserter(values));
  return values;
}

/// The bounds of the stored values. Those of a packed variable count only if they have its type, as CF requires.
std::array<double, 2> find_valid_range(VariableId id, int type, bool is_packed) {
  const auto read_bounds = [&](const char* name) {
    std::vector<double> bounds = read_number_attribute(id, name);
    if (!bounds.empty() && is_packed && query_netcdf<int>("nc_inq_atttype", id.group, id.variable, name) != type)
      bounds.clear();
    return bounds;
  };
  if (const std::vector<double> bounds = read_bounds("valid_range"); bounds.size() == 2) return {bounds[0], bounds[1]};
  const std::vector<double> minimum = read_bounds("valid_min"), maximum = read_bounds("valid_max");
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  return {minimum.empty() ? -kInfinity : minimum.front(), maximum.empty() ? kInfinity : maximum.front()};
}

/// Applies the attributes of the NetCDF and CF conventions to the stored `values`. Throws Error for missing data.
void decode_values(VariableId id, std::span<double> values) {
  const int type = query_netcdf<int>("nc_inq_vartype", id.group, id.variable);
  const std::optional<double> factor = find_number_attribute(id, "scale_factor");
  const std::optional<double> offset = find_number_attribute(id, "add_offset");
  std::vector<double> fill_values = list_fill_values(id, type);
  std::array<double, 2> range = find_valid_range(id, type, factor || offset);
  for (const std::span<double> numbers : {std::span<double>(fill_values), std::span<double>(range)}) {
    // An attribute may be a double.
    for (double& number : numbers) number = type == kFloatType ? static_cast<float>(number) : number;
  }
  if ((type == kByteType || type == kShortType || type == kIntType) && has_unsigned_attribute(id)) {
    const double modulus = std::ldexp(1, static_cast<int>(8 * get_type_size(id.group, type)));
    for (const std::span<double> numbers : {values, std::span<double>(fill_values), std::span<double>(range)}) {
      for (double& number : numbers) number += number < 0 ? modulus : 0;
    }
  }
  if (const auto fill = std::ranges::find_first_of(values, fill_values); fill != values.end())
    throw_error("it has the fill value {}, which stands for missing data", *fill);
  for (double& value : values) {
    if (value < range[0] || value > range[1])
      throw_error("it has the value {}, and its valid range is {} to {}", value, range[0], range[1]);
    if (factor) value *= *factor;
    if (offset) value += *offset;
  }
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

void NetcdfDataset::check_storage(const std::string& path) const {
  const std::lock_guard lock(netcdf_mutex);
  int format = 0;
  call_checked("nc_inq_format_extended", get_id(), &format, static_cast<int*>(nullptr));
  if (format != kHdf5Format) return;
  // `path` may be spelled in other ways than the file's names.
  const VariableId id = find_variable_id(get_id(), path).value();
  std::size_t length = 0;
  call_checked("nc_inq_grpname_full", id.group, &length, static_cast<char*>(nullptr));
  std::string group(length, '\0');
  call_checked("nc_inq_grpname_full", id.group, &length, group.data());
  check_hdf5_storage(path_, std::filesystem::path(group) / query_name("nc_inq_varname", id.group, id.variable));
}

void NetcdfDataset::read_values(const std::string& path, const std::vector<std::size_t>& start,
                                const std::vector<std::size_t>& shape, std::span<double> values) const try {
  const std::lock_guard lock(netcdf_mutex);
  const VariableId id = find_variable_id(get_id(), path).value();
  if (!has_number_type(id)) throw Error("its values are no integers, floats or doubles");
  call_checked("nc_get_vara_double", id.group, id.variable, start.data(), shape.data(), values.data());
  decode_values(id, values);
} catch (const Error& error) {
  throw_error("cannot read the variable '{}': {}", path, error.what());
}

bool NetcdfDataset::has_descending_coordinate(const std::string& path, const NetcdfDimension& dimension) const {
  const std::lock_guard lock(netcdf_mutex);
  std::string group = path.substr(0, path.rfind('/') + 1);
  std::optional<VariableId> id = find_variable_id(get_id(), group + dimension.name);
  while (!id && group.size() > 1) {
    group.resize(group.rfind('/', group.size() - 2) + 1);
    id = find_variable_id(get_id(), group + dimension.name);
  }
  if (!id || !has_number_type(*id) || list_dimensions(*id) != std::vector{dimension}) return false;
  std::vector<double> values(dimension.length);
  // Labels and unwritten coordinates have no direction.
  if (call_netcdf("nc_get_var_double", id->group, id->variable, values.data()) != 0) return false;
  const double factor = find_number_attribute(*id, "scale_factor").value_or(1);
  const auto is_not_descending = [&](double first, double second) { return !(factor * first > factor * second); };
  return std::ranges::adjacent_find(values, is_not_descending) == values.end();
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
