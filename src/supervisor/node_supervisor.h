// Connects one incarnation of a real node to its process: signals, the wall time, the report and the exit code.
#pragma once

#include <optional>
#include <string>

#include "client/client_service.h"
#include "invocation/node_config.h"
#include "supervisor/process_state.h"
#include "transport/host.h"

namespace nudge {

/// A signal to any node stops the whole run through the log, so all nodes agree on the last step whenever their own
/// signals arrive. The control plane's Shutdown decides when the node exits.
class NodeSupervisor final : public NodeObserver {
 public:
  /// Adds itself to the observers of `node`, which has not started. All arguments must outlive it.
  NodeSupervisor(const NodeConfig& config, ProcessState& state, Host& host, Node& node, Telemetry& telemetry,
                 ClientService& service);

  /// After Node::start.
  void start();

  void on_view(const ViewPointer& view) override;
  void on_commit(const CommitRecord& commit) override;
  void on_status_change() override;

 private:
  void request_stop(const std::string& reason);
  /// Repeats until this node stops, so that a node that has stopped alone does not end the batch job.
  void report_activity();
  /// Repeats. Reports to the watchdog, and enforces --max-pause.
  void check_progress();
  void complete_invocation(const std::function<void()>& callback);
  /// Nothing without --wall-time.
  [[nodiscard]] std::optional<TimePoint> find_exit_deadline() const;
  [[nodiscard]] TimePoint compute_archive_deadline() const;
  [[nodiscard]] bool has_invocation_committed() const;
  void write_report();
  void write_timeline() const;
  void exit_process(ExitCause cause);
  void exit_without_log();
  void exit_with_outcome(const RunStatus& status);

  const NodeConfig& config_;
  ProcessState& state_;
  Host& host_;
  Node& node_;
  Telemetry& telemetry_;
  ClientService& service_;
  std::optional<Step> final_step_;
  std::optional<RunStatus> end_status_;
  std::string printed_status_;
  bool is_report_failed_ = false;
  bool is_activity_reporter_ = true;
  Timer wall_timer_;
  Timer activity_timer_;
  Timer progress_timer_;
  Timer exit_timer_;
};

}  // namespace nudge
