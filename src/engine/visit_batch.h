// Advances activations without the node lock.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "collective/reducer.h"
#include "engine/finished_step.h"
#include "engine/kernel_times.h"
#include "engine/trace_recorder.h"
#include "platform/executor.h"
#include "routing/route_batcher.h"

namespace nudge {

struct SentMessage {
  PatchMessage message;
  Activation* sender = nullptr;  ///< Null unless its visit sent the message.
  bool is_deferrable = false;    ///< See MessageGroup.
};

/// False for the result of another step that is not persistent.
[[nodiscard]] inline bool is_visible_in_step(const ResolvedReduction* result, Step step) {
  return result != nullptr && (result->lifetime == Lifetime::kPersistent || result->key.step == step);
}

/// What some activations pass on from a stored step.
struct StepOutput {
  void add_activation(const Activation& activation);

  /// The persistent reductions of the steps that commit together, unless no activation was added.
  std::optional<std::vector<ReductionKey>> reduction_keys;
};

/// What some activations have done in one step that they have finished.
struct StepWork {
  AppliedWork applied;
  StepSummary summary;
  StepOutput output;
};

/// A worker's turn with one activation: it passes in the new inputs, and runs stage changes and tasks back to back
/// until an input is missing. So a patch is loaded into the cache once.
struct Visit {
  Activation* activation = nullptr;
  std::vector<PatchMessage> messages;     ///< The visit leaves those of later stages.
  std::vector<TaskIndex> finished_tasks;  ///< Have run outside any visit.
  /// The patch goes on to its next step, up to this one, unless it spawns, merges or is no longer light.
  Step last_step;
  RecordContext* record_context = nullptr;
  bool is_last_step_stored = false;  ///< A step that the patch marks is stored in any case.

  // The results.
  std::vector<Duration> continued_step_times;  ///< The task time of each step after which the patch has gone on.
  std::optional<FinishedStep> finished_step;   ///< The step after those, if it is finished too.
  std::vector<Contribution> contributions;
  std::vector<TaskIndex> compute_tasks;  ///< Those that are ready, and have not run.
  MessageWait message_wait;
  StagePosition first_stage;  ///< In which it started.
  Duration cpu_time{};
  bool has_begun_stage = false;
  std::optional<std::string> error;
};

/// The visits that a worker takes at once.
class VisitBatch final : public Job {
 public:
  static constexpr std::size_t kMaxVisitCount = 32;
  /// Visits are batched up to this expected time. No compute task starts after twice as long. See journal/visits.md.
  static constexpr Duration kComputeTime = std::chrono::microseconds(250);

  /// Sums over the visits.
  struct Results {
    std::vector<SentMessage> messages;
    std::map<Step, StepWork> step_work;
    KernelTimes kernel_times;
    std::uint64_t reexecuted_task_count = 0;
    StagePosition newest_stage;  ///< Of the compute tasks.
    /// Without start and end times.
    std::vector<TracedJob> traced_jobs;
  };

  explicit VisitBatch(const Application& application) : application_(application), visits_(kMaxVisitCount) {}

  /// Empties the batch. Without `may_compute`, its visits run no compute task.
  void begin_batch(bool may_compute);
  void enable_tracing() { is_traced_ = true; }
  /// The caller sets the other inputs.
  [[nodiscard]] Visit& add_visit(Activation& activation);
  /// The batch keeps the recent results, for the stages that its visits begin.
  void add_reduction(const ResolvedReduction& reduction);
  [[nodiscard]] const ResolvedReduction* find_reduction(ReductionKey key) const;

  [[nodiscard]] bool may_compute() const { return may_compute_; }
  [[nodiscard]] std::span<Visit> get_visits() { return std::span(visits_).first(visit_count_); }
  [[nodiscard]] Results& get_results() { return results_; }

  void prepare() override;
  /// A part is one compute task, or what a visit does between two of them.
  void run() override;
  [[nodiscard]] bool advance(Duration cpu_time) override;
  [[nodiscard]] bool is_measured() const override { return next_part_ == Part::kComputeTask; }

 private:
  enum class Part : std::uint8_t { kStart, kComputeTask, kContinuation, kNone };

  /// Starts loading the objects of the visit at `index`, and what those of the one before point to.
  void prefetch_visit(std::size_t index) const;
  void start_visit(Visit& visit);
  /// Returns true if it has selected a compute task, and false at the end of the visit.
  [[nodiscard]] bool continue_visit(Visit& visit);
  void begin_stage(Visit& visit);
  void list_ready_tasks(const PatchExecution& execution);
  void deliver_inputs(Visit& visit);
  void run_task(Activation& activation, TaskIndex task);
  void finish_task(Visit& visit, TaskIndex task);
  /// Returns true if the patch goes on to its next step.
  [[nodiscard]] bool finish_step(Visit& visit, StepEnd step_end);
  void count_compute_task(Visit& visit, Duration cpu_time);
  void trace_job(const Visit& visit, JobKind kind, std::uint32_t kernel = 0, Duration cpu_time = {});

  const Application& application_;
  std::vector<Visit> visits_;  ///< Never shrinks, so that their allocations are reused.
  std::size_t visit_count_ = 0;
  std::vector<ResolvedReduction> reductions_;  ///< Newest first.
  bool may_compute_ = false;
  bool is_traced_ = false;
  Results results_;

  std::size_t visit_index_ = 0;
  Part next_part_ = Part::kStart;
  std::uint64_t output_bytes_ = 0;  ///< Of the messages and contributions so far.
  Duration cpu_time_{};
  TaskIndex selected_task_ = 0;
  std::vector<TaskIndex> ready_tasks_;  ///< Of the current visit, and not yet among its compute_tasks.
  TaskOutputs outputs_;
};

}  // namespace nudge
