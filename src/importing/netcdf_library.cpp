#include "importing/netcdf_library.h"

#include <dlfcn.h>

#include <cstdlib>

#include "base/check.h"

namespace nudge {

// nc_create has no parameter for it.
void disable_hdf5_file_locks() { setenv("HDF5_USE_FILE_LOCKING", "FALSE", 0); }

void* find_netcdf_function(const char* function_name) {
  constexpr const char* kLibraryName = "libnetcdf.so";
  static void* const library = [] {
    void* const handle = dlopen(kLibraryName, RTLD_NOW | RTLD_LOCAL);
    if (handle != nullptr) return handle;
    throw_error(
        "a NetCDF-4 or HDF5 file needs the NetCDF library: {}. Install libnetcdf-dev, or add its directory to "
        "LD_LIBRARY_PATH",
        dlerror());
  }();
  void* const function = dlsym(library, function_name);
  if (function == nullptr) throw_error("{} has no function {}", kLibraryName, function_name);
  return function;
}

}  // namespace nudge
