#include "simulator/simulated_cpu.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/hash.h"

namespace nudge {
namespace {

// Linux gives a worker of lower priority a small share of a core even while the event loop is saturated.
constexpr int kMaxJobSlowdown = 64;
constexpr Duration kMaxStarvationTime = std::chrono::milliseconds(500);
/// So a woken worker takes its job, and stops counting as idle, within a time slice.
constexpr Duration kMaxWakeDelay = std::chrono::milliseconds(3);
constexpr Duration kMaxDelay = Duration::max() / 4;
constexpr std::size_t kTypicalThreadCount = 16;
constexpr Duration kSpeedPeriod = std::chrono::milliseconds(500);

}  // namespace

SimulatedCpu::SimulatedCpu(Timeline& timeline, const HardwareProfile& profile, std::size_t worker_count, double speed,
                           const double& task_slowdown, Duration clock_offset, std::uint64_t host_seed)
    : timeline_(timeline),
      profile_(profile),
      slowdown_(1 / speed),
      task_slowdown_(task_slowdown),
      clock_offset_(clock_offset),
      workers_(worker_count) {
  if (profile.host_stalls)
    host_stalls_.emplace(*profile.host_stalls, std::max<std::size_t>(worker_count, 1), host_seed);
  skip_host_stalls();
}

TimePoint SimulatedCpu::get_time() const {
  const TimePoint time(timeline_.get_time() + clock_offset_);
  return last_reading_ = profile_.is_clock_strictly_increasing ? std::max(time, last_reading_ + Duration(1)) : time;
}

double SimulatedCpu::get_slowdown() const {
  if (profile_.speed_variation == 0) return slowdown_;
  // The clock offset is random, so machines vary independently.
  const auto period_index = static_cast<std::uint64_t>((timeline_.get_time() + clock_offset_) / kSpeedPeriod);
  const double fraction = static_cast<double>(mix_bits(period_index)) * 0x1p-64;
  return slowdown_ * (1 + profile_.speed_variation * (2 * fraction - 1));
}

Duration SimulatedCpu::draw_stall_interval() {
  if (profile_.stalls.count_per_second == 0) return kMaxDelay;
  return from_seconds(stall_random_.draw_exponential() / profile_.stalls.count_per_second);
}

void SimulatedCpu::skip_host_stalls() {
  while (host_stalls_ && host_stalls_->take_stall(timeline_.get_time())) {
  }
}

void SimulatedCpu::apply_host_stalls() {
  if (!host_stalls_ || pause_time_) return;
  const std::size_t core_count = std::max<std::size_t>(workers_.size(), 1);
  while (const std::optional<HostStall> stall = host_stalls_->take_stall(timeline_.get_time())) {
    if (recorded_stalls_ && stall->core_index == core_count - 1) recorded_stalls_->push_back(stall->duration);
    const auto delay = [&](Duration& time) { time = std::max(time, stall->start_time) + stall->duration; };
    for (std::size_t index = core_count - 1 - stall->core_index; index < thread_free_times_.size(); index += core_count)
      delay(thread_free_times_[index]);
    if (workers_.empty()) continue;
    Worker& worker = workers_[stall->core_index];
    delay(worker.busy_until);
    worker.latest_end_time += stall->duration;
    if (worker.is_awake) lost_time_ += stall->duration;
  }
}

void SimulatedCpu::apply_stalls() {
  apply_host_stalls();
  const StallProfile& stalls = profile_.stalls;
  while (next_stall_time_ <= timeline_.get_time()) {
    const double factor = std::pow(1 - stall_random_.draw_fraction(), -1 / stalls.tail_exponent);
    const Duration duration =
        from_seconds(std::min(to_seconds(stalls.min_duration) * factor, to_seconds(stalls.max_duration)));
    for (Duration& free_time : thread_free_times_) free_time = std::max(free_time, next_stall_time_) + duration;
    for (Worker& worker : workers_) {
      if (!worker.is_awake) continue;
      worker.busy_until += duration;
      worker.latest_end_time += duration;
    }
    lost_time_ += duration * static_cast<std::int64_t>(awake_count_);
    next_stall_time_ += duration + draw_stall_interval();
  }
}

TimerId SimulatedCpu::start_timer(Duration delay, std::function<void()> callback) {
  last_timer_id_ = last_timer_id_ + 1;
  if (is_halted_) return last_timer_id_;
  const TimePoint deadline = get_time() + std::clamp(delay, Duration::zero(), kMaxDelay);
  timers_.emplace(last_timer_id_, PendingTimer{deadline, std::move(callback)});
  schedule_timer(last_timer_id_, deadline);
  return last_timer_id_;
}

void SimulatedCpu::schedule_timer(TimerId id, TimePoint deadline) {
  timeline_.schedule_at(deadline.time_since_epoch() - clock_offset_, [this, id] {
    if (timers_.contains(id)) dispatch_callback([this, id] { fire_timer(id); });
  });
}

void SimulatedCpu::fire_timer(TimerId id) {
  if (auto timer = timers_.extract(id)) timer.mapped().callback();
}

void SimulatedCpu::jump_clock(Duration distance) {
  clock_offset_ += distance;
  std::vector<std::pair<TimePoint, TimerId>> deadlines;
  for (const auto& [id, timer] : timers_) deadlines.emplace_back(timer.deadline, id);
  std::sort(deadlines.begin(), deadlines.end());
  for (const auto& [deadline, id] : deadlines) schedule_timer(id, deadline);
}

void SimulatedCpu::post_callback(std::function<void()> callback) {
  if (is_halted_) return;
  ready_callbacks_.push_back(std::move(callback));
  schedule_turn();
}

void SimulatedCpu::dispatch_callback(std::function<void()> callback) {
  if (is_halted_) return;
  ready_callbacks_.push_back(std::move(callback));
  if (!is_turn_scheduled_) run_turn();
}

void SimulatedCpu::schedule_turn() {
  if (std::exchange(is_turn_scheduled_, true)) return;
  timeline_.schedule_at(get_loop_free_time(), [this] {
    is_turn_scheduled_ = false;
    run_turn();
  });
}

void SimulatedCpu::run_turn() {
  if (pause_time_ || is_halted_) return;
  apply_stalls();
  if (get_loop_free_time() > timeline_.get_time()) return schedule_turn();
  const HeapAccount::Scope heap_scope(&heap_account_);
  is_executing_ = true;
  turn_callbacks_.swap(ready_callbacks_);
  for (const std::function<void()>& callback : turn_callbacks_) {
    const SimulatedTimeScope scope;
    callback();
    if (is_halted_) break;
    add_callback_time(scope.get_charged_time());
    charge_thread_time(kLoopThreadIndex, profile_.callback_cpu_time + scope.get_charged_time());
  }
  turn_callbacks_.clear();
  is_executing_ = false;
}

std::size_t SimulatedCpu::add_io_thread() {
  if (workers_.size() <= 1) return kLoopThreadIndex;
  thread_free_times_.emplace_back();
  return thread_free_times_.size() - 1;
}

Duration SimulatedCpu::charge_thread_time(std::size_t thread_index, Duration cpu_time) {
  apply_host_stalls();
  const Duration duration = scale_duration(cpu_time, get_slowdown());
  const Duration now = timeline_.get_time();
  cpu_time_ += duration;
  Duration& free_time = thread_free_times_[thread_index];
  free_time = std::max(free_time, now) + duration;
  if (awake_count_ == 0 || find_core_free_time() <= now) return free_time;
  while (!workers_[preemption_count_ % workers_.size()].is_awake) ++preemption_count_;
  Worker& worker = workers_[preemption_count_++ % workers_.size()];
  const Duration delay = std::clamp(worker.latest_end_time - worker.busy_until, Duration::zero(), duration);
  worker.busy_until += delay;
  lost_time_ += delay;
  return free_time;
}

Duration SimulatedCpu::find_core_free_time() const {
  const std::size_t unused_core_count = workers_.size() - awake_count_;
  if (unused_core_count >= thread_free_times_.size()) return Duration::zero();
  absl::InlinedVector<Duration, kTypicalThreadCount> times(thread_free_times_.begin(), thread_free_times_.end());
  std::ranges::nth_element(times, times.begin() + unused_core_count, std::greater());
  return times[unused_core_count];
}

WorkerTimes SimulatedCpu::measure_worker_times() const {
  return {awake_time_offset_ + timeline_.get_time() * static_cast<std::int64_t>(awake_count_), lost_time_};
}

void SimulatedCpu::wake_worker() {
  if (awake_count_ == workers_.size()) return;
  apply_host_stalls();
  const auto worker = std::find_if(workers_.begin(), workers_.end(), [](const Worker& w) { return !w.is_awake; });
  worker->is_awake = true;
  awake_time_offset_ -= timeline_.get_time();
  ++awake_count_;
  worker->busy_until = std::max({worker->busy_until, timeline_.get_time(), find_core_free_time()});
  worker->latest_end_time = worker->busy_until + kMaxWakeDelay;
  schedule_worker(worker - workers_.begin());
}

bool SimulatedCpu::is_node_lock_busy(Duration timeout) const {
  return profile_.has_lock_contention && get_loop_free_time() > timeline_.get_time() + timeout;
}

bool SimulatedCpu::run_under_node_lock(Duration timeout, absl::FunctionRef<void()> function) {
  if (is_node_lock_busy(timeout)) return false;
  function();
  return true;
}

void SimulatedCpu::schedule_worker(std::size_t worker_index) {
  timeline_.schedule_at(workers_[worker_index].busy_until, [this, worker_index] { run_worker(worker_index); });
}

void SimulatedCpu::run_worker(std::size_t worker_index) {
  Worker& worker = workers_[worker_index];
  if (is_halted_) return;
  if (pause_time_) {
    worker.is_suspended = true;
    return;
  }
  apply_stalls();
  if (worker.busy_until <= timeline_.get_time()) {
    worker.busy_until = timeline_.get_time();
    const HeapAccount::Scope heap_scope(&heap_account_);
    is_executing_ = true;
    if (worker.coroutine) {
      continue_job(worker);
    } else {
      while (advance_worker(worker_index)) {
      }
    }
    is_executing_ = false;
    // The ResumeFunction schedules a blocked worker.
    if (worker.coroutine) return;
    if (!worker.job_cpu_time) {
      worker.is_awake = false;
      --awake_count_;
      awake_time_offset_ += timeline_.get_time();
      return;
    }
  }
  schedule_worker(worker_index);
}

bool SimulatedCpu::advance_worker(std::size_t worker_index) {
  Worker& worker = workers_[worker_index];
  const SimulatedTimeScope overhead;
  const std::optional<Duration> cpu_time = std::exchange(worker.job_cpu_time, std::nullopt);
  Job* job = source_ == nullptr ? nullptr : source_->try_next_job(worker_index, cpu_time.value_or(Duration{}));
  if (job == nullptr && source_ != nullptr && !is_halted_ && workers_.size() > 1 && is_node_lock_busy({}))
    job = source_->bypass_node_lock(worker_index);
  if (job == nullptr && cpu_time && !is_halted_) source_->complete_job(worker_index, *cpu_time);
  if (job == nullptr && source_ != nullptr && !is_halted_) job = source_->acquire_job(worker_index);
  add_callback_time(overhead.get_charged_time());
  worker.progress = {.duration = scale_duration(overhead.get_charged_time(), get_slowdown())};
  const bool has_job = job != nullptr && !is_halted_;
  if (has_job && call_listener_ != nullptr) {
    worker.coroutine = std::make_unique<Coroutine>([this, &worker, job, listener = call_listener_] {
      const HeapAccount::Scope heap_scope(&heap_account_);
      const SimulatedTimeScope uncharged_scope;
      CallSlot::get_for_this_thread().set_listener(listener);
      run_job(worker, *job);
    });
    continue_job(worker);
  } else {
    if (has_job) run_job(worker, *job);
    charge_worker_time(worker, worker.progress.duration);
  }
  return has_job && !worker.coroutine && worker.progress.is_batched &&
         worker.busy_until - timeline_.get_time() < profile_.job_batch_time;
}

void SimulatedCpu::run_job(Worker& worker, Job& job) {
  JobProgress& progress = worker.progress;
  worker.job_cpu_time = Duration::zero();
  job.prepare();
  // A job that abort_blocked_jobs has resumed must not go on to its other tasks.
  for (bool has_part = true; has_part && !is_halted_;) {
    const bool is_measured = job.is_measured();
    progress.is_batched &= !is_measured;
    const SimulatedTimeScope body;
    progress.part_scope = &body;
    job.run();
    progress.part_scope = nullptr;
    const bool is_charged = body.get_charged_time() > Duration::zero();
    const Duration body_time =
        scale_duration(is_measured && !is_charged ? profile_.default_task_time : body.get_charged_time(),
                       profile_.task_slowdown * task_slowdown_ * get_slowdown());
    const Duration measured_time = is_measured ? body_time : Duration::zero();
    *worker.job_cpu_time += measured_time;
    task_cpu_time_ += measured_time;
    progress.duration +=
        body_time +
        scale_duration(profile_.job_cpu_time + (is_measured ? profile_.task_overhead : Duration()), get_slowdown());
    has_part = job.advance(measured_time);
  }
}

void SimulatedCpu::add_callback_time(Duration time) {
  longest_callback_time_ = std::max(longest_callback_time_, time);
  longest_recent_callback_time_ = std::max(longest_recent_callback_time_, time);
}

void SimulatedCpu::continue_job(Worker& worker) {
  running_worker_ = &worker;
  if (worker.coroutine->resume()) worker.coroutine.reset();
  running_worker_ = nullptr;
  JobProgress& progress = worker.progress;
  const Duration duration = std::max(get_job_duration(progress) - progress.charged_duration, Duration::zero());
  progress.charged_duration += duration;
  charge_worker_time(worker, duration);
}

Duration SimulatedCpu::get_job_duration(const JobProgress& progress) const {
  if (progress.part_scope == nullptr) return progress.duration;
  return progress.duration + scale_duration(progress.part_scope->get_charged_time(),
                                            profile_.task_slowdown * task_slowdown_ * get_slowdown());
}

void SimulatedCpu::charge_worker_time(Worker& worker, Duration duration) {
  cpu_time_ += duration;
  const Duration elapsed = scale_duration(duration, 1 / (1 - profile_.background_cpu_fraction));
  worker.busy_until += elapsed;
  lost_time_ += elapsed - duration;
  worker.latest_end_time = worker.busy_until + kMaxStarvationTime + kMaxJobSlowdown * duration;
}

void SimulatedCpu::post_from_worker(std::function<void()> callback) {
  if (is_halted_) return;
  const Worker& worker = *running_worker_;
  const Duration uncharged_time =
      std::max(get_job_duration(worker.progress) - worker.progress.charged_duration, Duration::zero());
  timeline_.schedule_at(worker.busy_until + uncharged_time,
                        [this, callback = std::move(callback)] { dispatch_callback(callback); });
}

void SimulatedCpu::block_worker(std::function<void(ResumeFunction)> request) {
  Worker& worker = *running_worker_;
  post_from_worker([this, &worker, request = std::move(request)] {
    request([this, &worker](const std::string& error) {
      worker.resume_error = error;
      worker.busy_until = std::max(worker.busy_until, timeline_.get_time());
      schedule_worker(&worker - workers_.data());
    });
  });
  if (!is_halted_) worker.coroutine->suspend();
  if (is_halted_) throw_error("the node has stopped");
  if (!worker.resume_error.empty()) throw Error(worker.resume_error);
}

void SimulatedCpu::abort_blocked_jobs() {
  NUDGE_CHECK(is_halted_);
  for (Worker& worker : workers_) {
    if (worker.coroutine) continue_job(worker);
  }
}

void SimulatedCpu::stop_execution() {
  is_halted_ = true;
  ready_callbacks_.clear();
  std::exchange(timers_, {});  // Destroying a callback may cancel a timer, so the member is emptied first.
}

std::vector<Duration> SimulatedCpu::take_stalls() {
  apply_host_stalls();
  return std::exchange(recorded_stalls_, std::vector<Duration>()).value_or(std::vector<Duration>());
}

void SimulatedCpu::pause() {
  apply_host_stalls();
  if (!pause_time_) pause_time_ = timeline_.get_time();
}

void SimulatedCpu::resume() {
  if (!pause_time_) return;
  const Duration pause_duration = timeline_.get_time() - *pause_time_;
  pause_time_.reset();
  skip_host_stalls();
  next_stall_time_ += pause_duration;
  next_stall_time_ += pause_duration;  // A stall during the pause would delay the workers twice.
  if (recorded_stalls_) recorded_stalls_->push_back(pause_duration);
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    if (workers_[index].is_awake) workers_[index].busy_until += pause_duration;
    if (std::exchange(workers_[index].is_suspended, false)) schedule_worker(index);
  }
  schedule_turn();
}

}  // namespace nudge
