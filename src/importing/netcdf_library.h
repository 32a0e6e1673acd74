// The NetCDF library, with the HDF5 library that it links. It is loaded on first use, so that programs which use no
// such file do not depend on it.
#pragma once

namespace nudge {

/// Lets HDF5 work on file systems without locks, unless HDF5_USE_FILE_LOCKING is set. Call it before starting a thread.
void disable_hdf5_file_locks();

/// Throws Error if the library is not installed, or lacks the function.
[[nodiscard]] void* find_netcdf_function(const char* function_name);

/// The types of `arguments` must be those of the function's parameters. The library is not thread-safe.
template <typename Result = int, typename... Arguments>
Result call_netcdf(const char* function_name, Arguments... arguments) {
  return reinterpret_cast<Result (*)(Arguments...)>(find_netcdf_function(function_name))(arguments...);
}

}  // namespace nudge
