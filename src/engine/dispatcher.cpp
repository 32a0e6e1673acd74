#include "engine/dispatcher.h"

#include <algorithm>

namespace nudge {
namespace {

/// Waking a worker costs more than this many microsecond jobs.
constexpr std::size_t kShortJobsPerWakeup = 8;
/// A batch takes at most this fraction of a worker's share of the ready compute tasks. The rest can still be stolen, or
/// be overtaken by more urgent work.
constexpr std::size_t kMinBatchesPerWorker = 4;

/// See ShardEffects::traced_jobs.
std::vector<TracedJob> list_traced_jobs(JobBatch& batch) {
  std::vector<TracedJob> jobs;
  for (const JobBatch::Item& item : batch.get_finished_items()) {
    TracedJob job{.activation = item.work.activation->id, .end_time = item.cpu_time, .kind = JobKind::kStageChange};
    if (item.work.task != ReadyWork::kAdvance) {
      job.kernel = item.work.activation->execution.get_graph().get_tasks()[item.work.task].kernel;
      job.kind = batch.is_measured() ? JobKind::kComputeTask : JobKind::kShortTask;
    }
    jobs.push_back(job);
  }
  return jobs;
}

}  // namespace

Dispatcher::Dispatcher(const EngineContext& context, Engine& engine)
    : context_(context), engine_(engine), idle_worker_count_(context.platform.executor.get_worker_count()) {
  while (workers_.size() < idle_worker_count_)
    workers_.emplace_back(context.application, context.platform.clock.get_time());
  context.platform.executor.set_job_source(*this);
}

std::string Dispatcher::describe_running_tasks() const {
  std::string text;
  for (const Worker& worker : workers_) {
    if (worker.idle_cause != nullptr) continue;
    const JobBatch& batch = worker.has_taken_reserve ? *worker.reserve : *worker.batch;
    const std::string task =
        worker.shard != nullptr ? worker.shard->describe_current_task() : batch.describe_current_task();
    if (!task.empty()) text += task + " is running\n";
  }
  return text;
}

void Dispatcher::submit_job(BackgroundJob job) {
  background_jobs_.push_back(std::move(job));
  context_.platform.executor.wake_worker();
}

void Dispatcher::set_halted(bool is_halted) {
  if (std::exchange(is_halted_, is_halted) && !is_halted) context_.platform.executor.wake_worker();
}

void Dispatcher::set_paused(bool is_paused) {
  if (std::exchange(is_paused_, is_paused) != is_paused) update_idle_times();
}

void Dispatcher::update_idle_times() {
  if (idle_worker_count_ == 0) return;
  const IdleCause cause = find_idle_cause();
  for (Worker& worker : workers_) {
    if (worker.idle_cause != nullptr) set_idle_cause(worker, cause);
  }
}

Job* Dispatcher::acquire_job(std::size_t worker_index) {
  Worker& worker = workers_[worker_index];
  Router& router = engine_.get_router();
  engine_.set_in_worker(true);
  Job* job = assign_job(worker_index);
  const bool has_job = job != nullptr;
  if (!has_job && worker.idle_cause == nullptr) set_idle_cause(worker, find_idle_cause());
  if (has_job && worker.idle_cause != nullptr) set_idle_cause(worker, nullptr);
  engine_.set_in_worker(false);

  const ReadyQueue& queue = engine_.get_queue();
  router.set_idle(idle_worker_count_ > 0);
  // Short jobs produce the halos, so the batches are complete when none is left.
  if (!has_job || worker.shard != nullptr || (queue.get_short_job_count() == 0 && job->is_measured())) router.flush();
  notify_lender(worker_index, job);
  if (!has_job) return nullptr;

  ++started_job_count_;
  const bool has_surplus = queue.get_compute_task_count() > 0 || !background_jobs_.empty() ||
                           queue.get_short_job_count() > kShortJobsPerWakeup ||
                           engine_.get_shards().get_runnable_count() > 0;
  if (idle_worker_count_ > 0 && has_surplus) context_.platform.executor.wake_worker();
  if (context_.trace.is_recording() && !worker.has_lender_job) {
    worker.traced_start_time = context_.platform.clock.get_time();
  }
  return job;
}

void Dispatcher::notify_lender(std::size_t worker_index, const Job* job) {
  JobBatch& batch = *workers_[worker_index].batch;
  if (is_halted_ || engine_.has_failed() || engine_.get_router().is_congested()) return;
  if (job == nullptr) return engine_.get_lender().on_dispatch(worker_index, 0);
  if (job != &batch || !batch.is_measured()) return;
  double seconds = 0;
  for (const JobBatch::Item& item : batch.get_items()) seconds += item.work.estimated_seconds;
  engine_.get_lender().on_dispatch(worker_index, seconds);
}

void Dispatcher::complete_job(std::size_t worker_index, Duration cpu_time) {
  Worker& worker = workers_[worker_index];
  Shard* shard = std::exchange(worker.shard, nullptr);
  if (worker.traced_start_time) {
    trace_jobs(worker_index, shard != nullptr ? shard->get_effects().traced_jobs : list_traced_jobs(*worker.batch));
  }
  engine_.set_in_worker(true);
  if (shard != nullptr) {
    engine_.finish_slice(worker_index, idle_worker_count_);
  } else {
    if (worker.has_lender_job || worker.batch->is_measured())
      engine_.get_lender().on_compute_end(worker_index, cpu_time);
    if (!std::exchange(worker.has_lender_job, false)) complete_batch(*worker.batch);
  }
  if (worker.has_taken_reserve) {
    complete_batch(*worker.reserve);
    worker.reserve->assign_work({}, true);
    worker.has_taken_reserve = false;
  }
  engine_.set_in_worker(false);
}

Job* Dispatcher::take_reserve_job(std::size_t worker_index) {
  Worker& worker = workers_[worker_index];
  // A trace has one start time for each acquisition.
  if (worker.reserve->get_items().empty() || worker.traced_start_time) return nullptr;
  worker.has_taken_reserve = true;
  return worker.reserve.get();
}

void Dispatcher::complete_batch(JobBatch& batch) {
  if (const std::optional<std::string> error = batch.take_background_error()) return engine_.fail_run(*error);
  if (batch.get_items().empty()) return batch.take_background_job().complete();
  for (const JobBatch::Item& item : batch.get_finished_items()) engine_.prefetch_destinations(item.outputs);
  for (JobBatch::Item& item : batch.get_finished_items()) complete_item(item);
  cancel_items(batch.get_items().subspan(batch.get_finished_items().size()));
}

void Dispatcher::cancel_items(std::span<const JobBatch::Item> items) {
  for (const JobBatch::Item& item : items) engine_.cancel_compute_task(*item.work.activation, item.work.task);
}

void Dispatcher::complete_item(JobBatch::Item& item) {
  Activation& activation = *item.work.activation;
  if (item.error) {
    // The activation stays unfinished, so its step cannot commit.
    engine_.fail_step(activation.id.step, *item.error);
    item = {};
  } else if (item.work.task != ReadyWork::kAdvance) {
    engine_.finish_task(activation, item.work.task, item.outputs, item.cpu_time);
    item.outputs.messages.clear();
    item.outputs.contributions.clear();
  } else if (item.has_finished_step) {
    engine_.finish_step(activation, item.finished_step);
  } else {
    engine_.begin_stage(activation);
  }
}

Job* Dispatcher::assign_job(std::size_t worker_index) {
  Worker& worker = workers_[worker_index];
  engine_.run_deferred_calls();
  if (is_halted_ || engine_.has_failed()) {
    cancel_items(worker.reserve->get_items());
    worker.reserve->assign_work({}, true);
    return nullptr;
  }
  if (!background_jobs_.empty()) {
    worker.batch->assign_background_job(std::move(background_jobs_.front()));
    background_jobs_.pop_front();
    return worker.batch.get();
  }
  popped_work_.clear();
  engine_.get_queue().pop_short_jobs(JobBatch::kMaxItemCount, popped_work_);
  worker.batch->assign_work(popped_work_, false);
  if (!popped_work_.empty()) {
    start_items(*worker.batch);
    return worker.batch.get();
  }
  std::swap(worker.batch, worker.reserve);
  if (Job* job = worker.batch->get_items().empty() ? engine_.get_lender().acquire_job(worker_index) : nullptr) {
    worker.has_lender_job = true;
    return job;
  }
  if (worker.batch->get_items().empty() && engine_.has_task_before_shards()) assign_compute_tasks(*worker.batch);
  if (worker.batch->get_items().empty()) {
    if (worker.shard = engine_.begin_slice(worker_index); worker.shard != nullptr) return worker.shard;
    assign_compute_tasks(*worker.batch);
  }
  // Only with short tasks and a long queue is the lock often busy, and a reserve delays nothing much.
  if (workers_.size() > 1 && worker.batch->get_items().size() > 1) assign_compute_tasks(*worker.reserve);
  return worker.batch->get_items().empty() ? nullptr : worker.batch.get();
}

void Dispatcher::assign_compute_tasks(JobBatch& batch) {
  ReadyQueue& queue = engine_.get_queue();
  const std::size_t max_count = engine_.get_cost_model().has_recent_overrun()
                                    ? 1
                                    : queue.get_compute_task_count() / (kMinBatchesPerWorker * workers_.size());
  popped_work_.clear();
  queue.pop_compute_tasks(std::min(max_count, JobBatch::kMaxItemCount),
                          static_cast<float>(to_seconds(JobBatch::kMaxComputeTime)), popped_work_);
  batch.assign_work(popped_work_, true);
  start_items(batch);
}

void Dispatcher::start_items(JobBatch& batch) {
  for (JobBatch::Item& item : batch.get_items()) {
    Activation& activation = *item.work.activation;
    if (item.work.task == ReadyWork::kAdvance) {
      activation.phase = Activation::Phase::kAdvancing;
      item.record_context =
          engine_.get_window().is_stored(activation.id.step) ? &engine_.get_record_context() : nullptr;
      continue;
    }
    if (batch.is_measured() && activation.running_task_count == 0) {
      engine_.get_lender().on_task_start(activation, item.work.task);
    }
    engine_.start_task(activation, item.work.task);
  }
}

/// Divides the worker's elapsed time among `jobs`: by their CPU times, or equally if those are not measured.
void Dispatcher::trace_jobs(std::size_t worker_index, std::vector<TracedJob> jobs) {
  Worker& worker = workers_[worker_index];
  Duration time = std::exchange(worker.traced_start_time, std::nullopt).value().time_since_epoch();
  const Duration end_time = context_.platform.clock.get_time().time_since_epoch();
  const auto get_weight = [](const TracedJob& job) { return std::max(job.end_time, Duration(1)); };
  Duration remaining_weight{};
  for (const TracedJob& job : jobs) remaining_weight += get_weight(job);
  for (TracedJob& job : jobs) {
    const double share = to_seconds(get_weight(job)) / to_seconds(remaining_weight);
    remaining_weight -= get_weight(job);
    job.worker_index = static_cast<std::uint16_t>(worker_index);
    job.start_time = time;
    job.end_time = time = std::min(time + from_seconds(share * to_seconds(end_time - time)), end_time);
    context_.trace.add_job(job);
  }
}

void Dispatcher::set_idle_cause(Worker& worker, IdleCause cause) {
  const TimePoint now = context_.platform.clock.get_time();
  if (worker.idle_cause != nullptr) {
    context_.counters.idle_times.*worker.idle_cause += now - worker.idle_since;
    --idle_worker_count_;
  }
  if (cause != nullptr) ++idle_worker_count_;
  worker.idle_cause = cause;
  worker.idle_since = now;
}

Dispatcher::IdleCause Dispatcher::find_idle_cause() const {
  if (is_paused_ || engine_.is_recovering()) return &IdleTimes::recovery;
  const Activation* oldest = engine_.get_table().find_oldest_live();
  if (oldest == nullptr || oldest->is_running()) return &IdleTimes::no_work;
  if (oldest->phase == Activation::Phase::kGated) {
    return oldest->id.step > engine_.get_window().get_storage_limit() ? &IdleTimes::storage : &IdleTimes::no_work;
  }
  return oldest->execution.is_awaiting_reduction() ? &IdleTimes::reduction_wait : &IdleTimes::halo_wait;
}

}  // namespace nudge
