#include "base/input_override_scope.h"

#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <mutex>

#include "base/check.h"
#include "nudge/input_overrides.h"

namespace nudge {
namespace {

thread_local InputOverrideScope* active_override_scope = nullptr;

std::mutex identity_overrides_mutex;
std::map<std::string, std::string> identity_overrides;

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

void InputOverrideScope::publish_identity_overrides() const {
  const std::lock_guard lock(identity_overrides_mutex);
  identity_overrides = options_.overrides;
  for (const std::string& key : excluded_keys_) identity_overrides.erase(key);
}

std::map<std::string, std::string> get_identity_overrides() {
  const std::lock_guard lock(identity_overrides_mutex);
  return identity_overrides;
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
