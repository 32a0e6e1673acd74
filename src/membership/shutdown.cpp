#include "membership/shutdown.h"

namespace nudge {

Shutdown::Shutdown(const Platform& platform, const Timeouts& timeouts, const ControlPlane& control,
                   JoinClient& join_client, const ObserverFeed& feed, LogReplica& replica, StateStream& stream,
                   CommitHistory& history, const std::optional<ReplicatedState>& state, std::function<void()> on_saved)
    : platform_(platform),
      timeouts_(timeouts),
      control_(control),
      join_client_(join_client),
      feed_(feed),
      replica_(replica),
      stream_(stream),
      history_(history),
      state_(state),
      on_saved_(std::move(on_saved)),
      phase_time_(platform.clock.get_time()),
      log_available_time_(phase_time_),
      invocation_contact_time_(phase_time_),
      unfinished_time_(phase_time_),
      phase_timer_(platform.clock, [this] { handle_phase_timeout(); }),
      drain_exit_timer_(platform.clock,
                        [this] { platform_.process.exit(ExitCode::kFinished, "this node is drained"); }),
      exit_timer_(platform.clock, [this] { hooks_.exit_process(exit_cause_); }) {}

void Shutdown::enter_phase(Phase phase, std::optional<Duration> timeout) {
  phase_ = phase;
  phase_time_ = platform_.clock.get_time();
  timeout ? phase_timer_.start(*timeout) : phase_timer_.cancel();
}

void Shutdown::request_exit() {
  if (!exit_request_time_) exit_request_time_ = platform_.clock.get_time();
  if (phase_ == Phase::kLingering) phase_timer_.start(Duration::zero());
}

void Shutdown::follow_state() {
  NUDGE_CHECK(state_.has_value());
  outcome_ = state_->outcome;
  if ((outcome_ == Outcome::kNone) == (phase_ == Phase::kRunning)) return;
  if (outcome_ == Outcome::kNone) return enter_phase(Phase::kRunning);
  enter_phase(Phase::kSaving, timeouts_.sync);
  replica_.save_state(*state_, [this] {
    history_.flush_commits([this] {
      join_client_.flush_log_stamp([this] {
        if (phase_ == Phase::kSaving) phase_timer_.start(Duration::zero());
      });
    });
  });
}

void Shutdown::update_phase() {
  if (phase_ != Phase::kSaved || !state_ || feed_.get_committed_step() != state_->committed_step) return;
  // The archive and repair may need the disk of a node that arrives after the finish, so it waits for its admission.
  const bool awaits_admission = !feed_.get_view() && outcome_ == Outcome::kFinished &&
                                platform_.clock.get_time() - phase_time_ <= timeouts_.first_contact;
  if (!awaits_admission) enter_phase(Phase::kEnded, Duration::zero());
}

void Shutdown::handle_phase_timeout() {
  if (has_left_) return;
  if (phase_ == Phase::kSaving) {
    enter_phase(Phase::kSaved);
    on_saved_();
  } else if (phase_ == Phase::kEnded && hooks_.exit_process) {
    enter_phase(Phase::kCompleting);
    hooks_.complete_invocation([this] { begin_lingering(); });
  } else if (phase_ == Phase::kLingering) {
    if (stream_.check_any_in_flight()) return phase_timer_.start(timeouts_.tick);
    enter_phase(Phase::kExiting);
    hooks_.exit_process(ExitCause::kCompleted);
  }
}

void Shutdown::begin_lingering() {
  if (phase_ != Phase::kCompleting) return;
  enter_phase(Phase::kLingering, exit_request_time_ ? Duration::zero() : timeouts_.get_election_grace_period());
}

void Shutdown::handle_tick(const Route& route) {
  if (!hooks_.exit_process || has_left_) return;
  const TimePoint now = platform_.clock.get_time();
  if (route.has_coordinator() || route.root.is_unfinished) invocation_contact_time_ = now;
  if (route.root.is_unfinished) unfinished_time_ = now;
  if (control_.is_log_available()) log_available_time_ = now;
  const Duration unavailable_time = now - std::max(log_available_time_, phase_time_);
  const Duration log_timeout = timeouts_.first_contact + timeouts_.get_election_grace_period();
  const Duration restart_timeout = 3 * timeouts_.absent_voter;
  const bool is_log_lost = unavailable_time >= log_timeout;
  if (phase_ == Phase::kCompleting && hooks_.needs_log && is_log_lost) {
    if (outcome_ != Outcome::kFailed) return exit_without_log(ExitCause::kLogLost);
    mark_end_steps([] {});
    return begin_lingering();
  }
  if (has_ended()) return;
  if (hooks_.has_seen_end && !feed_.get_view()) {
    // The restart of the log after a Rewind first waits for the nodes that have died meanwhile.
    const bool awaits_restart = now - unfinished_time_ < log_timeout && unavailable_time < restart_timeout;
    if (is_log_lost && !awaits_restart) exit_without_log(ExitCause::kLogLost);
  } else if (hooks_.may_have_missed_end && !feed_.get_view() &&
             std::min(unavailable_time, now - invocation_contact_time_) >= restart_timeout) {
    // Nodes that were only restarting would have started the log by now.
    exit_without_log(ExitCause::kLogLost);
  } else if (exit_request_time_ && now - *exit_request_time_ >= timeouts_.sync &&
             control_.get_status().state == RunState::kPaused) {
    exit_without_log(ExitCause::kStoppedWhilePaused);
  }
}

void Shutdown::exit_without_log(ExitCause cause) {
  if (std::exchange(has_left_, true)) return;
  exit_cause_ = cause;
  exit_timer_.start(timeouts_.sync);
  mark_end_steps([this] {
    if (exit_timer_.is_pending()) exit_timer_.start(Duration::zero());
  });
}

void Shutdown::mark_end_steps(const std::function<void()>& callback) {
  const std::optional<LogHead> head = control_.build_log_head();
  if (!head || head->committed_step == Step{}) return callback();
  join_client_.save_end_marks({head->acknowledged_step, head->committed_step},
                              [this, callback] { history_.flush_commits(callback); });
}

void Shutdown::leave_if_due() {
  // The observer learns of a finish first, because the cluster may have exited before the next incarnation finds it.
  if (has_left_ || outcome_ == Outcome::kFailed || (phase_ != Phase::kRunning && !has_ended())) return;
  if (const std::optional<std::string> cause = join_client_.find_restart_cause()) {
    has_left_ = true;
    platform_.process.log(LogLevel::kWarning, fmt::format("restarting: {}", *cause));
    platform_.process.restart();
  } else if (phase_ == Phase::kRunning && is_drained()) {
    has_left_ = true;
    // The other members have the commits, so a hung disk need not be awaited.
    drain_exit_timer_.start(timeouts_.sync);
    history_.flush_commits([this] {
      if (drain_exit_timer_.is_pending()) drain_exit_timer_.start(Duration::zero());
    });
  }
}

bool Shutdown::is_drained() const {
  if (!state_) return false;
  const Member* self = state_->find_member(platform_.process.get_node_id());
  if (self == nullptr || !self->is_draining) return false;
  return kRepairedEpochVariable.find_value(state_->variables) == state_->epoch &&
         find_server(state_->configuration, self->id) == nullptr;
}

}  // namespace nudge
