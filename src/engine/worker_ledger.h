// What a worker has done that the rest of the node has yet to learn.
#pragma once

#include <map>
#include <vector>

#include "engine/step_failure.h"
#include "engine/visit_batch.h"

namespace nudge {

/// An activation of the step that the balancer surveys.
struct FinishedSample {
  Step step;
  PatchLoad load;
  PatchSample successor;
};

/// About the tasks of the ready queue, for the TaskLender.
struct QueuedTaskTotals {
  Step newest_ready_step;       ///< Zero if no task has become ready.
  double lendable_seconds = 0;  ///< Of the tasks that have become ready.
  // Of the tasks that have run, borrowed ones included.
  Duration cpu_time{};
  Duration elapsed_time{};
  Duration inline_cpu_time{};  ///< Of the tasks that have run in visits instead.
};

/// Ledgers are applied in any order, so what a patch has put into one may follow what it has since put into another.
struct WorkerLedger {
  /// A larger contribution is passed on as it is, since a partial result per worker would take too much memory.
  static constexpr std::size_t kMaxSummedValueCount = 511;

  /// Keeps the allocations.
  void clear();
  void add_message(PatchMessage message);
  /// Empties `grouper`.
  void add_groups(MessageGrouper& grouper);
  void add_record(PatchRecord record);
  void add_contribution(Contribution& contribution, const Token& token);
  /// Empties `added`.
  void add_step_work(std::map<Step, StepWork>& added);

  /// True if its worker must not start another job before it is applied.
  [[nodiscard]] bool is_full() const;
  /// True if it must be applied without waiting for the end of another job.
  [[nodiscard]] bool is_urgent() const;
  /// True if patches probably wait for what is in it.
  [[nodiscard]] bool is_awaited() const {
    return !message_groups.empty() || !messages.empty() || !awaited_keys.empty() || !backlog_readers.empty();
  }
  /// True if its worker should report it before the next job that computes.
  [[nodiscard]] bool is_due() const;

  std::vector<MessageGroup> message_groups;  ///< To the owners in the current TileTable.
  std::vector<PatchMessage> messages;        ///< To this node. They could not be delivered directly.
  std::vector<PatchRecord> records;
  std::map<Step, StepWork> step_work;
  std::map<ReductionKey, PartialReduction> partials;
  std::vector<std::pair<Contribution, Token>> large_contributions;
  std::vector<FinishedSample> samples;
  /// Those that spawn, retire, leave the node or end the run. Each goes to continue_activation or remove_activation.
  std::vector<std::pair<Activation*, FinishedStep>> finished_steps;
  std::vector<StepFailure> failures;
  std::vector<ReductionKey> awaited_keys;            ///< Have got their first waiter on this worker.
  std::vector<ActivationReference> backlog_readers;  ///< May find the messages of their stages in the backlog.
  QueuedTaskTotals queued_tasks;
  std::size_t late_visit_count = 0;  ///< The compute visits of stages before the node's newest, and all replayed ones.
  bool has_replayed_visits = false;  ///< Some of those repeat the work of a lost node.
  std::uint64_t size_bytes = 0;      ///< Of the messages, records and contributions.
  bool has_progress = false;         ///< See StepCounts::apply_changes.
};

}  // namespace nudge
