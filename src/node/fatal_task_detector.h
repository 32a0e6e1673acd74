// Finds the task or other callback that ends its node without a report, as one that causes SIGKILL does.
#pragma once

#include <map>
#include <memory>
#include <shared_mutex>
#include <vector>

#include "engine/engine_context.h"
#include "node/incident_log.h"
#include "recovery/recovery_timeouts.h"
#include "recovery/suspect_calls.h"

namespace nudge {

/// Each node announces its SuspectCalls to two other members, the *witnesses*, before they run. Those add the running
/// calls of a lost member to the IncidentLog.
class FatalTaskDetector final : private CallListener {
 public:
  /// Incidents before `first_epoch` are ignored. Zero stands for the result of find_first_epoch.
  FatalTaskDetector(const EngineContext& context, const RecoveryTimeouts& timeouts, Epoch first_epoch);

  /// `former_table` is the last of the previous epoch.
  void on_view(const ViewPointer& view, const TileTable& former_table);
  void on_commit(Step step);
  void on_status_change();
  /// Tasks of these activations were lent to a node that has failed, and will run on this one.
  void add_lost_loans(const std::vector<ActivationId>& activations);

 private:
  struct Announcement;
  struct AnnouncementReply;
  struct RunningCall {
    Step step;
    std::string description;  ///< Empty once the call has ended.
    NUDGE_FIELDS(step, description)
  };
  /// A call of this node, from its announcement to its end.
  struct OwnCall {
    RunningCall call;
    std::vector<NodeId> witnesses;
    Executor::ResumeFunction resume_worker;  ///< Empty once it has been called.
    TimerId timer;
    TimePoint block_time;  ///< When its worker was blocked.
  };

  // On the workers.
  [[nodiscard]] std::uint64_t on_call_begin(const ApplicationCall& call) override;
  void on_call_end(std::uint64_t serial) override;

  /// True if the log has an entry that follows the witnesses' incidents of this epoch.
  [[nodiscard]] bool are_incidents_logged() const;
  void schedule_announcement(std::uint64_t serial, TimePoint time);
  void announce_call(std::uint64_t serial);
  /// The call fails with `refusal` instead of running, unless that is empty.
  void release_call(std::uint64_t serial, const std::string& refusal);
  /// A fatal task may have caused the recomputation. It runs again soon after `durable_step` has reached the last
  /// commit.
  void suspect_steps_after_recomputation(Step durable_step);
  void publish_calls_of(const Member& lost_member, const IncidentLog& log);
  /// The receivers of this node's heartbeats, whose links are open already.
  [[nodiscard]] const std::vector<NodeId>& find_witnesses();
  [[nodiscard]] IncidentLog read_incident_log() const;
  /// Calls `function` on `suspect_calls_`, and listens to the workers' calls only while it may contain one.
  void update_suspects(absl::FunctionRef<void(SuspectCalls&)> function);

  const EngineContext& context_;
  RecoveryTimeouts timeouts_;
  Epoch first_epoch_;
  ViewPointer view_;
  std::vector<NodeId> witnesses_;                                         ///< Empty until they are needed.
  std::map<std::uint64_t, OwnCall> own_calls_;                            ///< By serial.
  std::map<NodeId, std::map<std::uint64_t, RunningCall>> running_calls_;  ///< By node and serial.
  std::set<NodeId> returned_ids_;  ///< Lost during a call, and back since then, even if their node has left again.
  std::optional<Step> recomputation_target_step_;  ///< Until its successors are suspect.
  TimePoint last_loss_time_;
  // Both end with are_incidents_logged.
  bool needs_barrier_ = false;
  bool holds_suspect_calls_ = false;
  Timer barrier_timer_;  ///< On the root.

  std::atomic<std::uint64_t> last_serial_ = 0;
  std::shared_mutex mutex_;
  SuspectCalls suspect_calls_;  ///< Changes under the node lock and `mutex_`.
};

}  // namespace nudge
