// The acknowledged state, as it flows from the coordinator down the control tree.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "membership/control_tree.h"

namespace nudge {

/// A child that is in step gets entries. One that missed some gets the whole state, so no entries are retained.
class StateStream {
 public:
  /// Updates `state`, and calls `on_change` after each entry or replacement, with false if only steps were committed.
  /// A coordinator's state of another run than `stored_state`'s ends the process.
  StateStream(const Platform& platform, Messenger& messenger, const Timeouts& timeouts, ControlTree& tree,
              std::optional<ReplicatedState>& state, const std::optional<ReplicatedState>& stored_state,
              std::function<void(bool is_significant)> on_change);

  /// `entries` follow the state's position.
  void publish_entries(std::vector<LogEntry> entries);
  /// `state` is later than the current one.
  void publish_state(ReplicatedState state);
  void request_state_if_behind(const LogPosition& parent_position);
  /// True if a message in the control lane may overtake the entries or the state that `child` was sent.
  [[nodiscard]] bool check_in_flight(NodeId child) { return sender_.check_in_flight(child); }
  [[nodiscard]] bool check_any_in_flight();

 private:
  void receive_state(NodeId source, StateUpdate update);
  void receive_entries(NodeId source, EntryUpdate update);

  Platform platform_;
  Messenger& messenger_;
  LogSender sender_;
  const Timeouts& timeouts_;
  ControlTree& tree_;
  std::optional<ReplicatedState>& state_;
  const std::optional<ReplicatedState>& stored_state_;
  std::function<void(bool)> on_change_;
  NodeId requested_parent_;
  TimePoint request_time_;
};

}  // namespace nudge
