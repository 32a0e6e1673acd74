// The variables of a NetCDF or HDF5 file, as they are stored.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "importing/source_file.h"

namespace nudge::mesh {

struct StoredNumberType {
  enum class Kind : std::uint8_t { kSigned, kUnsigned, kFloat };

  Kind kind = Kind::kFloat;
  std::size_t size_bytes = 0;

  friend bool operator==(const StoredNumberType&, const StoredNumberType&) = default;
};

/// Has neither numbers nor texts if it is of another type, or has over kMaxAttributeLength elements. An empty one
/// has an empty text.
struct StoredAttribute {
  StoredNumberType type;  ///< Of `numbers`.
  std::vector<double> numbers;
  std::vector<std::string> texts;
};

inline constexpr std::size_t kMaxAttributeLength = 1024;

struct StoredDimension {
  std::size_t length = 0;
  /// NetCDF gives one name. HDF5 gives any number, by labels and dimension scales.
  std::vector<std::string> names;
  /// Of the variable with its coordinates, which need not exist. Empty if the dimension has no name.
  std::string coordinate_path;
  bool has_only_labels = false;  ///< The NetCDF library knows it by a generated name.
};

struct StoredVariable {
  std::string path;                         ///< With its groups, as in "plasma/density".
  std::vector<StoredDimension> dimensions;  ///< The last one varies fastest.
  std::optional<StoredNumberType> type;     ///< Nothing unless the values are numbers.
  std::map<std::string, StoredAttribute> attributes;
  std::optional<double> unwritten_value;  ///< What an element has that was never written.
  std::string storage_error;              ///< Why the values cannot be read, as a predicate. Empty if they can.
};

/// All methods are thread-safe, and throw Error.
class VariableFile {
 public:
  virtual ~VariableFile() = default;

  [[nodiscard]] virtual std::optional<StoredVariable> find_variable(const std::string& path) const = 0;
  /// Fills `values` with a dense array of `shape`. `variable` must have a type and no storage_error.
  virtual void read_stored_values(const StoredVariable& variable, std::span<const std::size_t> start,
                                  std::span<const std::size_t> shape, std::span<double> values) const = 0;
  /// Frees what the calls have opened and cached. A later call opens it again.
  virtual void release_resources() const {}

  // These two may read the metadata of the whole file.
  [[nodiscard]] virtual std::vector<std::string> list_variable_paths() const = 0;
  /// One name for each dimension. For one without names, it is the one that ncdump shows, such as phony_dim_0.
  [[nodiscard]] virtual std::vector<std::string> list_dimension_names(const StoredVariable& variable) const = 0;
};

/// These return null if `file` has the signature of another format, and throw Error if it is truncated. `file` must
/// outlive the result.
[[nodiscard]] std::unique_ptr<VariableFile> open_classic_netcdf_file(const SourceFile& file);
[[nodiscard]] std::unique_ptr<VariableFile> open_hdf5_file(const SourceFile& file);

}  // namespace nudge::mesh
