#include "platform/thread_monitor.h"

#include <pthread.h>

#include "platform/cpu_clock.h"

namespace nudge {
namespace {

Duration get_time_since_boot() { return std::chrono::steady_clock::now().time_since_epoch(); }

}  // namespace

void ThreadMonitor::record_wake_up(std::size_t worker_index) {
  ThreadState& thread = threads_[worker_index];
  clockid_t cpu_clock_id{};
  pthread_getcpuclockid(pthread_self(), &cpu_clock_id);
  thread.cpu_clock_id = cpu_clock_id;
  thread.awake_offset = thread.awake_offset.load() - get_time_since_boot();
  ++awake_count_;
}

void ThreadMonitor::record_sleep(std::size_t worker_index) {
  --awake_count_;
  ThreadState& thread = threads_[worker_index];
  thread.awake_offset = thread.awake_offset.load() + get_time_since_boot();
}

WorkerTimes ThreadMonitor::measure_worker_times() const {
  WorkerTimes times;
  for (const ThreadState& thread : threads_) {
    Duration awake_time = thread.awake_offset;
    if (awake_time == Duration::zero()) continue;
    if (awake_time < Duration::zero()) awake_time += get_time_since_boot();
    times.awake_time += awake_time;
    times.lost_time += awake_time - read_cpu_clock(thread.cpu_clock_id);
  }
  return times;
}

}  // namespace nudge
