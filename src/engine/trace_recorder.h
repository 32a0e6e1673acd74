// Records one node's jobs, requests and migrations in chosen steps, on request.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/patch_message.h"
#include "nudge/core.h"
#include "platform/clock.h"

namespace nudge {

/// Inclusive.
struct StepRange {
  Step first;
  Step last;
  NUDGE_FIELDS(first, last)
};

enum class JobKind : std::uint8_t { kComputeTask, kShortTask, kStageChange };

/// Times are on the node's monotonic clock.
struct TracedJob {
  ActivationId activation;
  Duration start_time{};
  Duration end_time{};
  std::uint32_t kernel = 0;  ///< Zero for a stage change.
  std::uint16_t worker_index = 0;
  JobKind kind = JobKind::kComputeTask;
  std::uint32_t lent_task_id = 0;  ///< Equal in both executions of a lent task of the activation. Zero if not lent.
  Duration cpu_time{};             ///< Of a compute task.
  NUDGE_FIELDS(activation, start_time, end_time, kernel, worker_index, kind, lent_task_id, cpu_time)
};

enum class RequestKind : std::uint8_t {
  kLoan,         ///< From sending tasks to applying the last of their results.
  kReduction,    ///< From this node's complete contribution to the result.
  kCopy,         ///< From sending a batch of records to its sync on all replicas.
  kCommit,       ///< From the sync of all this node's records of a step to the step's commit.
  kHaloSend,     ///< A batch of patch messages leaves. It has no duration.
  kHaloReceipt,  ///< One arrives.
};

struct TracedRequest {
  RequestKind kind = RequestKind::kLoan;
  Step step;
  Duration start_time{};
  Duration end_time{};
  NodeId peer;                    ///< Of a halo batch or a loan.
  std::uint64_t batch_index = 0;  ///< Equal at both ends of a halo batch.
  NUDGE_FIELDS(kind, step, start_time, end_time, peer, batch_index)
};

struct TracedMigration {
  ActivationId activation;
  Duration time{};
  NodeId thief;
  std::uint64_t size_bytes = 0;
  NUDGE_FIELDS(activation, time, thief, size_bytes)
};

struct NodeTrace {
  std::vector<TracedJob> jobs;
  std::vector<TracedMigration> migrations;  ///< From this node.
  std::vector<TracedRequest> requests;
  std::map<std::uint32_t, std::string> kernel_names;
  std::uint64_t dropped_event_count = 0;

  void shift_times(Duration offset);
  NUDGE_FIELDS(jobs, migrations, requests, kernel_names, dropped_event_count)
};

class TraceRecorder {
 public:
  static constexpr std::size_t kMaxEventCount = 500'000;

  TraceRecorder(const Application& application, const Clock& clock) : application_(application), clock_(clock) {}

  /// Discards the previous trace.
  void start_recording(StepRange steps);
  /// Ends the recording and frees its memory.
  [[nodiscard]] NodeTrace take_trace();

  /// The one test that a job costs while nothing is recorded. Thread-safe.
  [[nodiscard]] bool is_recording() const { return is_recording_.load(std::memory_order_relaxed); }
  /// These ignore events outside the range.
  void add_job(const TracedJob& job);
  void add_migration(const TracedMigration& migration);
  /// For a request that ends now. Without `start_time` it has no duration.
  void add_request(RequestKind kind, Step step, std::optional<TimePoint> start_time, NodeId peer = {},
                   std::uint64_t batch_index = 0);
  void begin_reduction(ReductionKey key);
  void end_reductions(const std::function<bool(ReductionKey)>& has_result);
  /// on_commit ends it.
  void begin_commit(Step step);
  void on_commit(Step step);

 private:
  void set_steps(StepRange steps) {
    steps_ = steps;
    is_recording_ = steps.last != Step{};
    reduction_start_times_.clear();
    commit_start_times_.clear();
  }
  [[nodiscard]] bool is_in_range(Step step) const {
    return is_recording() && steps_.first <= step && step <= steps_.last;
  }
  [[nodiscard]] bool admit_event(Step step);

  const Application& application_;
  const Clock& clock_;
  StepRange steps_;
  std::map<ReductionKey, TimePoint> reduction_start_times_;
  std::map<Step, TimePoint> commit_start_times_;
  std::atomic<bool> is_recording_ = false;
  NodeTrace trace_;
};

}  // namespace nudge
