// Turns an application's deadlock into a failure that names the waiting tasks.
#pragma once

#include <cereal/types/variant.hpp>
#include <string>
#include <variant>

#include "collective/tree_request.h"
#include "engine/dispatcher.h"
#include "recovery/finished_step_check.h"

namespace nudge {

/// While nothing commits, the root polls the tree. The run is deadlocked if, over consecutive polls, no worker has run
/// anything, no message of the computation was in transit, and the oldest unfinished step waits for an input.
/// The polls also find the earliest StepFailure, which ends the run once no node has work of an earlier step.
class DeadlockDetector {
 public:
  DeadlockDetector(const EngineContext& context, Engine& engine, const Dispatcher& dispatcher, Duration poll_interval);

  void on_view(const View& view);
  void on_commit();

 private:
  struct Activity {
    bool is_busy = false;
    std::uint64_t started_job_count = 0;
    std::int64_t messages_in_transit = 0;
    Step oldest_step = kMaxStep;  ///< Of unfinished work.
    bool is_oldest_gated = false;
    /// Selects the description that most likely shows the cause: the earliest stage that lacks a message is lowest.
    std::uint32_t wait_rank = ~0U;
    std::string description;
    std::optional<StepFailure> failure;

    void merge_result(const Activity& other);
    friend bool operator==(const Activity&, const Activity&) = default;
    NUDGE_FIELDS(is_busy, started_job_count, messages_in_transit, oldest_step, is_oldest_gated, wait_rank, description,
                 failure)
  };

  void start_poll();
  void evaluate_activity(const Activity& activity);
  /// Reports a violation in the steps before `step` instead of `reason`.
  void fail_run(Step step, const std::string& reason);
  [[nodiscard]] Activity measure_activity() const;

  const EngineContext& context_;
  Engine& engine_;
  const Dispatcher& dispatcher_;
  Duration poll_interval_;
  TreePosition tree_;
  TreeRequest<std::monostate, Activity, MessageTraits{Protocol::kDeadlock, 1}> poll_request_;
  FinishedStepCheck finished_step_check_;
  bool is_polling_ = false;
  Activity previous_activity_;
  int unchanged_poll_count_ = 0;
  Timer poll_timer_;
};

}  // namespace nudge
