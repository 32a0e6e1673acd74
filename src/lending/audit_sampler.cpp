#include "lending/audit_sampler.h"

#include <cmath>

#include "health/wait_meter.h"

namespace nudge {
namespace {

/// The default sample's executions, bytes and messages cost this share of the task time.
constexpr double kSampleBudgetShare = 0.002;
/// A sampled task runs when a worker is idle, or else this many steps later.
constexpr std::uint64_t kSampleDelaySteps = 2;
constexpr double kMessageEndsPerAudit = 4;
/// A loan's encoding has each written block whole, of which an audit would hold several copies.
constexpr std::uint64_t kMinSnapshotBytes = 1 << 20;

}  // namespace

void AuditSampler::set_partners(std::vector<NodeId> partners) {
  partners_ = std::move(partners);
  if (partners_.empty()) partners_.push_back(context_.messenger.get_self());
}

void AuditSampler::add_task_time(Duration cpu_time) { budget_seconds_ += kSampleBudgetShare * to_seconds(cpu_time); }

bool AuditSampler::is_sample_due() const {
  return context_.wait_meter.get_speed_meter().needs_audit() ||
         budget_seconds_ >= std::max(required_seconds_, kMessageEndsPerAudit * costs_.get_message_seconds());
}

void AuditSampler::select_activation(const ActivationTable& table) {
  if (table.get_live().empty() || awaits_task() || !is_sample_due()) return;
  Activation& activation = *table.get_live()[draw_index(table.get_live().size())];
  const std::lock_guard guard(activation.lock);
  activation.needs_ready_queue = true;
  selected_id_ = {activation.id.patch, activation.id.step + (activation.phase == Activation::Phase::kGated ? 0 : 1)};
  selected_stage_count_ = static_cast<std::uint32_t>(draw_index(std::max(activation.cost.previous_stage_count, 1U)));
}

Activation* AuditSampler::draw_activation(const ActivationTable& table) {
  if (Activation* selected = table.find_live(selected_id_)) {
    const std::lock_guard guard(selected->lock);
    return selected->cost.stage_count > selected_stage_count_ ? selected : nullptr;
  }
  return table.get_live().empty() ? nullptr : table.get_live()[draw_index(table.get_live().size())];
}

std::optional<double> AuditSampler::estimate_task_seconds(const Activation& activation, TaskIndex task) const {
  const std::optional<Duration> mean_time =
      core_.find_mean_task_time(activation.execution.get_graph().get_tasks()[task].kernel);
  if (!mean_time) return std::nullopt;
  // The task's own estimate is only a default if it was queued before its kernel had run.
  return std::max<double>(activation.tasks[task].estimated_seconds, to_seconds(*mean_time));
}

void AuditSampler::sample_task(const ActivationTable& table) {
  Activation* drawn = is_sample_due() ? draw_activation(table) : nullptr;
  if (drawn == nullptr) return;
  Activation& activation = *drawn;
  const std::lock_guard guard(activation.lock);
  if (activation.tasks.empty() || activation.phase != Activation::Phase::kInStage || activation.running_task_count > 0)
    return;
  if (activation.is_rerun() && !loans_.may_lend_reruns()) return;
  const auto task = static_cast<TaskIndex>(draw_index(activation.tasks.size()));
  if (activation.tasks[task].queue_entry == 0 || !activation.may_lend(task)) return;
  const std::optional<double> task_seconds = estimate_task_seconds(activation, task);
  if (!task_seconds) return;

  const NodeId partner = partners_[draw_index(partners_.size())];
  const std::uint64_t size_bytes = count_transfer_bytes(activation.execution, {&task, 1});
  if (size_bytes > loans_.count_free_bytes(partner)) return;
  const double cost_seconds = kMessageEndsPerAudit * costs_.get_message_seconds() +
                              2 * (*task_seconds + costs_.estimate_transfer_seconds(static_cast<double>(size_bytes)));
  TaskPriority priority = kInteriorPriority | make_stage_key(activation.id.step + kSampleDelaySteps, 0);
  if (SpeedMeter& speed_meter = context_.wait_meter.get_speed_meter(); speed_meter.needs_audit()) {
    speed_meter.count_audit();
    priority = 0;
    budget_seconds_ += cost_seconds;
  }
  // The budget is saved up for an expensive task, so that cheap ones do not take all of it.
  if (cost_seconds > budget_seconds_) {
    required_seconds_ = std::min(cost_seconds, 2 * budget_seconds_);
    return;
  }
  budget_seconds_ -= cost_seconds;
  const BufferChain encoded = size_bytes < kMinSnapshotBytes
                                  ? activation.execution.encode_for_tasks({&task, 1})
                                  : activation.execution.encode_task_snapshot(task, /*copies_whole_blocks=*/false);
  borrower_.add_own_tasks(loans_.start_audit(partner, activation, task, priority, encoded));
}

void AuditSampler::on_task_start(Activation& activation, TaskIndex task) {
  if (audit_fraction_ <= 0) return;
  if (std::ldexp(static_cast<double>(context_.platform.process.generate_random() >> 11U), -53) >= audit_fraction_)
    return;
  NodeId partner = partners_[draw_index(partners_.size())];
  // Both copies precede this node's next task, so they cannot accumulate as they would on a slow partner.
  if (loans_.count_free_bytes(partner) == 0 || !activation.may_lend(task)) partner = context_.messenger.get_self();
  const BufferChain snapshot = activation.execution.encode_task_snapshot(task, /*copies_whole_blocks=*/false);
  borrower_.add_own_tasks(loans_.start_audit(partner, activation, task, 0, snapshot));
}

}  // namespace nudge
