// The replicated variables as typed records. Each declaration has its key and its codec, and nothing else uses the
// text.
#pragma once

#include <fmt/format.h>

#include <charconv>
#include <map>
#include <optional>
#include <string>
#include <type_traits>

#include "base/check.h"
#include "base/codec.h"
#include "base/ids.h"

namespace nudge {

/// Encoded, as the log, the archive's manifests and the clients' replies have them.
using Variables = std::map<std::string, std::string>;

/// The log's command. An empty `value` erases.
struct SetVariable {
  Epoch epoch;  ///< Zero for any.
  std::string key;
  std::string value;
  NUDGE_FIELDS(epoch, key, value)
};

/// The value of a variable that is only set or absent.
struct VariableFlag {};

/// For a flag, a string, a duration in nanoseconds, an integer or an Identifier.
template <typename Value>
[[nodiscard]] std::string format_scalar_variable(const Value& value) {
  if constexpr (std::is_same_v<Value, VariableFlag>) {
    return "true";
  } else if constexpr (std::is_same_v<Value, Duration>) {
    return fmt::to_string(value.count());
  } else {
    return fmt::format("{}", value);
  }
}

/// A malformed number is zero.
template <typename Value>
[[nodiscard]] Value parse_scalar_variable(const std::string& text) {
  if constexpr (std::is_same_v<Value, VariableFlag>) {
    return {};
  } else if constexpr (std::is_same_v<Value, std::string>) {
    return text;
  } else {
    std::uint64_t number = 0;
    std::from_chars(text.data(), text.data() + text.size(), number);
    return Value{number};
  }
}

/// The text is stored, so `parse` must read that of all earlier versions. It may throw.
template <typename Value>
struct VariableCodec {
  std::string (*format)(const Value&) = format_scalar_variable<Value>;
  Value (*parse)(const std::string&) = parse_scalar_variable<Value>;
};

template <typename Value, typename Key = const char*>
struct Variable {
  [[nodiscard]] bool is_set(const Variables& variables) const { return variables.contains(key); }
  /// Throws Error if the variable is malformed.
  [[nodiscard]] std::optional<Value> find_value(const Variables& variables) const {
    const auto entry = variables.find(key);
    if (entry == variables.end()) return std::nullopt;
    try {
      return codec.parse(entry->second);
    } catch (const std::exception& error) {
      throw_error("the control variable {} is malformed: {}", key, error.what());
    }
  }
  /// The same, with the default value for an absent variable.
  [[nodiscard]] Value get_value(const Variables& variables) const { return find_value(variables).value_or(Value{}); }
  void set_value(Variables& variables, const Value& value = {}) const { variables[key] = codec.format(value); }

  /// With a nonzero `epoch` a command is void once that epoch has ended.
  [[nodiscard]] SetVariable create_command(const Value& value, Epoch epoch = {}) const {
    return {epoch, key, codec.format(value)};
  }
  [[nodiscard]] SetVariable create_erase_command(Epoch epoch = {}) const { return {epoch, key, {}}; }

  Key key;
  VariableCodec<Value> codec{};
};

/// One variable for each name, whose key is `prefix` and the name.
template <typename Value>
struct VariableFamily {
  [[nodiscard]] Variable<Value, std::string> operator[](const std::string& name) const {
    return {prefix + name, codec};
  }
  [[nodiscard]] bool contains_key(const std::string& key) const { return key.starts_with(prefix); }
  /// By name. Throws Error if one is malformed.
  [[nodiscard]] std::map<std::string, Value> list_values(const Variables& variables) const {
    std::map<std::string, Value> values;
    for (auto entry = variables.lower_bound(prefix); entry != variables.end() && contains_key(entry->first); ++entry) {
      const std::string name = entry->first.substr(std::string_view(prefix).size());
      values.emplace(name, (*this)[name].get_value(variables));
    }
    return values;
  }

  const char* prefix;
  VariableCodec<Value> codec{};
};

}  // namespace nudge
