#include "importing/value_decoder.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/check.h"

namespace nudge::mesh {
namespace {

using NumberKind = StoredNumberType::Kind;

constexpr StoredNumberType kSinglePrecision{NumberKind::kFloat, sizeof(float)};

/// Other conventions write FillValue, MissingValue or ScaleFactor.
std::string normalize_attribute_name(const std::string& name) {
  std::string word = absl::AsciiStrToLower(name);
  std::erase_if(word, [](char character) { return absl::ascii_isalnum(character) == 0; });
  return word;
}

/// Some tools write the numbers as text. Words such as "none" are omitted.
std::vector<double> list_attribute_numbers(const std::string& name, const StoredAttribute& attribute) {
  if (attribute.numbers.empty() && attribute.texts.empty()) throw_error("its attribute {} has no numbers", name);
  std::vector<double> numbers = attribute.numbers;
  for (const std::string& text : attribute.texts) {
    for (const absl::string_view word : absl::StrSplit(text, absl::ByAnyChar(" ,;[]()"), absl::SkipEmpty())) {
      if (double number = 0; absl::SimpleAtod(word, &number)) numbers.push_back(number);
    }
  }
  return numbers;
}

std::optional<double> find_packing_attribute(const StoredVariable& variable, const std::string& name) {
  const auto entry = variable.attributes.find(name);
  if (entry == variable.attributes.end()) return std::nullopt;
  const std::vector<double>& numbers = entry->second.numbers;
  if (numbers.size() != 1 || !std::isfinite(numbers.front())) throw_error("its attribute {} is not one number", name);
  return numbers.front();
}

/// The formula depends on the convention: some subtract the offset before they multiply, and some divide.
void refuse_foreign_packing(const StoredVariable& variable) {
  const std::map<std::string, double> identities{{"scalefactor", 1}, {"scalingfactor", 1}, {"addoffset", 0}};
  for (const auto& [name, attribute] : variable.attributes) {
    const auto identity = identities.find(normalize_attribute_name(name));
    if (identity == identities.end() || name == "scale_factor" || name == "add_offset") continue;
    if (list_attribute_numbers(name, attribute) == std::vector{identity->second}) continue;
    throw_error("its attribute {} is of an unknown convention. Only scale_factor and add_offset are applied", name);
  }
}

/// Nothing without the attribute _Unsigned.
std::optional<bool> find_unsigned_flag(const StoredVariable& variable) {
  const auto entry = variable.attributes.find("_Unsigned");
  if (entry == variable.attributes.end()) return std::nullopt;
  const auto& [type, numbers, texts] = entry->second;
  if (numbers.size() == 1) return numbers.front() != 0;
  if (bool flag = false; texts.size() == 1 && absl::SimpleAtob(absl::StripAsciiWhitespace(texts.front()), &flag))
    return flag;
  throw Error("its attribute _Unsigned is neither true nor false");
}

}  // namespace

double get_default_fill_value(const StoredNumberType& type) {
  if (type.kind == NumberKind::kFloat) return 0x1.ep122;
  const double modulus = std::ldexp(1, static_cast<int>(8 * type.size_bytes));
  return type.kind == NumberKind::kSigned ? 1 - modulus / 2 : modulus - 1;
}

ValueDecoder::ValueDecoder(const StoredVariable& variable)
    : scale_factor_(find_packing_attribute(variable, "scale_factor")),
      add_offset_(find_packing_attribute(variable, "add_offset")) {
  if (!variable.type) throw Error("its values are no integers or floating-point numbers");
  type_ = *variable.type;
  refuse_foreign_packing(variable);
  const bool is_unsigned = type_.kind == NumberKind::kUnsigned;
  if (type_.kind != NumberKind::kFloat && find_unsigned_flag(variable).value_or(is_unsigned) != is_unsigned)
    modulus_ = std::ldexp(1, static_cast<int>(8 * type_.size_bytes));
  read_fill_values(variable);
  read_valid_range(variable);
}

void ValueDecoder::read_fill_values(const StoredVariable& variable) {
  for (const auto& [name, attribute] : variable.attributes) {
    const std::string word = normalize_attribute_name(name);
    if (word != "fillvalue" && word != "missingvalue") continue;
    for (const double number : list_attribute_numbers(name, attribute)) {
      // A copy of a Zarr array has its default, which is ordinary data like that of HDF5.
      if (name == "fill_value" && number == 0) continue;
      fill_values_.push_back(convert_attribute(number));
      // Doubles that are marked with 1e20 differ from the float 1e20 of the attribute.
      double decimal = 0;
      if (attribute.type == kSinglePrecision && absl::SimpleAtod(fmt::to_string(static_cast<float>(number)), &decimal))
        fill_values_.push_back(convert_attribute(decimal));
    }
  }
  // Bytes and values with another sign use their whole range. Zero, which HDF5 fills in by default, is ordinary data.
  const double default_value = get_default_fill_value(type_);
  const bool has_default = !variable.attributes.contains("_FillValue") && type_.size_bytes > 1 && modulus_ == 0;
  if (has_default && type_.kind == NumberKind::kFloat) fill_values_.push_back(default_value);
  if (const double value = variable.unwritten_value.value_or(0); value != 0 && (has_default || value != default_value))
    fill_values_.push_back(convert_sign(value));
}

void ValueDecoder::read_valid_range(const StoredVariable& variable) {
  valid_range_ = {-std::numeric_limits<double>::infinity(), std::numeric_limits<double>::infinity()};
  const std::map<std::string, std::vector<int>> bound_indices{
      {"validmin", {0}}, {"validmax", {1}}, {"validrange", {0, 1}}};
  for (const auto& [name, attribute] : variable.attributes) {
    const auto entry = bound_indices.find(normalize_attribute_name(name));
    if (entry == bound_indices.end()) continue;
    const std::vector<double> numbers = list_attribute_numbers(name, attribute);
    if (numbers.size() != entry->second.size())
      throw_error("its attribute {} has {} numbers, expected {}", name, numbers.size(), entry->second.size());
    // CF gives the range in stored units, with the variable's type. Other writers give floats in unpacked units.
    may_range_be_unpacked_ |=
        (scale_factor_ || add_offset_) && attribute.type.kind == NumberKind::kFloat && attribute.type != type_;
    for (std::size_t index = 0; index < numbers.size(); ++index) {
      if (!std::isfinite(numbers[index])) continue;
      const bool is_converted = attribute.type == type_ || type_.kind == NumberKind::kFloat;
      valid_range_[entry->second[index]] = is_converted ? convert_attribute(numbers[index]) : numbers[index];
    }
  }
}

double ValueDecoder::convert_sign(double stored_value) const {
  if (modulus_ == 0) return stored_value;
  if (type_.kind == NumberKind::kSigned) return stored_value < 0 ? stored_value + modulus_ : stored_value;
  return stored_value >= modulus_ / 2 ? stored_value - modulus_ : stored_value;
}

double ValueDecoder::convert_attribute(double number) const {
  return type_ == kSinglePrecision ? static_cast<float>(number) : convert_sign(number);
}

double ValueDecoder::unpack_value(double value) const {
  if (scale_factor_) value *= *scale_factor_;
  return add_offset_ ? value + *add_offset_ : value;
}

bool ValueDecoder::is_in_valid_range(double value) const {
  const auto is_inside = [&](double number, double tolerance) {
    return !std::isless(number + tolerance, valid_range_[0]) && !std::isgreater(number - tolerance, valid_range_[1]);
  };
  // Packing has rounded the value by up to half of the factor.
  return is_inside(value, 0) ||
         (may_range_be_unpacked_ && is_inside(unpack_value(value), std::abs(scale_factor_.value_or(1))));
}

std::optional<double> ValueDecoder::decode_value(double stored_value) const {
  const double value = convert_sign(stored_value);
  if (std::ranges::count(fill_values_, value) > 0 || !is_in_valid_range(value)) return std::nullopt;
  return unpack_value(value);
}

void ValueDecoder::decode_values(std::span<double> values) const {
  for (double& value : values) {
    if (const std::optional<double> decoded = decode_value(value)) {
      value = *decoded;
    } else if (std::ranges::count(fill_values_, convert_sign(value)) > 0) {
      throw_error("it has the fill value {}, which stands for missing data", convert_sign(value));
    } else {
      throw_error("it has the value {}, and its valid range is {} to {}", convert_sign(value), valid_range_[0],
                  valid_range_[1]);
    }
  }
}

}  // namespace nudge::mesh
