// Writes a NetCDF-4 file.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "invocation/output.h"

namespace nudge {

/// Throws Error if the NetCDF library is not installed.
void check_netcdf_library();

/// The file appears only on commit. Variables hold doubles. All methods throw Error, after which only the
/// destructor may be called.
class NetcdfFile {
 public:
  /// In place of a variable, for an attribute of the file.
  static constexpr int kGlobal = -1;

  explicit NetcdfFile(const std::filesystem::path& path);
  NetcdfFile(const NetcdfFile&) = delete;
  NetcdfFile& operator=(const NetcdfFile&) = delete;
  ~NetcdfFile();

  [[nodiscard]] int add_dimension(const std::string& name, std::size_t length);
  /// The last of `dimensions` varies fastest. An empty `chunk_shape` stores the values contiguously.
  [[nodiscard]] int add_variable(const std::string& name, const std::vector<int>& dimensions,
                                 const std::vector<std::size_t>& chunk_shape = {});
  void add_attribute(int variable, const std::string& name, const std::string& text);
  /// `values` is a dense array of `shape`. Every value of every variable must be written.
  void write_values(int variable, const std::vector<std::size_t>& start, const std::vector<std::size_t>& shape,
                    std::span<const double> values);
  void commit();

 private:
  template <typename... Arguments>
  void call_library(const char* function_name, Arguments... arguments);

  std::filesystem::path path_;
  OutputFile output_;
  int id_ = -1;
};

}  // namespace nudge
