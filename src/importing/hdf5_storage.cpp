#include "importing/hdf5_storage.h"

#include <absl/cleanup/cleanup.h>
#include <sys/types.h>

#include <cstdint>
#include <vector>

#include "base/check.h"
#include "importing/netcdf_library.h"

namespace nudge::mesh {
namespace {

// The C interface of HDF5, which is a dependency of the NetCDF library.
using Hdf5Id = std::int64_t;
constexpr Hdf5Id kHdf5Default = 0;
constexpr Hdf5Id kAllHdf5Files = 0x1f;
constexpr unsigned kHdf5FileType = 1;
constexpr int kVirtualLayout = 3;

template <typename Result = int, typename... Arguments>
Result call_hdf5(const char* function_name, Arguments... arguments) {
  const auto result = call_netcdf<Result>(function_name, arguments...);
  if (result < 0) throw_error("the HDF5 function {} has failed", function_name);
  return result;
}

std::string get_hdf5_file_path(Hdf5Id object) {
  std::string path(call_hdf5<ssize_t>("H5Fget_name", object, static_cast<char*>(nullptr), std::size_t{0}), '\0');
  call_hdf5<ssize_t>("H5Fget_name", object, path.data(), path.size() + 1);
  return path;
}

/// Opening the file again would need the access properties that this version of the NetCDF library uses.
Hdf5Id find_open_hdf5_file(const std::string& path) {
  std::vector<Hdf5Id> files(call_hdf5<ssize_t>("H5Fget_obj_count", kAllHdf5Files, kHdf5FileType));
  call_hdf5<ssize_t>("H5Fget_obj_ids", kAllHdf5Files, kHdf5FileType, files.size(), files.data());
  for (const Hdf5Id file : files) {
    if (get_hdf5_file_path(file) == path) return file;
  }
  throw_error("the HDF5 library has not opened {}", path);
}

/// Null if the values are in the file at `file_path`.
const char* describe_external_storage(Hdf5Id dataset, const std::string& file_path) {
  if (get_hdf5_file_path(dataset) != file_path) return "is behind an external link";
  const auto properties = call_hdf5<Hdf5Id>("H5Dget_create_plist", dataset);
  const absl::Cleanup close_properties = [&] { call_netcdf("H5Pclose", properties); };
  if (call_hdf5("H5Pget_layout", properties) == kVirtualLayout) return "is a virtual dataset";
  return call_hdf5("H5Pget_external_count", properties) > 0 ? "has external storage" : nullptr;
}

}  // namespace

void check_hdf5_storage(const std::string& file_path, const std::string& variable_path) {
  // Otherwise each failed call prints to stderr. The setting is per thread.
  call_hdf5("H5Eset_auto2", kHdf5Default, nullptr, nullptr);
  const Hdf5Id file = find_open_hdf5_file(file_path);
  // NetCDF stores a variable under this name if a dimension has its own.
  const std::string renamed_path = std::string(variable_path).insert(variable_path.rfind('/') + 1, "_nc4_non_coord_");
  auto dataset = call_netcdf<Hdf5Id>("H5Dopen2", file, renamed_path.c_str(), kHdf5Default);
  if (dataset < 0) dataset = call_hdf5<Hdf5Id>("H5Dopen2", file, variable_path.c_str(), kHdf5Default);
  const absl::Cleanup close_dataset = [&] { call_netcdf("H5Dclose", dataset); };
  if (const char* const description = describe_external_storage(dataset, file_path)) {
    throw_error("'{}' {}, so the nodes cannot verify that they read the same values. Copy its values into one file",
                variable_path, description);
  }
}

}  // namespace nudge::mesh
