// Offers the values of --set to find_input_override while the application is created.
#pragma once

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

 private:
  const ApplicationOptions& options_;
  std::set<std::string> read_keys_;
};

}  // namespace nudge
