// Paths and arguments in JSON files. They need not be UTF-8, as a JSON string must.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace nudge {

/// A string, or the array of the bytes of `text` if it is not UTF-8.
[[nodiscard]] inline nlohmann::json encode_native_text(const std::string& text) {
  using nlohmann::json;
  const json value = text;
  const bool is_utf8 = json::parse(value.dump(-1, ' ', false, json::error_handler_t::replace)) == value;
  return is_utf8 ? value : json(std::vector<std::uint8_t>(text.begin(), text.end()));
}

/// Throws nlohmann::json::exception if `value` has another type.
[[nodiscard]] inline std::string decode_native_text(const nlohmann::json& value) {
  if (value.is_string()) return value.get<std::string>();
  const auto bytes = value.get<std::vector<std::uint8_t>>();
  return {bytes.begin(), bytes.end()};
}

}  // namespace nudge
