// Decides when and how an incarnation of a node ends: evicted, drained, stopped, or with its invocation.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "membership/join_client.h"
#include "membership/observer_feed.h"
#include "membership/state_stream.h"

namespace nudge {

class Shutdown {
 public:
  /// `state` is the acknowledged one. `on_saved` must call update_phase and notify the observer. The references must
  /// stay valid.
  Shutdown(const Platform& platform, const Timeouts& timeouts, const ControlPlane& control, JoinClient& join_client,
           const ObserverFeed& feed, LogReplica& replica, StateStream& stream, CommitHistory& history,
           const std::optional<ReplicatedState>& state, std::function<void()> on_saved);

  void set_exit_hooks(ExitHooks hooks) { hooks_ = std::move(hooks); }
  /// As ControlPlane::request_exit.
  void request_exit();
  /// Saves a new outcome of the invocation.
  void follow_state();
  /// Ends the waits that need a log which is unavailable.
  void handle_tick(const Route& route);
  /// Leaves the cluster, and exits once the disk has the marks or has timed out.
  void exit_without_log(ExitCause cause);
  /// Restarts an evicted node and ends a drained one.
  void leave_if_due();
  /// Call after the observer has been given the commits, and before it is given the status.
  void update_phase();

  /// True once the status shows the outcome.
  [[nodiscard]] bool has_ended() const { return phase_ >= Phase::kEnded; }
  /// True once this node takes no further part in the cluster.
  [[nodiscard]] bool has_left() const { return has_left_; }

 private:
  /// In order. Only a new invocation leads back to kRunning.
  enum class Phase : std::uint8_t {
    kRunning,
    kSaving,      ///< The outcome is being written to this node's disk.
    kSaved,       ///< The observer lacks the last commits, or a view.
    kEnded,       ///< The status shows the outcome. A node without exit hooks stays in this phase.
    kCompleting,  ///< The owner completes the report, the archive and repair.
    kLingering,   ///< For the clients that are between two nodes, and the children that lack the last entries.
    kExiting,
  };

  void enter_phase(Phase phase, std::optional<Duration> timeout = std::nullopt);
  void handle_phase_timeout();
  void begin_lingering();
  /// Records the last acknowledged and the last logged step. Syncs the history too, which has the commit of the first.
  void mark_end_steps(const std::function<void()>& callback);
  [[nodiscard]] bool is_drained() const;

  Platform platform_;
  const Timeouts& timeouts_;
  const ControlPlane& control_;
  JoinClient& join_client_;
  const ObserverFeed& feed_;
  LogReplica& replica_;
  StateStream& stream_;
  CommitHistory& history_;
  const std::optional<ReplicatedState>& state_;
  std::function<void()> on_saved_;
  ExitHooks hooks_;
  Phase phase_ = Phase::kRunning;
  Outcome outcome_ = Outcome::kNone;
  bool has_left_ = false;  ///< Can happen in any phase.
  TimePoint phase_time_;
  TimePoint log_available_time_;       ///< The last tick at which the log was available, or the start.
  TimePoint invocation_contact_time_;  ///< The same for a coordinator, or RootAnnouncement::is_unfinished.
  TimePoint unfinished_time_;          ///< The same for RootAnnouncement::is_unfinished alone.
  std::optional<TimePoint> exit_request_time_;
  Timer phase_timer_;
  Timer drain_exit_timer_;
  ExitCause exit_cause_ = ExitCause::kLogLost;
  Timer exit_timer_;
};

}  // namespace nudge
