// The rules of brokered stealing that can be turned off, to measure what each one gains.
#pragma once

namespace nudge {

/// All are on by default. journal/stealing-policy.md has the measurements.
struct StealingRules {
  bool prices_moves = true;
  bool infers_cost_changes = true;
  bool weighs_halo_cut = true;
  bool defragments = true;
};

}  // namespace nudge
