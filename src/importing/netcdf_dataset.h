// Reads the variables of a NetCDF or HDF5 file.
#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace nudge::mesh {

struct NetcdfDimension {
  std::string name;
  std::size_t length = 0;

  friend bool operator==(const NetcdfDimension&, const NetcdfDimension&) = default;
};

struct NetcdfVariable {
  std::string path;                         ///< With its groups, as in "plasma/density".
  std::vector<NetcdfDimension> dimensions;  ///< The last one varies fastest.
};

/// All methods are thread-safe, and throw Error.
class NetcdfDataset {
 public:
  explicit NetcdfDataset(const std::filesystem::path& path);
  NetcdfDataset(const NetcdfDataset&) = delete;
  NetcdfDataset& operator=(const NetcdfDataset&) = delete;
  ~NetcdfDataset();

  [[nodiscard]] std::optional<NetcdfVariable> find_variable(const std::string& path) const;
  /// The paths of all variables.
  [[nodiscard]] std::vector<std::string> list_variables() const;
  /// Throws Error if the values of the variable `path`, which must exist, may be in another file.
  void check_storage(const std::string& path) const;
  /// Fills `values` with a dense array of `shape`, after applying the attributes _Unsigned, scale_factor and
  /// add_offset. Throws Error for missing data: a fill value, a missing_value, or one outside the valid range.
  void read_values(const std::string& path, const std::vector<std::size_t>& start,
                   const std::vector<std::size_t>& shape, std::span<double> values) const;
  /// True if the variable that is named as `dimension`, in the group of `path` or above, decreases strictly.
  [[nodiscard]] bool has_descending_coordinate(const std::string& path, const NetcdfDimension& dimension) const;
  /// A lower bound of the size of a file in a classic format, and otherwise zero. The library reads the missing part
  /// of such a file as zeros, while it refuses a truncated HDF5 file.
  [[nodiscard]] std::uint64_t compute_min_size_bytes() const;

 private:
  /// The library's id of the file. Needs the library's lock.
  [[nodiscard]] int get_id() const;

  std::filesystem::path path_;
  mutable int id_ = -1;
  mutable int process_id_ = 0;  ///< That has opened `id_`. A forked process would share its file offset.
};

}  // namespace nudge::mesh
