// On the root: compares the steps of a recomputation with their commits, and logs its progress.
#pragma once

#include <deque>

#include "engine/engine_context.h"
#include "recovery/commit_lookup.h"
#include "recovery/recovery_timeouts.h"

namespace nudge {

class RecomputationVerifier {
 public:
  RecomputationVerifier(const EngineContext& context, const RecoveryTimeouts& timeouts)
      : context_(context),
        lookup_(context.platform.clock, context.control, CommitLookup::Direction::kForward,
                timeouts.read_retry_interval) {}

  void on_view();
  /// All members have begun the epoch from the same checkpoint, so that it may now advance.
  void on_recovery_complete();
  /// See StorageCallbacks::on_recomputed_step.
  void add_step(CommitRecord computed, bool is_stored);

 private:
  struct ComputedStep {
    CommitRecord record;
    bool is_stored = false;
  };

  void verify_next_steps();
  void accept_first_step();

  const EngineContext& context_;
  CommitLookup lookup_;
  std::deque<ComputedStep> queued_steps_;
  std::vector<ReductionResult> awaited_reductions_;  ///< Of the last proposed checkpoint.
  bool can_verify_ = false;
};

}  // namespace nudge
