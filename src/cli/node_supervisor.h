// Decides when one incarnation of a real node stops and exits.
#pragma once

#include <optional>
#include <string>

#include "cli/node_config.h"
#include "cli/process_state.h"
#include "client/client_service.h"
#include "transport/host.h"

namespace nudge {

/// A signal to any node stops the whole run through the log, so all nodes agree on the last step whenever their own
/// signals arrive. After the end, a node exits once the report, the archive and its clients are complete.
class NodeSupervisor final : public NodeObserver {
 public:
  /// Adds itself to the observers of `node`, which has not started. All arguments must outlive it.
  NodeSupervisor(const NodeConfig& config, ProcessState& state, Host& host, Node& node, Telemetry& telemetry,
                 ClientService& service);

  /// After Node::start.
  void start();

  void on_view(const ViewPointer& view) override;
  void on_status_change() override;

 private:
  void request_stop(const std::string& reason);
  void exit_if_stop_is_blocked();
  void begin_exit();
  void write_report();
  void write_timeline() const;
  void exit_if_ready();
  void exit_if_archive_is_blocked();
  void exit_if_cluster_is_gone();
  void exit_with_outcome(const RunStatus& status);
  void exit_without_archive(Step step);

  const NodeConfig& config_;
  ProcessState& state_;
  Host& host_;
  Node& node_;
  Telemetry& telemetry_;
  ClientService& service_;
  Duration setup_time_;  ///< From the start of the process to that of telemetry.
  std::optional<Step> final_step_;
  std::optional<RunStatus> end_status_;
  std::string printed_status_;
  bool is_archive_complete_ = false;
  bool is_report_failed_ = false;
  Timer wall_timer_;
  Timer stop_timer_;
  Timer linger_timer_;
  Timer archive_timer_;
  Timer rejoin_timer_;
  int blocked_check_count_ = 0;  ///< Consecutive checks that found the log unavailable.
};

}  // namespace nudge
