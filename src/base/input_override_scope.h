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
  void add_text_key(const std::string& key) { text_keys_.insert(key); }
  [[nodiscard]] bool has_empty_value(const std::string& key) const;
  /// Sets the result of get_input_use.
  void publish_input_use() const;

 private:
  const ApplicationOptions& options_;
  std::set<std::string> read_keys_;
  std::set<std::string> excluded_keys_;
  std::set<std::string> text_keys_;
};

/// What the run identity needs of an application's input, beside its configuration.
struct InputUse {
  std::map<std::string, std::string> overrides;  ///< Without the excluded keys.
  std::set<std::string> text_keys;
};

/// Of the application that this process has created last.
[[nodiscard]] InputUse get_input_use();

}  // namespace nudge
