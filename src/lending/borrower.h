// Runs tasks on private copies of their patches, and returns their effects.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "engine/engine.h"
#include "lending/loan_costs.h"
#include "lending/messages.h"
#include "lending/task_selection.h"

namespace nudge {

/// For checkers: true while this thread runs a task on a private copy.
[[nodiscard]] bool is_running_task_copy();

/// It never touches an activation, so a thief that is paused or cut off can do no harm.
class Borrower {
 public:
  using ResultHandler = std::function<void(TaskResult&)>;

  /// `on_own_result` gets the results of add_own_tasks.
  Borrower(const EngineContext& context, Engine& engine, const LoanCosts& costs, ResultHandler on_own_result);
  ~Borrower();

  /// Drops the tasks and results of owners that have left. Calls on_thief_failure for the thieves that have left, or
  /// are among `failed_peers`.
  void on_view(const View& view, const std::set<NodeId>& failed_peers);
  /// Reports the tasks that were forwarded to `thief` as lost. One of them may have ended it, so they do not run here.
  void on_thief_failure(NodeId thief);
  void add_tasks(NodeId owner, LentPatch patch);
  void add_own_tasks(LentPatch patch) { add_tasks({}, std::move(patch)); }
  /// Lends borrowed tasks that have not started to `thief`, and returns their estimated seconds. Their results come
  /// back through this node. If they do not, the owners' backups replace them.
  double forward_tasks(NodeId thief, LoanLimits limits);
  /// Removes the results of forwarded tasks from `results`, and passes them on.
  void relay_results(NodeId thief, std::vector<TaskResult>& results);

  /// Of the task that start_job would start. Nothing if none can start.
  [[nodiscard]] std::optional<TaskPriority> find_next_priority() const;
  /// The estimate of that task's patch.
  [[nodiscard]] float get_next_patch_seconds() const;
  /// Returns the job, and its estimated seconds if it is work for another node.
  [[nodiscard]] std::pair<Job*, double> start_job(std::size_t worker_index);
  /// Does nothing unless the worker has a job from start_job.
  void complete_job(std::size_t worker_index);
  /// The work for other nodes that has not started.
  [[nodiscard]] double get_queued_seconds() const { return queue_.empty() ? 0 : queued_seconds_; }
  [[nodiscard]] std::size_t get_queued_task_count() const { return queue_.size(); }

 private:
  struct PatchCopy;
  class CopyJob;
  struct QueuedTask {
    std::shared_ptr<PatchCopy> patch;
    LentTask task;

    [[nodiscard]] double get_awaited_seconds() const;
  };
  struct ForwardedTask {
    QueuedTask work;
    NodeId thief;
  };
  struct UnsentResults {
    ReturnMessage message;
    Duration cpu_time{};
    std::uint64_t size_bytes = 0;
  };
  /// By priority, and then by the arrival time plus the estimate of the patch. So short patches, which may prove long,
  /// run early, and long ones are not starved.
  using Queue = std::multimap<std::pair<TaskPriority, TimePoint>, QueuedTask>;

  [[nodiscard]] Queue::const_iterator find_next_task() const;
  void cancel_tasks(NodeId owner, const CancelMessage& message);
  void send_results(NodeId owner);

  const EngineContext& context_;
  Engine& engine_;
  const LoanCosts& costs_;
  ResultHandler on_own_result_;
  Queue queue_;
  double queued_seconds_ = 0;
  std::vector<std::unique_ptr<CopyJob>> jobs_;  ///< By worker.
  std::map<NodeId, UnsentResults> unsent_results_;
  std::map<LentTaskId, ForwardedTask> forwarded_tasks_;
  std::uint32_t forwarded_count_ = 0;
};

}  // namespace nudge
