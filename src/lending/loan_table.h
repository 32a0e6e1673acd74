// The owner's side of loans: it sends tasks, applies the first result of each, and compares the second.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "engine/engine.h"
#include "lending/messages.h"
#include "lending/task_selection.h"
#include "membership/voter_protection.h"

namespace nudge {

/// A lent task is in no queue of the engine. It returns there only when its record is closed, because the thief has
/// left the view. So it either runs in place or has one result applied.
class LoanTable {
 public:
  /// Gets the activations whose tasks a failed thief has not returned.
  using LossHandler = std::function<void(const std::vector<ActivationId>&)>;

  LoanTable(const EngineContext& context, Engine& engine, const LoanCosts& costs, LossHandler on_lost_loans);

  /// One of its tasks may have ended `thief`, so they are added to the LoanHistory of their patches, and reported.
  void on_thief_failure(NodeId thief);
  /// Takes back the tasks of the thieves that have left, or are among `failed_peers`.
  void on_view(const ViewPointer& view, const std::set<NodeId>& failed_peers);
  void on_commit(Step step) { voter_protection_.on_commit(step); }
  /// Takes the tasks out of the ready queue and sends them. `slowdown` is the thief's elapsed time per task second,
  /// and `busy_seconds` the work that it is known to have.
  void lend_tasks(const SafePoint& safe_point, NodeId thief, std::span<const TaskGroup> groups, double slowdown,
                  double busy_seconds);
  /// Sends a copy of a ready task to `thief`, and returns another for this node to run. Their results are only
  /// compared. `encoded` is the execution with its inputs, and the lock of the activation is held.
  [[nodiscard]] LentPatch start_audit(NodeId thief, Activation& activation, TaskIndex task, TaskPriority priority,
                                      const BufferChain& encoded);
  /// Returns an overdue task that this node should run too. `next_priority` is that of its other work, if it has any.
  [[nodiscard]] std::optional<LentPatch> take_backup_task(std::optional<TaskPriority> next_priority);
  /// When take_backup_task will have a task for an idle worker. Nothing if no task is left.
  [[nodiscard]] std::optional<TimePoint> find_backup_time() const;
  /// `thief` is zero for this node's own results of start_audit and take_backup_task.
  void add_results(NodeId thief, std::span<TaskResult> results);

  /// False after several recent losses. A task that has caused them would end both its thief and, as a backup, its
  /// owner.
  [[nodiscard]] bool may_lend_reruns() const { return voter_protection_.get_protected_voters().empty(); }
  /// How many more bytes `thief` may hold. Zero while it has not confirmed a cancellation, as it is then stalled,
  /// and for a protected voter.
  [[nodiscard]] std::uint64_t count_free_bytes(NodeId thief) const;

 private:
  struct TaskRecord {
    LentTask task;
    LoanKey key;
    ActivationId activation_id;
    Activation* activation = nullptr;  ///< Null once a result is applied, and in an audit.
    std::uint64_t serial = 0;
    BufferChain encoded_execution;
    std::optional<Hash128> first_hash;
    Duration cpu_time{};
    bool is_on_thief = true;
    bool is_on_owner = false;
  };
  /// The tasks of one LoanMessage, with consecutive ids.
  struct Loan {
    enum class State : std::uint8_t { kLent, kCancelled, kAudit };

    NodeId thief;
    TimePoint start_time;
    TimePoint due_time;
    std::uint64_t size_bytes = 0;
    std::vector<TaskRecord> records;
    std::size_t unapplied_count = 0;
    std::size_t missing_result_count = 0;
    TaskPriority first_priority = ~TaskPriority{0};  ///< No task that lacks a result and a backup precedes it.
    State state = State::kLent;
    bool is_reliable = true;  ///< False once its epoch has ended, as messages may then have been lost.
  };

  /// A node has failed while it held the task. Returns true if that was not known, and the task may run here.
  [[nodiscard]] bool add_loss(const Loan& loan, const TaskRecord& record);
  /// Calls `function` for each live activation of `patch`, under its lock.
  void update_histories(PatchId patch, absl::FunctionRef<void(LoanHistory&)> function);
  [[nodiscard]] LentPatch add_group(const SafePoint& safe_point, Loan& loan, const TaskGroup& group);
  [[nodiscard]] TimePoint get_backup_time(const Loan& loan, const TaskRecord& record) const;
  /// The task that the thief runs last among those before `end_priority` that have no result and no backup.
  [[nodiscard]] static std::optional<std::size_t> find_backup_index(const Loan& loan, TaskPriority end_priority);
  /// `source` is zero for this node's own result.
  void add_result(NodeId source, TaskResult& result);
  /// The thief will not run the task. Only then does a backup count as work.
  void count_backup(const Loan& loan, const TaskRecord& record);
  void use_result(Loan& loan, TaskRecord& record, TaskResult& result);
  /// Forgets the loans that have all results, and cancels those whose tasks are all applied.
  void close_completed_loans();
  /// Without `error`, two results of the task differ.
  void report_failure(const TaskRecord& record, const std::optional<std::string>& error);

  const EngineContext& context_;
  Engine& engine_;
  const LoanCosts& costs_;
  LossHandler on_lost_loans_;
  VoterProtection voter_protection_;
  std::map<LentTaskId, Loan> loans_;  ///< By the id of the first task.
  LentTaskId next_id_ = 1;
  std::optional<TimePoint> idle_since_;  ///< Set while this node has no work but backups.
};

}  // namespace nudge
