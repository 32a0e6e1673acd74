// The names in an exported NetCDF file, which are also those that an import looks for.
#pragma once

#include <array>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "mesh/transfer.h"

namespace nudge::mesh {

inline constexpr std::array kNetcdfAxisNames{"x", "y", "z"};

/// Returns `name` as a valid name of a variable.
[[nodiscard]] std::string convert_to_netcdf_name(const std::string& name);

struct NetcdfFieldNames {
  std::string variable;
  std::string component_dimension;  ///< Empty if the field has one component.
};

class NetcdfNames {
 public:
  /// Reserves "step", "time", the axes, and names for the persistent ones of `fields`.
  NetcdfNames(int dimension_count, std::span<const FieldSpec> fields);

  [[nodiscard]] const NetcdfFieldNames& get_field_names(std::size_t index) const { return field_names_[index]; }
  /// Returns a valid name that no other variable or dimension has.
  [[nodiscard]] std::string reserve_name(const std::string& name);

 private:
  std::set<std::string> names_{"step", "time"};
  std::vector<NetcdfFieldNames> field_names_;
};

}  // namespace nudge::mesh
