#include "engine/worker_ledger.h"

namespace nudge {
namespace {

/// Storing must overlap the step, so records leave in small portions.
constexpr std::uint64_t kDueLedgerBytes = 256 << 10;
/// Beyond this the worker waits for the node lock, and so notices congestion.
constexpr std::uint64_t kMaxLedgerBytes = 2 << 20;
/// For the map entry and the allocation of a PartialReduction, and for each of its values.
constexpr std::uint64_t kBytesPerPartial = 256;
constexpr std::uint64_t kBytesPerSummedValue = 32;

}  // namespace

void WorkerLedger::clear() {
  message_groups.clear();
  messages.clear();
  records.clear();
  step_work.clear();
  partials.clear();
  large_contributions.clear();
  samples.clear();
  finished_steps.clear();
  failures.clear();
  awaited_keys.clear();
  backlog_readers.clear();
  queued_tasks = {};
  late_visit_count = 0;
  has_replayed_visits = false;
  size_bytes = 0;
  has_progress = false;
}

void WorkerLedger::add_message(PatchMessage message) {
  size_bytes += sizeof message + message.payload.size();
  messages.push_back(std::move(message));
}

void WorkerLedger::add_groups(MessageGrouper& grouper) {
  const std::size_t old_count = message_groups.size();
  grouper.take_groups(message_groups);
  for (const MessageGroup& group : std::span(message_groups).subspan(old_count))
    size_bytes += group.get_decoded_bytes();
}

void WorkerLedger::add_record(PatchRecord record) {
  size_bytes += sizeof record;
  for (const Chunk& chunk : record.chunks) size_bytes += sizeof chunk + chunk.data.size();
  records.push_back(std::move(record));
}

void WorkerLedger::add_contribution(Contribution& contribution, const Token& token) {
  if (contribution.values.size() > kMaxSummedValueCount) {
    size_bytes += contribution.values.size() * sizeof(double);
    large_contributions.emplace_back(std::move(contribution), token);
    return;
  }
  const auto [entry, is_new] = partials.try_emplace(contribution.key, contribution);
  if (is_new) size_bytes += kBytesPerPartial + kBytesPerSummedValue * contribution.values.size();
  try {
    entry->second.add_contribution(contribution, token);
  } catch (const Error& error) {
    failures.push_back({contribution.key.step, error.what()});
  }
}

void WorkerLedger::add_step_work(std::map<Step, StepWork>& added) {
  step_work.merge(added);
  for (const auto& [step, work] : added) {
    StepWork& total = step_work[step];
    total.applied += work.applied;
    total.summary.merge_summary(work.summary);
  }
  added.clear();
}

bool WorkerLedger::is_full() const { return !failures.empty() || size_bytes >= kMaxLedgerBytes; }

bool WorkerLedger::is_urgent() const { return has_progress || !finished_steps.empty() || is_full(); }

bool WorkerLedger::is_due() const { return is_awaited() || size_bytes >= kDueLedgerBytes; }

}  // namespace nudge
