// What `run` does while its nodes are running.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "client/cluster.h"
#include "client/endpoint_file.h"
#include "invocation/progress.h"
#include "supervisor/local_cluster.h"

namespace nudge {

/// From now on, kStopSignals ask a RunFollower to stop the run.
void install_stop_handlers();
/// The first Ctrl-C stops the run in order, and the second kills the nodes.
[[nodiscard]] bool is_abort_requested();

/// Prints the steps, the progress and the deaths of nodes, until the run has ended.
class RunFollower {
 public:
  /// `has_time_limit` is true if the nodes stop by themselves, for --wall-time or --max-pause.
  RunFollower(Step final_step, LocalCluster& nodes, bool has_time_limit);

  /// Returns nothing if the nodes were gone before they reported the end. Calls `on_running` once, if the run begins.
  [[nodiscard]] std::optional<RunStatus> follow_nodes(const std::filesystem::path& secret_file,
                                                      EndpointFile& endpoint_file, std::function<void()> on_running);
  /// Asks the nodes to exit. If `is_storing`, they first complete the archive and the repair, which may take any time.
  /// Returns the error of a node that failed.
  [[nodiscard]] std::optional<std::string> wait_for_nodes(bool is_storing);
  /// Prints the steps that the nodes in `directory` committed but no longer served.
  [[nodiscard]] RunStatus follow_directories(const std::filesystem::path& directory);

 private:
  [[nodiscard]] bool has_client_sessions() const;
  void show_warnings();
  void report_deaths();

  Step final_step_;
  LocalCluster& nodes_;
  bool has_time_limit_;
  std::string secret_;  ///< Set by follow_nodes.
  ProgressDisplay display_;
  Step next_step_{1};
  TimePoint next_warning_time_;
  bool has_formed_ = false;
  bool is_stopping_ = false;
  bool has_node_ended_itself_ = false;  ///< The node that ended last was not killed.
  std::string last_failure_;
  CommitConsumer print_commit_;
};

}  // namespace nudge
