// Records one node's jobs and migrations in chosen steps, on request.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/patch_message.h"
#include "nudge/core.h"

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
  NUDGE_FIELDS(activation, start_time, end_time, kernel, worker_index, kind, lent_task_id)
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
  std::map<std::uint32_t, std::string> kernel_names;
  std::uint64_t dropped_event_count = 0;

  void shift_times(Duration offset);
  NUDGE_FIELDS(jobs, migrations, kernel_names, dropped_event_count)
};

class TraceRecorder {
 public:
  static constexpr std::size_t kMaxEventCount = 500'000;

  explicit TraceRecorder(const Application& application) : application_(application) {}

  /// Discards the previous trace.
  void start_recording(StepRange steps);
  /// Ends the recording and frees its memory.
  [[nodiscard]] NodeTrace take_trace();

  /// The one test that a job costs while nothing is recorded. Thread-safe.
  [[nodiscard]] bool is_recording() const { return is_recording_.load(std::memory_order_relaxed); }
  /// These two ignore events outside the range.
  void add_job(const TracedJob& job);
  void add_migration(const TracedMigration& migration);
  void on_commit(Step step);

 private:
  void set_steps(StepRange steps) {
    steps_ = steps;
    is_recording_ = steps.last != Step{};
  }
  [[nodiscard]] bool admit_event(Step step);

  const Application& application_;
  StepRange steps_;
  std::atomic<bool> is_recording_ = false;
  NodeTrace trace_;
};

}  // namespace nudge
