// When the nodes of an invocation joined and left, and how much worker time they offered.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "collective/view.h"

namespace nudge {

struct MemberEvent {
  enum class Kind : std::uint8_t { kJoined, kLost, kDrained };

  Duration time{};  ///< Since the start of the invocation.
  Kind kind = Kind::kJoined;
  std::string name;
  std::uint32_t worker_count = 1;
  NUDGE_FIELDS(time, kind, name, worker_count)
};

/// The start of a pause, a change of its reason, or its end.
struct PauseEvent {
  Duration time{};     ///< Since the start of the invocation.
  std::string reason;  ///< Empty if the run has continued.
  NUDGE_FIELDS(time, reason)
};

/// A draining node counts as having left.
struct MemberHistory {
  static constexpr std::size_t kMaxEventCount = 256;
  static constexpr std::size_t kMaxPauseEventCount = 32;

  Duration elapsed_time{};
  std::uint64_t node_count = 0;
  std::uint64_t worker_count = 0;
  std::uint64_t missing_count = 0;  ///< Lost nodes that no other has replaced.
  double worker_time_s = 0;
  double paused_worker_time_s = 0;       ///< The part of worker_time_s during which the run was paused.
  std::vector<MemberEvent> events;       ///< The newest, oldest first.
  std::vector<PauseEvent> pause_events;  ///< Likewise.

  void add_time(Duration time, bool is_paused);
  /// `previous_view` is null for this node's first view. `loss_time` is the elapsed_time at which the nodes that `view`
  /// lacks were lost, if that was earlier than now.
  void add_view(const View* previous_view, const View& view, std::optional<Duration> loss_time = std::nullopt);
  /// `reason` is empty while the run is not paused. Does nothing if it is unchanged.
  void set_pause_reason(const std::string& reason);
  /// Of the nodes in missing_count, as far as `events` has them.
  [[nodiscard]] std::vector<std::string> list_missing_names() const;
  NUDGE_FIELDS(elapsed_time, node_count, worker_count, missing_count, worker_time_s, paused_worker_time_s, events,
               pause_events)
};

}  // namespace nudge
