// The base of the checkers, each of which verifies one promise on a simulated cluster.
#pragma once

#include <fmt/format.h>

#include <string>
#include <utility>

#include "simulator/simulated_cluster.h"

namespace nudge {

class Checker : public ClusterObserver {
 public:
  /// Called several times per virtual second.
  virtual void check_state() {}
  /// Called when the run has finished and all faults have ended.
  virtual void check_final_state() {}

  /// The first violation, which starts with the promise's name, or empty.
  [[nodiscard]] const std::string& get_violation() const { return violation_; }

 protected:
  explicit Checker(std::string promise) : promise_(std::move(promise)) {}

  /// Records instead of throwing, as the caller may be inside a node that catches errors.
  template <typename... Arguments>
  void report_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (violation_.empty()) violation_ = promise_ + ": " + fmt::format(format, std::forward<Arguments>(arguments)...);
  }

 private:
  std::string promise_;
  std::string violation_;
};

}  // namespace nudge
