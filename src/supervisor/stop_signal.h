// The signals that stop a run.
#pragma once

#include <array>
#include <csignal>
#include <memory>
#include <optional>
#include <string>

namespace nudge {

inline constexpr std::array kStopSignals{SIGTERM, SIGUSR1, SIGINT};

[[nodiscard]] std::string describe_stop_signal(const std::string& node_name, int signal_number);

/// Records the first stop signal of its lifetime. A Host handles signals only while it exists, so without this one
/// they would kill a node during its start-up or between two incarnations.
class StopSignalLatch {
 public:
  StopSignalLatch();
  ~StopSignalLatch();

  /// Does not block.
  [[nodiscard]] std::optional<int> poll_signal();

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace nudge
