#include "nudge/parameters.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include "nudge/types.h"

namespace nudge {

struct Parameters::Document {
  void add_values(const toml::table& parent, const std::string& prefix) {
    for (const auto& [name, node] : parent) {
      const std::string key = prefix + std::string(name.str());
      if (node.is_table()) {
        add_values(*node.as_table(), key + ".");
      } else if (!values.emplace(key, &node).second) {
        throw Error(fmt::format("{}: {} is given twice", describe_location(node), key));
      }
    }
  }

  [[nodiscard]] std::string describe_location(const toml::node& node) const {
    return fmt::format("{}, line {}", path, node.source().begin.line);
  }

  std::string path;
  toml::table table;
  std::map<std::string, const toml::node*> values;  ///< By dotted key.
};

Parameters::Parameters(const std::filesystem::path& path) {
  auto document = std::make_shared<Document>();
  document->path = path.string();
  if (!path.empty()) {
    if (!std::filesystem::is_regular_file(path)) throw Error(fmt::format("{} is not an input file", path.string()));
    try {
      document->table = toml::parse_file(document->path);
    } catch (const toml::parse_error& error) {
      throw Error(fmt::format("{}, line {}: {}", document->path, error.source().begin.line, error.description()));
    }
  }
  document->add_values(document->table, "");
  document_ = std::move(document);
}

template <typename Value, typename Predicate>
Value Parameters::get_value(const std::string& key, Value default_value, const Predicate& is_allowed,
                            const std::string& allowed) {
  Value value = std::move(default_value);
  if (const auto entry = document_->values.find(key); entry != document_->values.end()) {
    const toml::node& node = *entry->second;
    std::optional<Value> given = std::is_same_v<Value, double> ? node.value<Value>() : node.value_exact<Value>();
    if (!given || !is_allowed(*given)) {
      throw Error(fmt::format("{}: {} must be {}", document_->describe_location(node), key, allowed));
    }
    value = std::move(*given);
  }
  used_values_[key] = fmt::to_string(value);
  return value;
}

double Parameters::get_number(const std::string& key, double default_value, double min_value, double max_value) {
  const auto is_in_range = [=](double value) { return value >= min_value && value <= max_value; };
  return get_value(key, default_value, is_in_range, fmt::format("a number from {:g} to {:g}", min_value, max_value));
}

int Parameters::get_integer(const std::string& key, int default_value, int min_value, int max_value) {
  const auto is_in_range = [=](std::int64_t value) { return value >= min_value && value <= max_value; };
  return static_cast<int>(get_value<std::int64_t>(key, default_value, is_in_range,
                                                  fmt::format("an integer from {} to {}", min_value, max_value)));
}

bool Parameters::get_boolean(const std::string& key, bool default_value) {
  return get_value(
      key, default_value, [](bool) { return true; }, "true or false");
}

std::string Parameters::get_string(const std::string& key, const std::string& default_value) {
  return get_value(
      key, default_value, [](const std::string&) { return true; }, "a string");
}

void Parameters::refuse_unknown_keys() const {
  for (const auto& [key, node] : document_->values) {
    if (used_values_.contains(key)) continue;
    std::string known_keys;
    for (const auto& entry : used_values_) known_keys += (known_keys.empty() ? "" : ", ") + entry.first;
    throw Error(
        fmt::format("{}: unknown key {}; the keys are {}", document_->describe_location(*node), key, known_keys));
  }
}

}  // namespace nudge
