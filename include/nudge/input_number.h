// How every input file is read: `Parameters` and the stencil application's workload files.
#pragma once

#include <cmath>
#include <cstdint>
#include <optional>
#include <type_traits>

namespace nudge::detail {

/// Returns the value of the toml++ `node` if it is a number from `min_value` to `max_value`. The notation does not
/// matter: 1000, 1000.0 and 1e3 are equal. An integer is rounded to the nearest double, as a decimal fraction is.
template <typename Number, typename Node>
requires std::is_same_v<Number, double> || std::is_same_v<Number, std::int64_t>
[[nodiscard]] std::optional<Number> read_input_number(const Node& node, Number min_value, Number max_value) {
  std::optional<Number> value;
  if (const auto* integer = node.as_integer()) {
    value = static_cast<Number>(integer->get());
  } else if (const auto* real = node.as_floating_point()) {
    const bool is_integer = std::trunc(real->get()) == real->get() && std::abs(real->get()) < 0x1p63;
    if (is_integer || std::is_same_v<Number, double>) value = static_cast<Number>(real->get());
  }
  // NaN is outside every range.
  return value && *value >= min_value && *value <= max_value ? value : std::nullopt;
}

}  // namespace nudge::detail
