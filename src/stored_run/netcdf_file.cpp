#include "stored_run/netcdf_file.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdlib>

#include "base/check.h"
#include "importing/netcdf_library.h"
#include "platform/fault_hooks.h"

namespace nudge {
namespace {

// The constants of the library's C interface.
constexpr int kNetcdf4Format = 0x1000;
constexpr int kNetcdfNoFill = 0x100;
constexpr int kNetcdfDouble = 6;
constexpr int kNetcdfChunked = 0;

/// The library reports these as "HDF error" or "Permission denied", and leaves them in errno.
constexpr std::array kHiddenWriteErrors{ENOSPC, EDQUOT, EFBIG, EIO, EROFS, ESTALE, ENOLCK, EMFILE, ENFILE};

/// HDF5 keeps the identifier of a file that it has failed to close, and its exit handler crashes on that.
void skip_hdf5_exit_handler() {
  const auto end_process = [](int status, void* /*argument*/) {
    flush_stream_buffers();
    exit_immediately(status);
  };
  on_exit(end_process, nullptr);
}

}  // namespace

void check_netcdf_library() { std::ignore = find_netcdf_function("nc_create"); }

template <typename... Arguments>
void NetcdfFile::call_library(const char* function_name, Arguments... arguments) {
  errno = 0;
  const int status = call_netcdf(function_name, arguments...);
  const int error = errno;
  if (status == 0) return;
  id_ = -1;  // nc_abort would write again.
  skip_hdf5_exit_handler();
  throw_error("cannot write {}: {}", path_.string(),
              std::ranges::count(kHiddenWriteErrors, error) > 0 ? std::generic_category().message(error)
                                                                : call_netcdf<const char*>("nc_strerror", status));
}

NetcdfFile::NetcdfFile(const std::filesystem::path& path) : path_(path), output_(path) {
  call_library("nc_create", output_.get_descriptor_path().c_str(), kNetcdf4Format, &id_);
  int former_mode = 0;
  call_library("nc_set_fill", id_, kNetcdfNoFill, &former_mode);
}

NetcdfFile::~NetcdfFile() {
  if (id_ >= 0 && call_netcdf("nc_abort", id_) != 0) skip_hdf5_exit_handler();
}

int NetcdfFile::add_dimension(const std::string& name, std::size_t length) {
  int dimension = 0;
  call_library("nc_def_dim", id_, name.c_str(), length, &dimension);
  return dimension;
}

int NetcdfFile::add_variable(const std::string& name, const std::vector<int>& dimensions,
                             const std::vector<std::size_t>& chunk_shape) {
  int variable = 0;
  call_library("nc_def_var", id_, name.c_str(), kNetcdfDouble, static_cast<int>(dimensions.size()), dimensions.data(),
               &variable);
  if (!chunk_shape.empty()) {
    call_library("nc_def_var_chunking", id_, variable, kNetcdfChunked, chunk_shape.data());
  }
  return variable;
}

void NetcdfFile::add_attribute(int variable, const std::string& name, const std::string& text) {
  call_library("nc_put_att_text", id_, variable, name.c_str(), text.size(), text.data());
}

void NetcdfFile::write_values(int variable, const std::vector<std::size_t>& start,
                              const std::vector<std::size_t>& shape, std::span<const double> values) {
  call_library("nc_put_vara_double", id_, variable, start.data(), shape.data(), values.data());
}

void NetcdfFile::commit() {
  call_library("nc_close", std::exchange(id_, -1));
  output_.commit();
}

}  // namespace nudge
