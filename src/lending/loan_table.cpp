#include "lending/loan_table.h"

#include <algorithm>

#include "health/wait_meter.h"

namespace nudge {
namespace {

/// Bounds the memory that loans take on both sides.
constexpr std::uint64_t kMaxBytesPerThief = 32 << 20;
/// Below that limit, they take this multiple of the node's patches and the extra bytes. Contributions can be far larger
/// than their patches.
constexpr std::uint64_t kMaxLoanBytesPerLiveByte = 4;
constexpr std::uint64_t kExtraBytesPerThief = 4 << 20;
/// A thief starts only when it has a whole message, so a message ends once its bytes cost as much as this many
/// messages.
constexpr double kMaxTransferInMessages = 16;
/// A thief that reports a larger slowdown gets no more time, so that a lost loan is always backed up soon.
constexpr double kMaxAwaitedSlowdown = 8;
/// The next epoch requeues the tasks of a failed thief. A fatal backup before that would end two nodes in one epoch.
constexpr Duration kFailedThiefBackupDelay = std::chrono::seconds(1);
constexpr TaskPriority kLowestPriority = ~TaskPriority{0};
constexpr std::uint8_t kOwnerPoison = 0;
constexpr std::uint8_t kThiefPoison = 0x7f;

}  // namespace

LoanTable::LoanTable(const EngineContext& context, Engine& engine, const LoanCosts& costs, LossHandler on_lost_loans)
    : context_(context), engine_(engine), costs_(costs), on_lost_loans_(std::move(on_lost_loans)) {}

void LoanTable::on_thief_failure(NodeId thief) {
  std::vector<ActivationId> activations;
  for (auto& [id, loan] : loans_) {
    if (loan.thief != thief) continue;
    loan.start_time = loan.due_time = context_.platform.clock.get_time() + kFailedThiefBackupDelay;
    for (const TaskRecord& record : loan.records) {
      if (record.is_on_thief && add_loss(loan, record)) activations.push_back(record.activation_id);
    }
  }
  on_lost_loans_(activations);
}

bool LoanTable::add_loss(const Loan& loan, const TaskRecord& record) {
  const bool is_awaited = record.activation != nullptr && record.activation->serial == record.serial;
  bool is_new = false;
  update_histories(record.activation_id.patch, [&](LoanHistory& history) {
    const std::size_t former_count = history.get_open_loss_count();
    is_new |= history.add_loss(record.key, record.activation_id.step);
    if (former_count >= LoanHistory::kRestrictingLossCount ||
        history.get_open_loss_count() < LoanHistory::kRestrictingLossCount)
      return;
    context_.platform.process.log(
        LogLevel::kWarning,
        fmt::format("two nodes have failed while they held tasks of patch {}, such as {}. Its tasks that have not "
                    "returned from another node since the first failure are no longer lent",
                    record.activation_id.patch, context_.application.get_kernel_name(record.key.identity.kernel)));
  });
  return is_new && (is_awaited || loan.state == Loan::State::kAudit);
}

void LoanTable::update_histories(PatchId patch, absl::FunctionRef<void(LoanHistory&)> function) {
  for (Activation* activation : engine_.get_table().find_patch(patch)) {
    const std::lock_guard guard(activation->lock);
    function(activation->loan_history);
  }
}

void LoanTable::add_results(NodeId thief, std::span<TaskResult> results) {
  for (TaskResult& result : results) add_result(thief, result);
  close_completed_loans();
}

void LoanTable::on_view(const ViewPointer& view, const std::set<NodeId>& failed_peers) {
  voter_protection_.on_view(view, context_.control);
  for (const auto& [id, loan] : loans_) {
    if (!view->find_rank(loan.thief)) on_thief_failure(loan.thief);
  }
  for (auto& [id, loan] : std::exchange(loans_, {})) {
    loan.is_reliable = false;
    if (view->find_rank(loan.thief) && !failed_peers.contains(loan.thief) && loan.unapplied_count > 0) {
      loans_.emplace(id, std::move(loan));
      continue;
    }
    for (const TaskRecord& record : loan.records) {
      if (record.activation != nullptr && record.activation->serial == record.serial) {
        engine_.get_core().requeue_lent_task(*record.activation, record.task.index);
      }
      if (record.is_on_thief) count_backup(loan, record);
    }
  }
}

void LoanTable::lend_tasks(const SafePoint& safe_point, NodeId thief, std::span<const TaskGroup> groups,
                           double slowdown, double busy_seconds) {
  const TimePoint now = context_.platform.clock.get_time();
  TimePoint due_time = now + from_seconds(busy_seconds + costs_.get_reply_seconds());
  while (!groups.empty()) {
    Loan& loan = loans_[next_id_] = {.thief = thief, .start_time = now};
    LoanMessage message;
    double transfer_seconds = 0;
    for (; !groups.empty() && transfer_seconds <= kMaxTransferInMessages * costs_.get_message_seconds();
         groups = groups.subspan(1)) {
      message.patches.push_back(add_group(safe_point, loan, groups.front()));
      transfer_seconds += costs_.estimate_transfer_seconds(static_cast<double>(groups.front().size_bytes));
      due_time += from_seconds(std::min(slowdown, kMaxAwaitedSlowdown) * groups.front().seconds);
    }
    loan.due_time = due_time += from_seconds(transfer_seconds);
    loan.unapplied_count = loan.missing_result_count = loan.records.size();
    context_.counters.tasks_lent += loan.records.size();
    context_.counters.steal_cpu_time += from_seconds(2 * costs_.get_message_seconds());
    context_.messenger.send(thief, message);
  }
}

LentPatch LoanTable::add_group(const SafePoint& safe_point, Loan& loan, const TaskGroup& group) {
  Activation& activation = *group.activation;
  NUDGE_CHECK(activation.running_task_count == 0);
  LentPatch patch{activation.execution.encode_for_tasks(group.tasks)};
  for (const TaskIndex index : group.tasks) {
    const LentTask task{next_id_++, index, engine_.get_core().get_priority(activation, index),
                        activation.tasks[index].estimated_seconds};
    engine_.get_core().lend_task(safe_point, activation, index);
    patch.tasks.push_back(task);
    loan.records.push_back(
        {task, activation.get_loan_key(index), activation.id, &activation, activation.serial, patch.encoded_execution});
    loan.first_priority = std::min(loan.first_priority, task.priority);
  }
  loan.size_bytes += group.size_bytes;
  return patch;
}

LentPatch LoanTable::start_audit(NodeId thief, Activation& activation, TaskIndex task, TaskPriority priority,
                                 const BufferChain& encoded) {
  const LentTask lent{next_id_++, task, priority};
  loans_[lent.id] = {.thief = thief,
                     .size_bytes = get_size_bytes(encoded),
                     .records = {{.task = lent,
                                  .key = activation.get_loan_key(task),
                                  .activation_id = activation.id,
                                  .encoded_execution = encoded,
                                  .is_on_owner = true}},
                     .missing_result_count = 2,
                     .state = Loan::State::kAudit};
  context_.messenger.send(thief, LoanMessage{{{encoded, {lent}, kThiefPoison}}});
  return {encoded, {lent}, kOwnerPoison};
}

std::optional<LentPatch> LoanTable::take_backup_task(std::optional<TaskPriority> next_priority) {
  if (next_priority) idle_since_.reset();
  if (loans_.empty()) return std::nullopt;
  const TimePoint now = context_.platform.clock.get_time();
  if (!next_priority && !idle_since_) idle_since_ = now;
  const TaskPriority end_priority = next_priority.value_or(kLowestPriority);
  for (auto& [id, loan] : loans_) {
    if (loan.first_priority >= end_priority || now < loan.due_time) continue;
    // Other work gives way only to a loan that has taken twice its time.
    if (next_priority && now < loan.due_time + (loan.due_time - loan.start_time)) continue;
    const std::optional<std::size_t> index = find_backup_index(loan, end_priority);
    if (!index) {
      loan.first_priority = end_priority;
      continue;
    }
    TaskRecord& record = loan.records[*index];
    if (now < get_backup_time(loan, record)) continue;
    record.is_on_owner = true;
    ++loan.missing_result_count;
    return LentPatch{record.encoded_execution, {record.task}};
  }
  return std::nullopt;
}

TimePoint LoanTable::get_backup_time(const Loan& loan, const TaskRecord& record) const {
  // A backup that is running when the result arrives delays its successors, by at most the time waited before it.
  return std::max(loan.due_time, idle_since_.value_or(loan.due_time)) + from_seconds(record.task.estimated_seconds);
}

std::optional<TimePoint> LoanTable::find_backup_time() const {
  std::optional<TimePoint> time;
  for (const auto& [id, loan] : loans_) {
    if (const std::optional<std::size_t> index = find_backup_index(loan, kLowestPriority)) {
      time = std::min(time.value_or(TimePoint::max()), get_backup_time(loan, loan.records[*index]));
    }
  }
  return time;
}

std::optional<std::size_t> LoanTable::find_backup_index(const Loan& loan, TaskPriority end_priority) {
  for (std::size_t index = loan.records.size(); index-- > 0;) {
    const TaskRecord& record = loan.records[index];
    if (record.activation != nullptr && !record.is_on_owner && record.task.priority < end_priority) return index;
  }
  return std::nullopt;
}

std::uint64_t LoanTable::count_free_bytes(NodeId thief) const {
  if (std::ranges::count(voter_protection_.get_protected_voters(), thief) > 0) return 0;
  std::uint64_t free_bytes = std::min(
      kMaxBytesPerThief, kMaxLoanBytesPerLiveByte * engine_.get_table().get_live_bytes() + kExtraBytesPerThief);
  for (const auto& [id, loan] : loans_) {
    if (loan.thief != thief) continue;
    if (loan.state == Loan::State::kCancelled) return 0;
    free_bytes -= std::min(free_bytes, loan.size_bytes);
  }
  return free_bytes;
}

void LoanTable::add_result(NodeId source, TaskResult& result) {
  auto found = loans_.upper_bound(result.id);
  if (found == loans_.begin()) return;
  auto& [first_id, loan] = *--found;
  if (result.id - first_id >= loan.records.size() || (source != NodeId{} && source != loan.thief)) return;
  TaskRecord& record = loan.records[result.id - first_id];
  if (!std::exchange(source == NodeId{} ? record.is_on_owner : record.is_on_thief, false)) return;

  --loan.missing_result_count;
  if (result.is_lost && add_loss(loan, record)) on_lost_loans_({record.activation_id});
  if (const NodeId thief = result.last_thief.value_or(source);
      !result.is_cancelled && thief != NodeId{} && thief != context_.messenger.get_self()) {
    update_histories(record.activation_id.patch, [&](LoanHistory& history) { history.add_return(record.key, thief); });
  }
  SpeedMeter& speed_meter = context_.wait_meter.get_speed_meter();
  if (source == NodeId{}) {
    speed_meter.add_comparison(loan.thief, result.cpu_time, record.cpu_time);
  } else if (record.first_hash) {
    speed_meter.add_comparison(loan.thief, record.cpu_time, result.cpu_time);
  } else if (!result.is_lost) {
    speed_meter.add_estimate(from_seconds(record.task.estimated_seconds), result.cpu_time);
  }
  const bool replaces_lost_task = source == NodeId{} && !record.is_on_thief && !record.first_hash;
  if (!result.is_cancelled) use_result(loan, record, result);
  if (result.is_cancelled || replaces_lost_task) count_backup(loan, record);
}

void LoanTable::count_backup(const Loan& loan, const TaskRecord& record) {
  if (record.first_hash && loan.state != Loan::State::kAudit)
    engine_.get_core().count_tasks({record.key.identity.kernel, 1, record.cpu_time});
}

void LoanTable::close_completed_loans() {
  for (auto& [first_id, loan] : loans_) {
    if (loan.state != Loan::State::kLent || loan.unapplied_count > 0) continue;
    if (std::ranges::none_of(loan.records, &TaskRecord::is_on_thief)) continue;
    loan.state = Loan::State::kCancelled;
    context_.messenger.send(loan.thief, CancelMessage{first_id, first_id + loan.records.size()});
  }
  std::erase_if(loans_, [](const auto& entry) {
    const Loan& loan = entry.second;
    return loan.unapplied_count == 0 && (loan.missing_result_count == 0 || !loan.is_reliable);
  });
}

void LoanTable::use_result(Loan& loan, TaskRecord& record, TaskResult& result) {
  Activation* activation = std::exchange(record.activation, nullptr);
  if (activation != nullptr) --loan.unapplied_count;
  // The activation then stays unfinished, so its step cannot commit.
  if (result.error) return report_failure(record, result.error);
  if (record.first_hash.value_or(result.effects_hash) != result.effects_hash)
    return report_failure(record, std::nullopt);
  record.first_hash = result.effects_hash;
  record.cpu_time = result.cpu_time;
  if (activation == nullptr || activation->serial != record.serial) return;
  if (loan.unapplied_count == 0)
    context_.trace.add_request(RequestKind::kLoan, activation->id.step, loan.start_time, loan.thief);
  try {
    apply_block_effects(activation->execution, record.task.index, result.effects);
  } catch (const Error& error) {
    return report_failure(
        record,
        fmt::format("{} has an invalid result: {}",
                    activation->execution.describe_task(context_.application, record.task.index), error.what()));
  }
  // Messages are retained until the commit, and must not keep the whole frame alive.
  for (PatchMessage& message : result.effects.outputs.messages) {
    message.payload = Buffer::copy_from(message.payload.get_bytes());
  }
  engine_.get_core().finish_lent_task(*activation, record.task.index, result.effects.outputs, result.cpu_time);
  engine_.schedule_effects();
}

void LoanTable::report_failure(const TaskRecord& record, const std::optional<std::string>& error) {
  auto execution = decode<PatchExecution>(record.encoded_execution);
  if (error) return engine_.fail_step(execution.get_id().step, *error);
  engine_.fail_run(
      fmt::format("{} is nondeterministic: its executions on two nodes disagree",
                  execution.describe_call(
                      context_.application,
                      fmt::format("task {}({})", context_.application.get_kernel_name(record.key.identity.kernel),
                                  record.key.identity.argument))));
}

}  // namespace nudge
