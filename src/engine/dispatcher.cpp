#include "engine/dispatcher.h"

#include <algorithm>

#include "graph/application_call.h"

namespace nudge {
namespace {

/// A batch takes at most this fraction of a worker's share of the ready compute tasks. The rest can still be stolen, or
/// be overtaken by more urgent work.
constexpr std::size_t kMinBatchesPerWorker = 4;

/// See VisitBatch::Results::traced_jobs.
std::vector<TracedJob> list_traced_jobs(JobBatch& batch) {
  std::vector<TracedJob> jobs;
  for (const JobBatch::Item& item : batch.get_finished_items()) {
    const Activation& activation = *item.work.activation;
    const std::uint32_t kernel = activation.execution.get_graph().get_tasks()[item.work.task].kernel;
    jobs.push_back({.activation = activation.id, .end_time = item.cpu_time, .kernel = kernel});
  }
  return jobs;
}

}  // namespace

Dispatcher::Dispatcher(const EngineContext& context, Engine& engine)
    : context_(context),
      engine_(engine),
      core_(engine.get_core()),
      idle_worker_count_(context.platform.executor.get_worker_count()) {
  while (workers_.size() < idle_worker_count_)
    workers_.emplace_back(context.application, context.platform.clock.get_time());
  context.platform.executor.set_job_source(*this);
}

std::string Dispatcher::describe_running_tasks() const {
  std::string text;
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    context_.platform.executor.inspect_call(index, [&](const ApplicationCall& call) {
      text += call.describe_call(context_.application, true) + " is running\n";
    });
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
  Job* job = worker.job = assign_job(worker_index);
  const bool was_idle = worker.idle_cause != nullptr;
  if (was_idle == (job != nullptr)) set_idle_cause(worker, was_idle ? nullptr : find_idle_cause());

  engine_.flush_messages(idle_worker_count_ > 0, job == &worker.visits && !worker.visits.may_compute());
  notify_lender(worker_index);
  if (job == nullptr) return nullptr;

  ++started_job_count_;
  engine_.wake_workers();
  // Jobs may have been queued while the workers were stopped.
  if (was_idle && core_.count_queued_jobs() + background_jobs_.size() > 0) context_.platform.executor.wake_worker();
  if (context_.trace.is_recording() && (job == &worker.visits || job == worker.batch.get())) {
    worker.visits.enable_tracing();
    worker.traced_start_time = context_.platform.clock.get_time();
  }
  return job;
}

void Dispatcher::notify_lender(std::size_t worker_index) {
  const Worker& worker = workers_[worker_index];
  if (worker.job == nullptr && !is_stopped()) return engine_.get_lender().on_dispatch(worker_index, 0);
  if (worker.job != worker.batch.get() || !worker.batch->is_measured()) return;
  double seconds = 0;
  for (const JobBatch::Item& item : worker.batch->get_items()) seconds += item.work.estimated_seconds;
  engine_.get_lender().on_dispatch(worker_index, seconds);
}

void Dispatcher::complete_job(std::size_t worker_index, Duration cpu_time) {
  Worker& worker = workers_[worker_index];
  const bool has_visits = worker.job == &worker.visits;
  if (worker.traced_start_time) {
    trace_jobs(worker_index, has_visits ? worker.visits.get_results().traced_jobs : list_traced_jobs(*worker.batch));
  }
  if (has_visits) {
    core_.finish_visits(worker.visits);
  } else {
    if (worker.job->is_measured()) engine_.get_lender().on_compute_end(worker_index, cpu_time);
    if (worker.job == worker.batch.get()) complete_batch(*worker.batch);
  }
  if (worker.has_taken_reserve) {
    complete_batch(*worker.reserve);
    worker.has_taken_reserve = false;
  }
  engine_.apply_effects();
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
  for (JobBatch::Item& item : batch.get_finished_items()) {
    if (item.error) {
      // The activation stays unfinished, so its step cannot commit.
      engine_.fail_step(item.work.activation->id.step, *item.error);
      item = {};
    } else {
      core_.finish_task(*item.work.activation, item.work.task, item.outputs, item.cpu_time);
    }
  }
  cancel_items(batch, batch.get_finished_items().size());
}

void Dispatcher::cancel_items(JobBatch& batch, std::size_t first_index) {
  for (const JobBatch::Item& item : batch.get_items().subspan(first_index)) {
    core_.cancel_task(*item.work.activation, item.work.task);
  }
  batch.assign_work({});
}

Job* Dispatcher::assign_job(std::size_t worker_index) {
  Worker& worker = workers_[worker_index];
  if (is_stopped()) {
    cancel_items(*worker.reserve, 0);
    return nullptr;
  }
  if (!background_jobs_.empty()) {
    worker.batch->assign_background_job(std::move(background_jobs_.front()));
    background_jobs_.pop_front();
    return worker.batch.get();
  }
  if (core_.assign_short_visits(worker.visits)) return &worker.visits;
  std::swap(worker.batch, worker.reserve);
  const auto is_batch_empty = [&worker] { return worker.batch->get_items().empty(); };
  if (Job* job = is_batch_empty() ? engine_.get_lender().acquire_job(worker_index) : nullptr) return job;
  if (is_batch_empty() && core_.has_task_before_visits()) assign_compute_tasks(*worker.batch);
  if (is_batch_empty() && core_.assign_compute_visits(worker.visits, worker_index)) return &worker.visits;
  if (is_batch_empty()) assign_compute_tasks(*worker.batch);
  // Only with short tasks and a long queue is the lock often busy, and a reserve delays nothing much.
  if (workers_.size() > 1 && worker.batch->get_items().size() > 1) assign_compute_tasks(*worker.reserve);
  return is_batch_empty() ? nullptr : worker.batch.get();
}

void Dispatcher::assign_compute_tasks(JobBatch& batch) {
  ReadyQueue& queue = core_.get_queue();
  const std::size_t max_count = core_.get_cost_model().has_recent_overrun()
                                    ? 1
                                    : queue.get_compute_task_count() / (kMinBatchesPerWorker * workers_.size());
  popped_work_.clear();
  queue.pop_compute_tasks(std::min(max_count, JobBatch::kMaxItemCount),
                          static_cast<float>(to_seconds(JobBatch::kMaxComputeTime)), popped_work_);
  batch.assign_work(popped_work_);
  for (const ReadyWork& work : popped_work_) {
    if (!work.activation->is_running()) engine_.get_lender().on_task_start(*work.activation, work.task);
    core_.start_task(*work.activation, work.task);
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

}  // namespace nudge
