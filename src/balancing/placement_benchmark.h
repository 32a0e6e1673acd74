// Times a few initial patches before step 1, so that the first layout follows from the cost function.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "balancing/load_sampler.h"
#include "nudge/core.h"
#include "platform/platform.h"

namespace nudge {

/// Sums over the timed patches of any set of nodes. They cover the first stage of a step.
struct BenchmarkResult {
  double patch_count = 0;
  double task_seconds = 0;
  /// Of each task time from the mean on its node, so that the speeds of the nodes do not count as variation. Scaled so
  /// that its mean estimates a standard deviation, on which a few stalled samples have little effect.
  double deviation_seconds = 0;
  double size_bytes = 0;
  double halo_bytes = 0;
  double message_count = 0;
  double seconds_per_byte = 0;  ///< By the link estimate of the patch's node.

  void merge_result(const BenchmarkResult& other);
  NUDGE_FIELDS(patch_count, task_seconds, deviation_seconds, size_bytes, halo_bytes, message_count, seconds_per_byte)
};

/// For checkers: true while this thread runs the tasks of a placement benchmark.
[[nodiscard]] bool is_running_benchmark();

/// Runs the first stage of random initial patches on private copies, with the halos of their real neighbors. A task
/// therefore gets no input that it would not get in step 1, and one that awaits a reduction does not run.
class PlacementBenchmark {
 public:
  /// Calls the first function on a worker without the node lock, and then the second with it.
  using JobSubmitter = std::function<void(std::function<void()>, std::function<void()>)>;
  using ResultCallback = std::function<void(const BenchmarkResult&)>;

  /// The placement benchmark ends at the first patch of over half of `memory_budget_bytes`, and is omitted if that
  /// budget is small.
  PlacementBenchmark(const Platform& platform, const Application& application, std::uint64_t memory_budget_bytes,
                     JobSubmitter submit_job);

  /// Calls `on_result` within 80 ms, even if a task is still running.
  void start_benchmark(std::size_t node_count, ResultCallback on_result);
  void cancel_benchmark();

 private:
  void time_next_patch();
  void finish_benchmark();

  const Platform& platform_;
  const Application& application_;
  std::uint64_t max_patch_bytes_;
  JobSubmitter submit_job_;
  ResultCallback on_result_;
  std::vector<PatchSample> samples_;
  std::uint64_t generation_ = 0;  ///< Changes when a placement benchmark ends, which invalidates its running job.
  Timer timeout_timer_;
};

}  // namespace nudge
