#include "base/input_override_scope.h"

#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <mutex>

#include "base/check.h"
#include "nudge/input_overrides.h"

namespace nudge {
namespace {

thread_local InputOverrideScope* active_override_scope = nullptr;

std::mutex input_use_mutex;
InputUse published_input_use;

}  // namespace

InputOverrideScope::InputOverrideScope(const ApplicationOptions& options) : options_(options) {
  NUDGE_CHECK(active_override_scope == nullptr);
  active_override_scope = this;
}

InputOverrideScope::~InputOverrideScope() { active_override_scope = nullptr; }

const std::string* InputOverrideScope::find_value(const std::filesystem::path& input_path, const std::string& key) {
  if (input_path != options_.workload_path) return nullptr;
  read_keys_.insert(key);
  const auto entry = options_.overrides.find(key);
  return entry == options_.overrides.end() ? nullptr : &entry->second;
}

void InputOverrideScope::refuse_unread_keys() const {
  for (const auto& [key, value] : options_.overrides) {
    if (read_keys_.empty()) {
      throw_error("--set {}={}: this program reads no input with nudge::Parameters or find_input_override", key, value);
    }
    if (!read_keys_.contains(key)) {
      throw_error("--set {0}={1}: unknown key {0}; the keys are {2}", key, value, fmt::join(read_keys_, ", "));
    }
  }
}

bool InputOverrideScope::has_empty_value(const std::string& key) const {
  return options_.overrides.contains(key) && options_.overrides.at(key).empty();
}

void InputOverrideScope::publish_input_use() const {
  const std::lock_guard lock(input_use_mutex);
  published_input_use = {options_.overrides, text_keys_};
  for (const std::string& key : excluded_keys_) published_input_use.overrides.erase(key);
}

InputUse get_input_use() {
  const std::lock_guard lock(input_use_mutex);
  return published_input_use;
}

void detail::declare_text_key(const std::string& key) {
  if (active_override_scope != nullptr) active_override_scope->add_text_key(key);
}

void detail::refuse_empty_override(const std::string& key) {
  if (active_override_scope == nullptr || !active_override_scope->has_empty_value(key)) return;
  throw_error(R"(--set {0}=: the value is empty. For no file, write --set '{0}=""')", key);
}

void detail::exclude_override_from_identity(const std::string& key) {
  if (active_override_scope != nullptr) active_override_scope->exclude_key(key);
}

const std::string* find_input_override(const std::filesystem::path& input_path, const std::string& key) {
  return active_override_scope == nullptr ? nullptr : active_override_scope->find_value(input_path, key);
}

bool detail::is_toml_value(const std::string& text) {
  try {
    // A comment would hide the bracket, and a second key or element would be an error or be counted.
    const toml::table document = toml::parse("value = [" + text + "]");
    return text.find('\n') == std::string::npos && document.at("value").as_array()->size() == 1 &&
           toml::parse("value = " + text).size() == 1;
  } catch (const toml::parse_error&) {
    return false;
  }
}

}  // namespace nudge
