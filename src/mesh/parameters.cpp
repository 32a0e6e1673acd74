#include "nudge/parameters.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <sstream>

#include "nudge/file_hash.h"
#include "nudge/input_number.h"
#include "nudge/input_overrides.h"
#include "nudge/types.h"

namespace nudge {

struct Parameters::Document {
  void add_values(const toml::table& parent, const std::string& prefix) {
    for (const auto& [name, node] : parent) {
      const std::string key = prefix + std::string(name.str());
      if (node.is_table()) {
        tables.emplace(key, &node);
        add_values(*node.as_table(), key + ".");
      } else if (!values.emplace(key, &node).second) {
        throw Error(fmt::format("{}: {} is given twice", describe_location(node), key));
      }
    }
  }

  [[nodiscard]] std::string describe_location(const toml::node& node) const {
    return fmt::format("{}, line {}", path, node.source().begin.line);
  }

  [[nodiscard]] static std::string describe_value(const toml::node& node) {
    if (node.is_floating_point()) return fmt::to_string(node.ref<double>());
    if (node.is_table()) return "a table";
    std::ostringstream text;
    text << "the " << node.type() << ' ' << toml::toml_formatter(node, toml::format_flags::none);
    return text.str();
  }

  std::string path;
  toml::table table;
  std::map<std::string, const toml::node*> values;  ///< By dotted key.
  std::map<std::string, const toml::node*> tables;  ///< By dotted key.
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

template <typename Value, typename Reader>
Value Parameters::get_value(const std::string& key, Value default_value, const Reader& read_value,
                            const std::string& allowed) {
  Value value = std::move(default_value);
  const auto read_node = [&](const toml::node& node, const std::string& location) {
    std::optional<Value> given = read_value(node);
    if (!given) {
      throw Error(fmt::format("{}: {} must be {}, but is {}", location, key, allowed, Document::describe_value(node)));
    }
    value = std::move(*given);
  };
  if (const std::string* text = find_input_override(document_->path, key)) {
    toml::table parsed = detail::is_toml_value(*text) ? toml::parse("value = " + *text) : toml::table();
    // For a string key, 007 and 1e3 are text.
    const bool is_text = parsed.empty() || (std::is_same_v<Value, std::string> && !parsed.at("value").is_string());
    if (is_text) parsed.insert_or_assign("value", *text);
    read_node(parsed.at("value"), fmt::format("--set {}={}", key, *text));
  } else {
    // No reader accepts a table.
    for (const auto* nodes : {&document_->tables, &document_->values}) {
      const auto entry = nodes->find(key);
      if (entry != nodes->end()) read_node(*entry->second, document_->describe_location(*entry->second));
    }
  }
  used_values_[key] = fmt::to_string(value);
  return value;
}

double Parameters::get_number(const std::string& key, double default_value, double min_value, double max_value) {
  const auto read_value = [=](const toml::node& node) { return detail::read_input_number(node, min_value, max_value); };
  return get_value(key, default_value, read_value, fmt::format("a number from {:g} to {:g}", min_value, max_value));
}

int Parameters::get_integer(const std::string& key, int default_value, int min_value, int max_value) {
  const auto read_value = [=](const toml::node& node) {
    return detail::read_input_number<std::int64_t>(node, min_value, max_value);
  };
  return static_cast<int>(get_value<std::int64_t>(key, default_value, read_value,
                                                  fmt::format("an integer from {} to {}", min_value, max_value)));
}

bool Parameters::get_boolean(const std::string& key, bool default_value) {
  const auto read_value = [](const toml::node& node) { return node.value_exact<bool>(); };
  return get_value(key, default_value, read_value, "true or false");
}

std::string Parameters::get_string(const std::string& key, const std::string& default_value) {
  detail::declare_text_key(key);
  const auto read_value = [](const toml::node& node) { return node.value_exact<std::string>(); };
  return get_value(key, default_value, read_value, "a string");
}

std::filesystem::path Parameters::get_file(const std::string& key, const std::filesystem::path& default_path) {
  detail::refuse_empty_override(key);
  std::filesystem::path path = get_string(key, default_path);
  try {
    if (!path.empty()) used_values_[key] = hash_file(std::filesystem::absolute(path));
  } catch (const Error& error) {
    throw Error(fmt::format("{} must name a data file: {}", key, error.what()));
  }
  return path;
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
