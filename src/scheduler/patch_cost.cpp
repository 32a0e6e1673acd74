#include "scheduler/patch_cost.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/hash.h"

namespace nudge {
namespace {

constexpr float kMinTaskSeconds = 1e-7F;
/// The estimate for a kernel that this node has never run.
constexpr float kUnknownTaskSeconds = 1e-3F;
constexpr std::uint8_t kMaxSampleCount = 4;
constexpr float kMaxPredictorSampleCount = 128;
constexpr float kRunCountWeight = 0.25F;
/// A task whose average falls below this is forgotten.
constexpr float kMinRunsPerStep = 0.05F;

/// A scaled estimate stays below this multiple of the node's longest task, as one slow measurement can give any ratio.
constexpr float kMaxScaledTaskFactor = 2;

/// An overrun is a task that is this long, and this many times longer than its estimate.
constexpr float kMinOverrunSeconds = 2e-3F;
constexpr float kOverrunFactor = 2.5F;
constexpr std::uint32_t kDistrustedTaskCount = 32;

/// The high bits of a task order.
enum class OrderClass : std::uint8_t { kLongChain, kProbe, kCheap, kUnknown, kLendable };
constexpr unsigned kOrderClassShift = 29;

std::uint32_t make_order(OrderClass order_class, std::uint32_t key) {
  return static_cast<std::uint32_t>(order_class) << kOrderClassShift | key >> (32 - kOrderClassShift);
}

float get_relative_error(float left, float right) { return std::max(left, right) / std::min(left, right) - 1; }

/// Finds the tasks of one stage in a history, and adds the new ones.
class HistoryLookup {
 public:
  explicit HistoryLookup(decltype(PatchCost::history)& history) : history_(history) {}

  /// Searches from `first_index` on, cyclically: tasks usually recur in the same order. Once that has cost more than
  /// building an index, it builds one.
  std::uint32_t find_or_add_task(TaskIdentity identity, std::size_t first_index) {
    const std::size_t size = history_.size();
    if (first_index < size && history_[first_index].identity == identity)
      return static_cast<std::uint32_t>(first_index);
    std::size_t index = size;
    if (indices_ || compared_count_ > kComparisonsPerIndexEntry * size) {
      index = find_indexed_task(identity);
    } else {
      for (std::size_t count = 0, next = first_index; count < size && index == size;
           ++count, ++next, ++compared_count_) {
        if (next >= size) next = 0;
        if (history_[next].identity == identity) index = next;
      }
    }
    if (index == size) history_.push_back({.identity = identity});
    return static_cast<std::uint32_t>(index);
  }

 private:
  static constexpr std::size_t kComparisonsPerIndexEntry = 32;

  /// A new task gets the next index.
  std::size_t find_indexed_task(TaskIdentity identity) {
    if (!indices_) indices_.emplace();
    for (std::size_t index = indices_->size(); index < history_.size(); ++index)
      indices_->try_emplace(std::pair(history_[index].identity.kernel, history_[index].identity.argument), index);
    return indices_->try_emplace(std::pair(identity.kernel, identity.argument), history_.size()).first->second;
  }

  decltype(PatchCost::history)& history_;
  std::size_t compared_count_ = 0;
  std::optional<absl::flat_hash_map<std::pair<std::uint32_t, std::uint64_t>, std::size_t>> indices_;
};

}  // namespace

void InheritedCostPredictor::add_sample(float parent_seconds, float seconds) {
  sample_count_ = std::min(sample_count_ + 1, kMaxPredictorSampleCount);
  mean_ += (seconds - mean_) / sample_count_;
  if (parent_seconds == 0) return;
  pair_count_ = std::min(pair_count_ + 1, kMaxPredictorSampleCount);
  const float parent_deviation = parent_seconds - parent_mean_;
  parent_mean_ += parent_deviation / pair_count_;
  child_mean_ += (seconds - child_mean_) / pair_count_;
  parent_variance_ += (parent_deviation * (parent_seconds - parent_mean_) - parent_variance_) / pair_count_;
  covariance_ += (parent_deviation * (seconds - child_mean_) - covariance_) / pair_count_;
}

float InheritedCostPredictor::predict_seconds(float parent_seconds) const {
  constexpr float kMinPairCount = 16;
  if (parent_seconds == 0 || pair_count_ < kMinPairCount) return mean_;
  const float slope = parent_variance_ > 0 ? std::clamp(covariance_ / parent_variance_, 0.0F, 1.0F) : 0;
  return std::max(child_mean_ + slope * (parent_seconds - parent_mean_), kMinTaskSeconds);
}

PatchCost CostModel::create_cost(const PatchCost* parent) {
  PatchCost cost;
  if (parent == nullptr) return cost;
  cost.stage_count = parent->stage_count;
  for (const TaskHistory& task : parent->history) {
    const float runs_per_step = task.runs_per_step > 0 ? task.runs_per_step : static_cast<float>(task.run_count);
    cost.history.push_back({.identity = task.identity,
                            .seconds = task.seconds,
                            .runs_per_step = runs_per_step,
                            .transfer_bytes = task.transfer_bytes});
  }
  return cost;
}

void CostModel::begin_step(PatchId /*patch*/, Step /*step*/, PatchCost& cost) {
  cost.is_measured = false;
  if (cost.stage_count > 0) cost.previous_stage_count = std::exchange(cost.stage_count, 0);
  cost.measured_seconds = cost.predicted_seconds = 0;
}

void CostModel::begin_stage(PatchCost& cost, std::span<const TaskIdentity> tasks, std::uint64_t transfer_bytes) {
  std::size_t next_index = cost.stage_tasks.empty() ? 0 : cost.stage_tasks.back().history_index + 1;
  erase_all(cost.stage_tasks);
  cost.stage_count += tasks.empty() ? 0 : 1;
  cost.stage_seconds = 0;
  float probe_seconds = 0;
  HistoryLookup lookup(cost.history);
  for (const TaskIdentity& identity : tasks) {
    const std::uint32_t history_index = lookup.find_or_add_task(identity, next_index);
    const float seconds = estimate_task_seconds(cost.history[history_index]);
    if (cost.stage_tasks.empty() || seconds < probe_seconds) {
      probe_seconds = seconds;
      cost.probe_index = static_cast<std::uint32_t>(cost.stage_tasks.size());
    }
    cost.stage_seconds += seconds;
    cost.history[history_index].transfer_bytes = static_cast<float>(transfer_bytes) / static_cast<float>(tasks.size());
    cost.stage_tasks.push_back({.history_index = history_index});
    next_index = history_index + 1;
  }
}

bool CostModel::finish_task(PatchId /*patch*/, PatchCost& cost, std::size_t task_index, Duration cpu_time) {
  const float seconds = std::max(static_cast<float>(to_seconds(cpu_time)), kMinTaskSeconds);
  TaskHistory& task = cost.history.at(cost.stage_tasks.at(task_index).history_index);
  const bool is_first_task = !cost.is_measured;
  if (task.run_count++ == 0) {
    cost.measured_seconds += seconds;
    cost.predicted_seconds += estimate_task_seconds(task);
  }
  if (seconds > kMinOverrunSeconds && seconds > kOverrunFactor * estimate_task_seconds(task)) {
    distrusted_task_count_ = kDistrustedTaskCount;
  } else if (distrusted_task_count_ > 0) {
    --distrusted_task_count_;
  }
  update_history(task, seconds);
  longest_task_seconds_ = std::max(longest_task_seconds_, seconds);
  cost.is_measured = true;
  return is_first_task && (estimate_cost_change(cost) != 1 || task.sample_count == 1);
}

void CostModel::finish_step(PatchCost& cost) {
  erase_all(cost.stage_tasks);
  for (TaskHistory& task : cost.history) {
    const float weight = task.runs_per_step == 0 ? 1 : kRunCountWeight;
    task.runs_per_step += weight * (static_cast<float>(std::exchange(task.run_count, 0)) - task.runs_per_step);
  }
  const auto is_rare = [](const TaskHistory& task) { return task.runs_per_step < kMinRunsPerStep; };
  cost.history.erase(std::ranges::remove_if(cost.history, is_rare).begin(), cost.history.end());
}

std::uint32_t CostModel::get_task_order(PatchId patch, const PatchCost& cost, std::size_t task_index) const {
  const auto random_key = static_cast<std::uint32_t>(mix_bits(patch.value));
  const TaskHistory& task = cost.history.at(cost.stage_tasks.at(task_index).history_index);
  const float seconds = cost.stage_seconds * estimate_cost_change(cost);
  // Non-negative floats order as their bits do. The low bits of a key keep the tasks of one patch together.
  const std::uint32_t cost_key = std::bit_cast<std::uint32_t>(seconds) << 1U;
  const bool is_cheap =
      seconds < cheap_seconds_per_byte_ * task.transfer_bytes * static_cast<float>(cost.stage_tasks.size());
  // Within a factor of 4 the order of probes is random, so that the first measurements sample the whole node.
  if (!cost.is_measured && task_index == cost.probe_index) return get_probe_order(seconds) | random_key >> 10U;
  if (is_cheap) return make_order(OrderClass::kCheap, (cost_key & 0xffff0000U) | random_key >> 16U);
  const std::uint32_t task_key = std::bit_cast<std::uint32_t>(estimate_stage_task_seconds(cost, task_index)) << 1U;
  return make_order(task.sample_count > 0 ? OrderClass::kLendable : OrderClass::kUnknown,
                    (~task_key & 0xffff0000U) | random_key >> 16U);
}

std::uint32_t CostModel::get_probe_order(float patch_seconds) {
  return make_order(OrderClass::kProbe, (std::bit_cast<std::uint32_t>(patch_seconds) << 1U) & 0xfe000000U);
}

std::uint32_t CostModel::get_long_chain_order(float chain_seconds) {
  return make_order(OrderClass::kLongChain, ~(std::bit_cast<std::uint32_t>(chain_seconds) << 1U));
}

float CostModel::estimate_stage_task_seconds(const PatchCost& cost, std::size_t task_index) const {
  const TaskHistory& task = cost.history.at(cost.stage_tasks.at(task_index).history_index);
  const float seconds = estimate_task_seconds(task);
  if (task.run_count > 0) return seconds;
  return std::min(seconds * estimate_cost_change(cost),
                  std::max(seconds, kMaxScaledTaskFactor * longest_task_seconds_));
}

float CostModel::estimate_cost_change(const PatchCost& cost) const {
  if (cost.predicted_seconds == 0) return 1;
  return is_outlier(cost.measured_seconds, cost.predicted_seconds) ? cost.measured_seconds / cost.predicted_seconds : 1;
}

float CostModel::estimate_task_seconds(const TaskHistory& task) const {
  if (task.sample_count > 0) return task.seconds;
  const auto predictor = predictors_by_kernel_.find(task.identity.kernel);
  if (predictor != predictors_by_kernel_.end()) return predictor->second.predict_seconds(task.seconds);
  return task.seconds > 0 ? task.seconds : kUnknownTaskSeconds;
}

bool CostModel::is_outlier(float measured_seconds, float predicted_seconds) const {
  return get_relative_error(measured_seconds, predicted_seconds) > std::max(0.5F, 5 * median_error_);
}

void CostModel::update_history(TaskHistory& task, float seconds) {
  // A task that runs many times a step, as in a solver, is averaged over a quarter of a step. Its estimate is
  // multiplied by the run count, so a short average would make noise look like imbalance.
  const float run_count = std::max(task.runs_per_step, static_cast<float>(task.run_count));
  const auto max_sample_count = static_cast<std::uint8_t>(std::clamp<float>(run_count / 4, kMaxSampleCount, 250));
  if (task.sample_count == 0) {
    predictors_by_kernel_[task.identity.kernel].add_sample(task.seconds, seconds);
  } else {
    // A long average starts again only at the first run of a step, where costs change.
    const bool may_restart = max_sample_count == kMaxSampleCount || task.run_count == 1;
    if (may_restart && is_outlier(seconds, task.seconds)) task.sample_count = 0;
    constexpr float kMedianStep = 1.001F;
    median_error_ *= get_relative_error(seconds, task.seconds) > median_error_ ? kMedianStep : 1 / kMedianStep;
    median_error_ = std::max(median_error_, 0.01F);
  }
  task.sample_count = std::min<std::uint8_t>(task.sample_count + 1, max_sample_count);
  task.seconds += (seconds - task.seconds) / static_cast<float>(task.sample_count);
}

}  // namespace nudge
