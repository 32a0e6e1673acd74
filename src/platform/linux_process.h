// The Process of one incarnation on Linux.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <random>
#include <string>

#include "platform/event_loop.h"
#include "platform/platform.h"
#include "platform/stall_probe.h"
#include "platform/stderr_file.h"

namespace spdlog {
class logger;  // NOLINT(readability-identifier-naming)
}

namespace nudge {

/// Starts the lines on stderr that repeat a node's logged warnings and errors.
inline constexpr const char* kWarningPrefix = "warning: ";

/// Why the event loop stopped.
struct HostOutcome {
  bool is_restart = false;  ///< Process::restart: destroy the node, its disks and the Host, then build new ones.
  ExitCode exit_code = ExitCode::kFinished;
  std::string reason;
  /// A thread is suspended or hung. Destroy nothing: exit, or for a restart execute the program again.
  bool has_abandoned_threads = false;
};

/// restart() and exit() stop the loop. The first of these calls decides the outcome.
class LinuxProcess final : public Process {
 public:
  /// Appends JSON lines to `log_file` unless it is empty, and rotates it. Throws Error if it cannot be opened.
  LinuxProcess(EventLoop& loop, const std::filesystem::path& log_file, LogLevel log_level);

  [[nodiscard]] NodeId get_node_id() const override { return node_id_; }
  [[nodiscard]] std::uint64_t generate_random() override { return random_generator_(); }
  [[nodiscard]] Duration get_cpu_time() const override;
  [[nodiscard]] std::uint64_t get_peak_rss_bytes() const override;
  [[nodiscard]] std::vector<Duration> take_stalls() override;
  void log(LogLevel level, const std::string& message) override;
  void restart() override;
  void exit(ExitCode code, const std::string& reason) override;

  [[nodiscard]] const HostOutcome& get_outcome() const { return outcome_; }

 private:
  /// Continues the log in a copy of its file, so that a hard-linked snapshot stays unchanged.
  void unshare_log_file();
  void stop_loop(HostOutcome outcome);

  EventLoop& loop_;
  std::mt19937_64 random_generator_;
  NodeId node_id_;
  Duration initial_cpu_time_;
  std::filesystem::path log_file_;
  std::shared_ptr<spdlog::logger> logger_;
  LogLevel log_level_;
  StderrRotator stderr_rotator_;
  HostOutcome outcome_;
  std::optional<StallProbe> stall_probe_;
};

}  // namespace nudge
