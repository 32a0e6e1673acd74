#include "membership/state_stream.h"

#include "consensus/log_file.h"
#include "consensus/validation.h"

namespace nudge {

StateStream::StateStream(const Platform& platform, Messenger& messenger, const Timeouts& timeouts, ControlTree& tree,
                         std::optional<ReplicatedState>& state, const std::optional<ReplicatedState>& stored_state,
                         std::function<void(bool)> on_change)
    : platform_(platform),
      messenger_(messenger),
      sender_(platform.clock, messenger),
      timeouts_(timeouts),
      tree_(tree),
      state_(state),
      stored_state_(stored_state),
      on_change_(std::move(on_change)) {
  messenger.subscribe<StateRequest>([this](NodeId source, const StateRequest& request) {
    if (!state_ || !tree_.has_child(source) || sender_.check_large_in_flight<StateUpdate>(source)) return;
    const bool has_members = request.epoch_position == state_->epoch_position;
    sender_.send_to_all({source}, StateUpdate{*state_, has_members ? Buffer{} : state_->members->get_encoding()});
  });
  messenger.subscribe<StateUpdate>([this](NodeId source, StateUpdate m) { receive_state(source, std::move(m)); });
  messenger.subscribe<EntryUpdate>([this](NodeId source, EntryUpdate m) { receive_entries(source, std::move(m)); });
}

void StateStream::publish_entries(std::vector<LogEntry> entries) {
  NUDGE_CHECK(state_.has_value());
  const EntryUpdate update{state_->position, std::move(entries)};
  sender_.send_to_all(tree_.get_children(), update);
  for (const LogEntry& entry : update.entries) {
    bool is_significant = false;
    try {
      is_significant = state_->apply_entry(entry);
    } catch (const Error& error) {
      return platform_.process.log(LogLevel::kWarning, fmt::format("dropped the log entries after index {}: {}",
                                                                   state_->position.index, error.what()));
    }
    on_change_(is_significant);
  }
}

void StateStream::publish_state(ReplicatedState state) {
  const bool is_same_epoch = state_ && state_->epoch_position == state.epoch_position;
  sender_.send_to_all(tree_.get_children(),
                      StateUpdate{state, is_same_epoch ? Buffer{} : state.members->get_encoding()});
  state_ = std::move(state);
  on_change_(true);
}

void StateStream::request_state_if_behind(const LogPosition& parent_position) {
  const std::optional<NodeId> parent = tree_.get_parent();
  if (!parent || parent_position <= (state_ ? state_->position : LogPosition{})) return;
  const TimePoint now = platform_.clock.get_time();
  if (*parent == requested_parent_ && now - request_time_ < timeouts_.tick) return;
  requested_parent_ = *parent;
  request_time_ = now;
  messenger_.send(*parent, StateRequest{state_ ? state_->epoch_position : LogPosition{}});
}

bool StateStream::check_any_in_flight() {
  return std::ranges::any_of(tree_.get_children(), [this](NodeId child) { return check_in_flight(child); });
}

void StateStream::receive_state(NodeId source, StateUpdate update) {
  if (source != tree_.get_parent() || !is_valid_configuration(update.state.configuration)) return;
  ReplicatedState& state = update.state;
  const std::optional<ReplicatedState>& known = state_ && state_->epoch != Epoch{} ? state_ : stored_state_;
  if (known && known->run_id != state.run_id) {
    if (!tree_.get_route().has_coordinator()) return;
    // A founding that was interrupted before its first commit has no saved step.
    if (known->committed_step == Step{}) {
      return remove_log_file(platform_.disk, [this](std::error_code /*error*/) { platform_.process.restart(); });
    }
    return platform_.process.exit(
        ExitCode::kFailed,
        fmt::format("the data directory holds run {:016x} at step {}, but the cluster is running run {:016x} at step "
                    "{}. The directory is unchanged. To continue its run, stop the cluster and start only that run's "
                    "directories and empty ones. To join the cluster, use an empty directory.",
                    known->run_id, known->committed_step, state.run_id, state.committed_step));
  }
  if (!tree_.get_history_guard().can_follow_history(state.lineage, state.committed_step)) return;

  requested_parent_ = {};
  if (state_ && state.position <= state_->position) return;
  if (state_ && state.epoch_position == state_->epoch_position) {
    state.members = state_->members;
  } else if (update.members.empty()) {
    return request_state_if_behind(state.position);
  } else {
    try {
      state.attach_members(update.members);
    } catch (const Error& error) {
      return platform_.process.log(LogLevel::kWarning,
                                   fmt::format("dropped a state from {:x}: {}", source, error.what()));
    }
  }
  publish_state(std::move(state));
}

void StateStream::receive_entries(NodeId source, EntryUpdate update) {
  if (source != tree_.get_parent() || update.entries.empty()) return;
  for (const LogEntry& entry : update.entries) {
    if (entry.configuration && !is_valid_configuration(*entry.configuration)) return;
  }
  const LogPosition& previous = update.previous_position;
  const LogPosition last{previous.generation, update.entries.back().term, previous.index + update.entries.size()};
  if (!state_ || state_->position < previous) return request_state_if_behind(last);
  // An index outside the update would make the count of entries to skip invalid.
  if (state_->position >= last || state_->position.index < previous.index || state_->position.index >= last.index)
    return;
  update.entries.erase(update.entries.begin(), update.entries.begin() + (state_->position.index - previous.index));
  publish_entries(std::move(update.entries));
}

}  // namespace nudge
