// Applies the attributes that change the meaning of a variable's stored values, by the NetCDF and CF conventions.
#pragma once

#include <array>

#include "importing/variable_file.h"

namespace nudge::mesh {

/// What the NetCDF library stores in the unwritten elements of a variable without a _FillValue.
[[nodiscard]] double get_default_fill_value(const StoredNumberType& type);

class ValueDecoder {
 public:
  /// Throws Error if the values are no numbers, or if an attribute cannot be applied.
  explicit ValueDecoder(const StoredVariable& variable);

  /// Nothing if `stored_value` stands for missing data.
  [[nodiscard]] std::optional<double> decode_value(double stored_value) const;
  /// Throws Error for missing data.
  void decode_values(std::span<double> values) const;

 private:
  void read_fill_values(const StoredVariable& variable);
  void read_valid_range(const StoredVariable& variable);
  /// Applies _Unsigned.
  [[nodiscard]] double convert_sign(double stored_value) const;
  /// Returns the number of an attribute as the variable would store it.
  [[nodiscard]] double convert_attribute(double number) const;
  [[nodiscard]] double unpack_value(double value) const;
  [[nodiscard]] bool is_in_valid_range(double value) const;

  StoredNumberType type_;
  double modulus_ = 0;  ///< Nonzero if _Unsigned contradicts `type_`.
  std::optional<double> scale_factor_;
  std::optional<double> add_offset_;
  std::vector<double> fill_values_;
  std::array<double, 2> valid_range_{};
  bool may_range_be_unpacked_ = false;
};

}  // namespace nudge::mesh
