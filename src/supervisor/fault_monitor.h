// Contains the crashes and hangs of one real node's workers.
#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "invocation/node_config.h"
#include "node/incident_log.h"
#include "node/node.h"
#include "platform/crash_reporter.h"
#include "supervisor/incident_relay.h"
#include "supervisor/process_state.h"
#include "transport/host.h"

namespace nudge {

/// Adds this node's faults to the IncidentLog, and does what that concludes: it fails the run, or it restarts or ends
/// this process, so that recovery runs the task on another node. See docs/guide/debugging.md.
class FaultMonitor final : public NodeObserver {
 public:
  /// Adds itself to the observers of `node`, which has not started. All arguments must outlive it.
  FaultMonitor(const NodeConfig& config, const Workload& workload, ProcessState& state, Host& host, Node& node,
               const std::string& secret);

  /// After Host::run. Waits until a crash report that is being written is complete.
  void finish_reports();

  void on_view(const ViewPointer& view) override;
  void on_commit(const CommitRecord& commit) override;
  void on_status_change() override;

 private:
  enum class Phase : std::uint8_t {
    kWatching,
    kOverdue,  ///< `incident_` is of a job that still runs.
    kLeaving,  ///< `incident_` is final, and the workers have stopped.
  };
  struct WorkerWatch {
    std::uint64_t progress_count = 0;
    /// Counted in ticks, so that a pause of the whole process does not add to it.
    Duration stalled_time{};
  };

  /// On the reporter's thread, without the node lock.
  void handle_fault(const CallFault& fault);
  void handle_crash(const CallFault& fault, const std::string& task);
  void handle_tick();
  void update_stalled_times();
  void check_for_overdue_job();
  void check_overdue_job();
  void begin_leaving();
  void leave_if_due();

  [[nodiscard]] Incident create_incident() const;
  void publish_incidents();
  void erase_earlier_invocations();
  [[nodiscard]] IncidentLog read_incident_log() const;
  [[nodiscard]] Duration get_longest_task_time() const;
  [[nodiscard]] Duration get_base_timeout() const;

  const NodeConfig& config_;
  const Workload& workload_;
  ProcessState& state_;
  Host& host_;
  Node& node_;
  ViewPointer view_;
  Phase phase_ = Phase::kWatching;
  Incident incident_;
  std::vector<WorkerWatch> workers_;
  std::size_t overdue_worker_index_ = 0;
  Duration remaining_time_{};  ///< Until the node leaves.
  Timer tick_timer_;
  IncidentRelay relay_;

  // The reporter's thread has its own copies, because the holder of the node lock may be deadlocked.
  mutable std::mutex reporter_mutex_;
  ImageState reporter_state_;
  Incident incident_template_;
  std::optional<Step> reported_exception_step_;
  std::optional<CrashReporter> crash_reporter_;
};

}  // namespace nudge
