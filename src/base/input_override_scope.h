// Offers the values of --set to find_input_override while the application is created.
#pragma once

#include <map>
#include <set>
#include <string>

#include "nudge/main.h"

namespace nudge {

/// One at a time. `options` must outlive it.
class InputOverrideScope {
 public:
  explicit InputOverrideScope(const ApplicationOptions& options);
  InputOverrideScope(const InputOverrideScope&) = delete;
  InputOverrideScope& operator=(const InputOverrideScope&) = delete;
  ~InputOverrideScope();

  [[nodiscard]] const std::string* find_value(const std::filesystem::path& input_path, const std::string& key);
  /// Throws Error if find_value was never called with a key of the overrides.
  void refuse_unread_keys() const;
  void exclude_key(const std::string& key) { excluded_keys_.insert(key); }
  /// Sets the result of get_identity_overrides.
  void publish_identity_overrides() const;

 private:
  const ApplicationOptions& options_;
  std::set<std::string> read_keys_;
  std::set<std::string> excluded_keys_;
};

/// The --set values with which this process has last created its application, except for the excluded keys.
[[nodiscard]] std::map<std::string, std::string> get_identity_overrides();

}  // namespace nudge
