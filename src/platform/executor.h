// The workers that run application code.
#pragma once

#include <cstddef>

#include "base/ids.h"
#include "platform/call_scope.h"

namespace nudge {

/// A worker calls prepare, and then run and advance until advance returns false. All three are called without the node
/// lock, and do not throw.
class Job {
 public:
  /// Work that is never measured.
  virtual void prepare() {}
  /// Runs the job's current part.
  virtual void run() = 0;
  /// Returns true if another part follows. `cpu_time` is the thread CPU time of run(), or zero if it is not measured.
  [[nodiscard]] virtual bool advance(Duration /*cpu_time*/) { return false; }
  /// True if the executor must measure the CPU time of the current part.
  [[nodiscard]] virtual bool is_measured() const = 0;
  /// The CPU time that the current part probably takes. Zero if it is unknown, or if the part must be measured exactly.
  [[nodiscard]] virtual Duration get_expected_time() const { return {}; }

 protected:
  ~Job() = default;
};

/// Workers call these themselves, under the node lock, so that a task costs no context switch.
class JobSource {
 public:
  /// Returns null if nothing is ready. The worker then sleeps until Executor::wake_worker.
  [[nodiscard]] virtual Job* acquire_job(std::size_t worker_index) = 0;
  /// `cpu_time` is the sum over the job's parts.
  virtual void complete_job(std::size_t worker_index, Duration cpu_time) = 0;
  /// Called without the lock, at most once before complete_job, if another thread holds the lock. Returns a job to run
  /// instead of waiting, or null. complete_job then completes both.
  [[nodiscard]] virtual Job* take_reserve_job(std::size_t /*worker_index*/) { return nullptr; }
  /// The size of the node's patches, with which the workers' buffer caches grow.
  [[nodiscard]] virtual std::uint64_t get_state_bytes() const { return 0; }

 protected:
  ~JobSource() = default;
};

class Executor {
 public:
  virtual ~Executor() = default;

  [[nodiscard]] virtual std::size_t get_worker_count() const = 0;
  /// Workers start asleep.
  virtual void set_job_source(JobSource& source) = 0;
  /// Makes one sleeping worker, if there is one, call acquire_job later. Cheap when none sleeps.
  virtual void wake_worker() = 0;
  /// See CallSlot::inspect_call. Does nothing if the workers are not threads.
  virtual void inspect_call(std::size_t /*worker_index*/,
                            const std::function<void(const ApplicationCall&)>& /*inspect*/) const {}
};

}  // namespace nudge
