// The workers that run application code.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <functional>
#include <string>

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

/// Workers call these themselves, so that a task costs no context switch.
class JobSource {
 public:
  /// Without the node lock, after a job or a wake-up. May complete the job and return the next one. If it returns null,
  /// complete_job follows after a job, and then acquire_job. `cpu_time` is the sum over the job's parts.
  [[nodiscard]] virtual Job* try_next_job(std::size_t /*worker_index*/, Duration /*cpu_time*/) { return nullptr; }

  /// After try_next_job has returned null, and while another thread holds the node lock. May return a job all the same.
  [[nodiscard]] virtual Job* bypass_node_lock(std::size_t /*worker_index*/) { return nullptr; }

  // Under the node lock.
  virtual void complete_job(std::size_t worker_index, Duration cpu_time) = 0;
  /// Returns null if nothing is ready. The worker then sleeps until Executor::wake_worker, unless has_queued_job.
  [[nodiscard]] virtual Job* acquire_job(std::size_t worker_index) = 0;
  /// Called once the worker counts as sleeping, for the jobs that others have queued without the node lock meanwhile.
  [[nodiscard]] virtual bool has_queued_job() const { return false; }

  /// Thread-safe. The size of the node's patches, with which the workers' buffer caches grow.
  [[nodiscard]] virtual std::uint64_t get_state_bytes() const { return 0; }

 protected:
  ~JobSource() = default;
};

class Executor {
 public:
  /// Ends block_worker, which throws Error if `error` is not empty.
  using ResumeFunction = std::function<void(const std::string& error)>;

  virtual ~Executor() = default;

  [[nodiscard]] virtual std::size_t get_worker_count() const = 0;
  /// Workers start asleep.
  virtual void set_job_source(JobSource& source) = 0;
  /// Makes one sleeping worker, if there is one, look for a job. Thread-safe, and cheap when none sleeps.
  virtual void wake_worker() = 0;
  /// For JobSource::try_next_job. Returns false if another thread holds the node lock for longer than `timeout`. Does
  /// not call `function` then, nor if the node has stopped.
  virtual bool run_under_node_lock(Duration timeout, absl::FunctionRef<void()> function) = 0;
  /// Thread-safe. Runs `callback` on the event loop, under the node lock.
  virtual void post_callback(std::function<void()> callback) = 0;
  /// For the calls of the application in the jobs that start from now on. `listener` may be null.
  virtual void set_call_listener(CallListener* listener) = 0;
  /// As post_callback, from the CallListener. A simulated worker posts it at the virtual time of its job.
  virtual void post_from_worker(std::function<void()> callback) { post_callback(std::move(callback)); }
  /// As post_from_worker, but waits until the argument of `request` is called. Throws Error if the node stops first.
  virtual void block_worker(std::function<void(ResumeFunction)> request) = 0;
  /// See CallSlot::inspect_call. Does nothing if the workers are not threads.
  virtual void inspect_call(std::size_t /*worker_index*/,
                            const std::function<void(const ApplicationCall&)>& /*inspect*/) const {}
};

}  // namespace nudge
