// The root broker's decisions: how tightly to balance, and when the next round follows.
#pragma once

#include "platform/network.h"
#include "stealing/matching.h"

namespace nudge {

/// What the root decides for the whole cluster in one round.
struct RoundDecision {
  Horizon horizon;
  bool counts_whole_step_next = false;
  BalanceTarget target;
  float step_seconds = 0;  ///< The length of a perfectly balanced step.
  float max_memory_fraction = 0;
  Duration report_delay{};  ///< Until the next round.
  NUDGE_FIELDS(horizon, counts_whole_step_next, target, step_seconds, max_memory_fraction, report_delay)
};

/// Rounds come faster as the end of the horizon nears and as estimates prove wrong, and slower while nobody has work.
class RoundPacer {
 public:
  [[nodiscard]] RoundDecision decide_round(const GroupLoad& cluster, const LinkEstimate& link);

 private:
  [[nodiscard]] double choose_delay_seconds(const GroupLoad& cluster, const LinkEstimate& link) const;

  Step first_step_;     ///< Of this epoch. Its estimates are guesses, and re-runs can appear at any moment.
  Step previous_step_;  ///< The last round's horizon.
  double idle_seconds_ = 0;
  float stall_seconds_ = 0;  ///< The expected length of the worst stall among one round's migrations.
};

}  // namespace nudge
