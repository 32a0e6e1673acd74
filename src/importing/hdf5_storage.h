// Where an HDF5 file keeps the values of a dataset, which the NetCDF library does not tell.
#pragma once

#include <string>

namespace nudge::mesh {

/// Throws Error if the values of `variable_path` may be in another file than `file_path`, whose fingerprint would not
/// cover them. The NetCDF library must have opened that HDF5 file by this path. Needs the library's lock.
void check_hdf5_storage(const std::string& file_path, const std::string& variable_path);

}  // namespace nudge::mesh
