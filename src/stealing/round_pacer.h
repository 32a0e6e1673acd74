// The decisions at the top of a round: how tightly to balance, when the next round follows, and who takes part in it.
#pragma once

#include "platform/network.h"
#include "stealing/matching.h"

namespace nudge {

/// What the top broker of a round decides for all nodes below it. A global round spans the cluster. A local round spans
/// one group of level 1, whose links are open, and waits for no other node.
struct RoundDecision {
  Horizon horizon;
  bool counts_whole_step_next = false;
  BalanceTarget target;
  float step_seconds = 0;  ///< The length of a perfectly balanced step.
  /// What any node may send to any other unasked, until the next global round.
  std::uint64_t max_push_bytes = 0;
  std::uint64_t push_reserve_bytes = 0;  ///< What each node keeps free for that.
  Duration report_delay{};               ///< Until the next round.
  bool is_last_of_step = false;          ///< The next step's release brings the next round forward.
  bool is_next_local = false;
  bool is_dormant = false;              ///< The next round waits for a RoundRequest.
  float local_pull_seconds = 0;         ///< How long a slow pull within a group takes.
  std::uint32_t local_round_count = 0;  ///< Since the last global round, this one included.
  NUDGE_FIELDS(horizon, counts_whole_step_next, target, step_seconds, max_push_bytes, push_reserve_bytes, report_delay,
               is_last_of_step, is_next_local, is_dormant, local_pull_seconds, local_round_count)
};

/// From a step's release to its first round.
[[nodiscard]] Duration get_first_round_delay(const RoundDecision& previous);

/// From the last round of a step until a node that still has movable work requests another one.
[[nodiscard]] Duration get_step_deadline(const RoundDecision& last, const LinkEstimate& link);

/// `elapsed` is the time since the `previous` decision. A bounded number of local rounds leads to a global one.
[[nodiscard]] RoundDecision decide_local_round(const GroupLoad& group, const LinkEstimate& link,
                                               const RoundDecision& previous, Duration elapsed);

/// Decides the global rounds. They come faster as the end of the horizon nears and as estimates prove wrong, and slower
/// while nobody has work. They end when a slow pull would no longer arrive within the step, and become dormant while no
/// move pays.
class RoundPacer {
 public:
  [[nodiscard]] RoundDecision decide_round(const GroupLoad& cluster, const LinkEstimate& link);
  [[nodiscard]] std::uint64_t get_round_count() const { return round_count_; }

  NUDGE_FIELDS(round_count_, recovery_step_, active_step_, was_dormant_, previous_step_, step_seconds_, idle_seconds_,
               slowest_pull_seconds_, slowest_local_pull_seconds_)

 private:
  [[nodiscard]] double choose_delay_seconds(const GroupLoad& cluster, const LinkEstimate& link) const;
  /// Whether a round after `delay_seconds` would find no work to move in this step.
  [[nodiscard]] bool is_last_round(const GroupLoad& cluster, const LinkEstimate& link, double delay_seconds) const;
  /// Returns true if no patch is worth moving, or none was pulled for a whole step.
  [[nodiscard]] bool update_dormancy(const GroupLoad& cluster);
  void plan_local_rounds(const GroupLoad& cluster, const LinkEstimate& link, RoundDecision& decision) const;

  std::uint64_t round_count_ = 0;
  Step recovery_step_;  ///< The first after a failure or restart. Re-runs can appear at any moment of it.
  Step active_step_;    ///< The last one in which patches were pulled, or the rounds started.
  bool was_dormant_ = true;
  Step previous_step_;      ///< The last round's horizon.
  float step_seconds_ = 0;  ///< The largest estimate at that horizon, since patches leave in the last step of a run.
  double idle_seconds_ = 0;
  float slowest_pull_seconds_ = 0;        ///< A decaying maximum.
  float slowest_local_pull_seconds_ = 0;  ///< A moving average of each step's maximum.
};

}  // namespace nudge
