// What the user sees of a fault in application code: the call, its backtrace, and the command that repeats it.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "cli/options.h"
#include "cli/saved_task.h"
#include "platform/crash_reporter.h"

namespace nudge {

/// Flushes the C streams and Fortran units, with a timeout, because a suspended thread may hold their locks.
void flush_application_output();

class CrashReport {
 public:
  /// Copies the inputs of a task, so on a node it needs the node lock. `options` has the workload's path.
  CrashReport(const CallFault& fault, const Workload& workload, const WorkloadOptions& options);

  [[nodiscard]] const std::string& get_call_description() const { return call_description_; }
  [[nodiscard]] std::string format_summary() const;
  /// Writes the summary and the backtrace to stderr, and returns that text.
  std::string print_backtrace() const;  // NOLINT(modernize-use-nodiscard)
  /// Also saves the task and the report in `directory`, or else the task in a temporary one, and prints the command.
  void publish_report(std::optional<std::filesystem::path> directory) const;

 private:
  CallFault fault_;
  std::string call_description_;
  std::optional<SavedTask> saved_task_;
};

/// For the commands that compute in one process. Reports the first exception, and exits with 1 after a fatal fault.
/// Saves no task if `options` is null. The arguments must outlive the result.
[[nodiscard]] CrashReporter create_local_crash_reporter(const Workload& workload, const WorkloadOptions* options);

/// For `run`: prints the report of one node in `cluster_directory`, if possible that of the call in `failure_reason`.
void print_node_crash_report(const std::filesystem::path& cluster_directory, const std::string& failure_reason);

}  // namespace nudge
