#include "lending/load_meter.h"

#include <algorithm>
#include <cmath>

namespace nudge {
namespace {

/// The slowdown is averaged over this much task time per worker, which is long against a single stall.
constexpr double kSlowdownWindowSeconds = 1;
/// A task that has overrun its estimate is expected to go on for this share of the overrun. Most overruns are stalls.
constexpr double kContinuedOverrunShare = 0.25;
/// Inline patches cannot be lent, so their load need not be exact. A walk over thousands stops the workers for longer
/// than their step should take.
constexpr std::size_t kInlineSampleCount = 512;
constexpr double kMaxNegligibleQueuedShare = 0.05;

bool has_blocked_compute_task(const Activation& activation) {
  for (TaskIndex task = 0; task < activation.tasks.size(); ++task) {
    const PatchExecution& execution = activation.execution;
    if (activation.tasks[task].is_compute && !execution.is_task_done(task) && !execution.is_task_ready(task))
      return true;
  }
  return false;
}

}  // namespace

void LoadMeter::add_tasks(Duration cpu_time, Duration elapsed_time) {
  elapsed_seconds_ += to_seconds(elapsed_time);
  cpu_seconds_ += to_seconds(cpu_time);
  unpredicted_seconds_ += to_seconds(cpu_time);
  const double window_seconds = kSlowdownWindowSeconds * static_cast<double>(worker_count_);
  if (cpu_seconds_ > window_seconds) elapsed_seconds_ *= window_seconds / std::exchange(cpu_seconds_, window_seconds);
}

double LoadMeter::get_slowdown() const {
  // The prior of 1 keeps a stall during the first tasks from counting as a slow node.
  const double prior_seconds = std::max(0.0, kSlowdownWindowSeconds / 8 - cpu_seconds_);
  return std::max(1.0, (elapsed_seconds_ + prior_seconds) / (cpu_seconds_ + prior_seconds));
}

std::size_t LoadMeter::count_idle_workers() const {
  return worker_count_ - std::ranges::count_if(core_.get_workers().get_all(), [](const WorkerState& worker) {
           return worker.running_seconds.load(std::memory_order_relaxed) > 0;
         });
}

double LoadMeter::estimate_running_seconds(TimePoint now) const {
  double seconds = 0;
  for (const WorkerState& worker : core_.get_workers().get_all()) {
    const double estimated_seconds = worker.running_seconds.load(std::memory_order_relaxed);
    if (estimated_seconds == 0) continue;
    const Duration elapsed_time = now - worker.task_start_time.load(std::memory_order_relaxed);
    const double remaining_seconds = estimated_seconds - to_seconds(elapsed_time) / get_slowdown();
    seconds += std::max(remaining_seconds, -kContinuedOverrunShare * remaining_seconds);
  }
  return seconds;
}

std::optional<double> LoadMeter::estimate_inline_seconds() const {
  const ActivationTable& table = core_.get_table();
  const auto weight = static_cast<double>(table.get_sample_stride(kInlineSampleCount));
  if (weight == 1) return std::nullopt;
  double inline_seconds = 0;
  double queued_seconds = unpredicted_seconds_;
  table.visit_sample(
      [&](const Activation& activation) {
        (activation.runs_inline ? inline_seconds : queued_seconds) += weight * activation.load.task_seconds;
      },
      kInlineSampleCount);
  return queued_seconds < kMaxNegligibleQueuedShare * inline_seconds ? std::optional(inline_seconds) : std::nullopt;
}

PredictedLoad LoadMeter::predict_load(const LoanCosts& costs) {
  const SafePoint safe_point = core_.enter_safe_point();
  const std::optional<double> inline_seconds = estimate_inline_seconds();
  unpredicted_seconds_ = 0;
  if (inline_seconds) return {.task_seconds = CompactFloat(*inline_seconds), .slowdown = CompactFloat(get_slowdown())};
  const auto weight = static_cast<double>(core_.get_table().get_sample_stride());
  double task_seconds = 0;
  double lendable_seconds = 0;
  // Sums over the lendable tasks, weighted by their seconds.
  double gain_sum = 0;
  double stage_count_sum = 0;
  core_.get_table().visit_sample([&](const Activation& activation) {
    if (activation.runs_inline) {
      task_seconds += weight * activation.load.task_seconds;
      return;
    }
    const PatchCost& cost = activation.cost;
    const CostModel& model = core_.get_workers().get_worker(activation.worker_index).cost_model;
    for (const TaskHistory& task : cost.history) {
      const double seconds = model.estimate_task_seconds(task);
      const double step_seconds = weight * seconds * task.estimate_run_count();
      task_seconds += step_seconds;
      if (!costs.is_profitable(seconds, task.transfer_bytes)) continue;
      lendable_seconds += step_seconds;
      gain_sum += step_seconds * seconds / costs.estimate_transfer_seconds(task.transfer_bytes);
      stage_count_sum += step_seconds * std::max({cost.stage_count, cost.previous_stage_count, 1U});
    }
  });
  PredictedLoad load{.task_seconds = CompactFloat(task_seconds), .slowdown = CompactFloat(get_slowdown())};
  if (lendable_seconds == 0) return load;
  const double stage_count = stage_count_sum / lendable_seconds;
  // A thief gets at most half of a stage's work.
  if (lendable_seconds / stage_count < 2 * costs.get_min_loan_seconds()) return load;
  load.lendable_seconds = CompactFloat(lendable_seconds);
  load.transfer_share = CompactFloat(lendable_seconds / gain_sum / get_slowdown());
  load.message_seconds = CompactFloat(2 * costs.get_message_seconds() * stage_count / get_slowdown());
  return load;
}

StageKey LoadMeter::find_blocked_stage() const {
  const SafePoint safe_point = core_.enter_safe_point();
  StageKey stage = kMaxStageKey;
  core_.get_table().visit_sample([&](const Activation& activation) {
    const bool is_gated = activation.phase == Activation::Phase::kGated;
    stage = std::min(stage, make_stage_key(activation.id.step + (is_gated ? 0 : 1), 0));
    if (activation.runs_inline || activation.phase != Activation::Phase::kInStage || get_stage_key(activation) >= stage)
      return;
    if (!activation.execution.is_awaiting_reduction() && !activation.execution.is_awaiting_message()) return;
    stage = get_stage_key(activation) + (has_blocked_compute_task(activation) ? 0 : 1);
  });
  return stage;
}

}  // namespace nudge
