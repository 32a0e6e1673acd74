#include "stored_run/netcdf_file.h"

#include "base/check.h"
#include "importing/netcdf_library.h"

namespace nudge {
namespace {

// The constants of the library's C interface.
constexpr int kNetcdf4Format = 0x1000;
constexpr int kNetcdfNoFill = 0x100;
constexpr int kNetcdfDouble = 6;
constexpr int kNetcdfChunked = 0;

}  // namespace

void check_netcdf_library() { std::ignore = find_netcdf_function("nc_create"); }

NetcdfFile::NetcdfFile(const std::filesystem::path& path) : path_(path), output_(path) {
  // The library takes some relative paths for URLs.
  const std::filesystem::path partial_path = std::filesystem::canonical(output_.get_partial_path());
  check_status(call_netcdf("nc_create", partial_path.c_str(), kNetcdf4Format, &id_));
  int former_mode = 0;
  check_status(call_netcdf("nc_set_fill", id_, kNetcdfNoFill, &former_mode));
}

NetcdfFile::~NetcdfFile() {
  if (id_ >= 0) call_netcdf("nc_abort", id_);
}

int NetcdfFile::add_dimension(const std::string& name, std::size_t length) {
  int dimension = 0;
  check_status(call_netcdf("nc_def_dim", id_, name.c_str(), length, &dimension));
  return dimension;
}

int NetcdfFile::add_variable(const std::string& name, const std::vector<int>& dimensions,
                             const std::vector<std::size_t>& chunk_shape) {
  int variable = 0;
  check_status(call_netcdf("nc_def_var", id_, name.c_str(), kNetcdfDouble, static_cast<int>(dimensions.size()),
                           dimensions.data(), &variable));
  if (!chunk_shape.empty()) {
    check_status(call_netcdf("nc_def_var_chunking", id_, variable, kNetcdfChunked, chunk_shape.data()));
  }
  return variable;
}

void NetcdfFile::add_attribute(int variable, const std::string& name, const std::string& text) {
  check_status(call_netcdf("nc_put_att_text", id_, variable, name.c_str(), text.size(), text.data()));
}

void NetcdfFile::write_values(int variable, const std::vector<std::size_t>& start,
                              const std::vector<std::size_t>& shape, std::span<const double> values) {
  check_status(call_netcdf("nc_put_vara_double", id_, variable, start.data(), shape.data(), values.data()));
}

void NetcdfFile::commit() {
  check_status(call_netcdf("nc_close", std::exchange(id_, -1)));
  output_.commit();
}

void NetcdfFile::check_status(int status) const {
  if (status != 0) throw_error("cannot write {}: {}", path_.string(), call_netcdf<const char*>("nc_strerror", status));
}

}  // namespace nudge
