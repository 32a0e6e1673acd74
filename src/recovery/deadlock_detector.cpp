#include "recovery/deadlock_detector.h"

#include <algorithm>
#include <tuple>

namespace nudge {
namespace {

constexpr int kRequiredUnchangedPolls = 2;
constexpr std::uint32_t kReductionWaitRank = ~0U - 1;

}  // namespace

void DeadlockDetector::Activity::merge_result(const Activity& other) {
  is_busy |= other.is_busy;
  started_job_count += other.started_job_count;
  messages_in_transit += other.messages_in_transit;
  if (other.failure && (!failure || *other.failure < *failure)) failure = other.failure;
  if (other.oldest_step <= oldest_step) {
    is_oldest_gated = other.is_oldest_gated || (is_oldest_gated && other.oldest_step == oldest_step);
  }
  const auto get_rank = [](const Activity& activity) {
    return std::forward_as_tuple(activity.oldest_step, activity.wait_rank, activity.description);
  };
  if (get_rank(other) >= get_rank(*this)) return;
  oldest_step = other.oldest_step;
  wait_rank = other.wait_rank;
  description = other.description;
}

DeadlockDetector::DeadlockDetector(const EngineContext& context, Engine& engine, const Dispatcher& dispatcher,
                                   Duration poll_interval)
    : context_(context),
      engine_(engine),
      dispatcher_(dispatcher),
      poll_interval_(poll_interval),
      poll_request_(context.messenger, tree_,
                    [this](std::monostate, const auto& callback) { callback(measure_activity()); }),
      finished_step_check_(context.messenger, tree_, engine.get_window()),
      poll_timer_(context.platform.clock, [this] { start_poll(); }) {}

void DeadlockDetector::on_view(const View& view) {
  tree_ = find_tree_position(view, context_.messenger.get_self());
  is_polling_ = false;
  poll_timer_.cancel();
  on_commit();
}

void DeadlockDetector::on_commit() {
  unchanged_poll_count_ = 0;
  if (!tree_.parent && !is_polling_ && tree_.subtree_end > 0) poll_timer_.start(poll_interval_);
}

void DeadlockDetector::start_poll() {
  is_polling_ = true;
  poll_request_.send_request({}, [this](const Activity& activity) { evaluate_activity(activity); });
}

void DeadlockDetector::evaluate_activity(const Activity& activity) {
  is_polling_ = false;
  const bool is_settled =
      activity.messages_in_transit == 0 && context_.control.get_status().state == RunState::kRunning;
  const bool is_at_failure = activity.failure && activity.failure->step <= activity.oldest_step;
  if (is_settled && is_at_failure && engine_.get_window().is_committed_before(activity.failure->step)) {
    return fail_run(activity.failure->step, activity.failure->reason);
  }
  const bool is_stuck =
      is_settled && !is_at_failure && !activity.is_busy && !activity.is_oldest_gated && !activity.description.empty();
  unchanged_poll_count_ = is_stuck && activity == previous_activity_ ? unchanged_poll_count_ + 1 : 0;
  previous_activity_ = activity;
  if (unchanged_poll_count_ < kRequiredUnchangedPolls) return poll_timer_.start(poll_interval_);
  fail_run(activity.oldest_step,
           fmt::format("step {} is deadlocked: an input is never sent, or the waits form a cycle.\n{}",
                       activity.oldest_step, activity.description));
}

void DeadlockDetector::fail_run(Step step, const std::string& reason) {
  is_polling_ = true;
  finished_step_check_.check_steps_before(step, [this, reason](const std::optional<std::string>& violation) {
    engine_.fail_run(violation.value_or(reason));
  });
}

DeadlockDetector::Activity DeadlockDetector::measure_activity() const {
  const EngineCore& core = engine_.get_core();
  const SafePoint safe_point = core.enter_safe_point();
  Activity activity{.is_busy = !dispatcher_.are_all_workers_idle() || engine_.has_pending_work(),
                    .started_job_count = dispatcher_.get_started_job_count(),
                    .failure = engine_.get_step_failure()};
  for (const Protocol protocol :
       {Protocol::kRouting, Protocol::kReduction, Protocol::kMigration, Protocol::kRecovery, Protocol::kStealing}) {
    activity.messages_in_transit += context_.messenger.get_send_surplus(protocol);
  }
  activity.oldest_step = core.get_table().get_oldest_step();
  if (const auto key = engine_.find_awaited_commit_reduction()) {
    activity.oldest_step = std::min(activity.oldest_step, key->step);
  }
  if (activity.is_busy) return activity;
  activity.is_oldest_gated = std::ranges::any_of(core.get_table().get_live(), [&](const Activation* live) {
    return live->id.step == activity.oldest_step && live->phase == Activation::Phase::kGated;
  });
  activity.description = engine_.describe_waiting_tasks();
  if (!activity.description.empty()) activity.wait_rank = kReductionWaitRank;
  for (const PatchExecution& execution : core.list_waiting_executions()) {
    if (!execution.is_awaiting_message() || execution.get_id().step != activity.oldest_step) continue;
    activity.wait_rank = std::min(activity.wait_rank, execution.get_stage_info().stage_index);
  }
  return activity;
}

}  // namespace nudge
