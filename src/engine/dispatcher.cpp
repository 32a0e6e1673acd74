#include "engine/dispatcher.h"

#include <algorithm>

namespace nudge {
namespace {

/// Waking a worker costs more than this many microsecond jobs.
constexpr std::size_t kShortJobsPerWakeup = 8;

}  // namespace

void Dispatcher::Worker::run() {
  try {
    if (work.activation == nullptr) return background_job.run();
    if (work.task == ReadyWork::kAdvance) return advance_activation();
    work.activation->execution.run_task(*application, work.task, outputs);
  } catch (const std::exception& exception) {
    error = exception.what();
  }
}

void Dispatcher::Worker::advance_activation() {
  PatchExecution& execution = work.activation->execution;
  std::optional<StepEnd> step_end = execution.has_stage() ? execution.finish_stage(*application) : std::nullopt;
  has_finished_step = step_end.has_value();
  if (!step_end) return execution.begin_stage(*application);
  finished_step.end = std::move(*step_end);
  finished_step.records.clear();
  if (is_step_stored) finished_step.create_records(execution.get_state(), execution.get_id().step);
}

std::size_t Dispatcher::Worker::describe(char* output, std::size_t capacity) const {
  const auto format_text = [&](auto... arguments) {
    return std::min(capacity, fmt::format_to_n(output, capacity, arguments...).size);
  };
  if (work.activation == nullptr) return format_text(fmt::runtime("the creation or audit of a patch"));
  const StageInfo stage = work.activation->execution.get_stage_info();
  if (work.task == ReadyWork::kAdvance) {
    return format_text(fmt::runtime("build_stage or finish_stage of patch {} in step {}, stage {}"), stage.patch,
                       stage.step, stage.stage_index);
  }
  // Application::get_kernel_name allocates, which a signal handler must not.
  const StageGraph::Task& task = work.activation->execution.get_graph().get_tasks()[work.task];
  return format_text(fmt::runtime("task with kernel {} and argument {} of patch {} in step {}, stage {}"), task.kernel,
                     task.argument, stage.patch, stage.step, stage.stage_index);
}

std::string Dispatcher::Worker::describe_with_names() const {
  if (work.activation == nullptr || work.task == ReadyWork::kAdvance) return {};
  return work.activation->execution.describe_task(*application, work.task);
}

Dispatcher::Dispatcher(const EngineContext& context, Engine& engine)
    : context_(context),
      engine_(engine),
      workers_(context.platform.executor.get_worker_count()),
      idle_worker_count_(workers_.size()) {
  for (Worker& worker : workers_) {
    worker.application = &context.application;
    worker.idle_since = context.platform.clock.get_time();
  }
  context.platform.executor.set_job_source(*this);
}

std::string Dispatcher::describe_running_tasks() const {
  std::string text;
  for (const Worker& worker : workers_) {
    // A stage that is being advanced changes without the node lock.
    if (worker.idle_cause != nullptr || worker.work.activation == nullptr || worker.work.task == ReadyWork::kAdvance)
      continue;
    text += worker.describe_with_names() + " is running\n";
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
  bool has_job = assign_job(worker);
  if (!has_job && worker.idle_cause == nullptr) {
    set_idle_cause(worker, find_idle_cause());
    if (StealingPolicy* policy = engine_.get_policy()) policy->on_worker_idle();
    has_job = assign_job(worker);
  }
  if (has_job && worker.idle_cause != nullptr) set_idle_cause(worker, nullptr);
  engine_.set_in_worker(false);

  const ReadyQueue& queue = engine_.get_queue();
  router.set_idle(idle_worker_count_ > 0);
  // Short jobs produce the halos, so the batches are complete when none is left.
  if (!has_job || (queue.get_short_job_count() == 0 && worker.is_compute)) router.flush();
  if (!has_job) return nullptr;

  ++started_job_count_;
  if (worker.is_compute || queue.get_short_job_count() > 0) queue.prefetch_next();
  const bool has_surplus = queue.get_compute_task_count() > 0 || !background_jobs_.empty() ||
                           queue.get_short_job_count() > kShortJobsPerWakeup;
  if (idle_worker_count_ > 0 && has_surplus) context_.platform.executor.wake_worker();
  if (context_.trace.is_recording()) worker.traced_start_time = context_.platform.clock.get_time();
  return &worker;
}

void Dispatcher::complete_job(std::size_t worker_index, Duration cpu_time) {
  Worker& worker = workers_[worker_index];
  if (worker.traced_start_time) trace_job(worker_index);
  if (worker.error) return engine_.fail_run(*std::exchange(worker.error, std::nullopt));
  engine_.set_in_worker(true);
  Activation* activation = worker.work.activation;
  if (activation == nullptr) {
    std::exchange(worker.background_job, {}).complete();
  } else if (worker.work.task != ReadyWork::kAdvance) {
    engine_.finish_task(*activation, worker.work.task, worker.outputs, cpu_time);
    worker.outputs.messages.clear();
    worker.outputs.contributions.clear();
    if (StealingPolicy* policy = engine_.get_policy()) policy->on_task_finished();
  } else if (worker.has_finished_step) {
    engine_.finish_step(*activation, worker.finished_step);
  } else {
    engine_.begin_stage(*activation);
  }
  engine_.set_in_worker(false);
}

bool Dispatcher::assign_job(Worker& worker) {
  engine_.settle();
  if (is_halted_ || engine_.has_failed()) return false;
  if (!background_jobs_.empty()) {
    worker.background_job = std::move(background_jobs_.front());
    background_jobs_.pop_front();
    worker.work = {};
    worker.is_compute = false;
    return true;
  }
  std::optional<ReadyWork> work = engine_.get_queue().pop_short_job();
  worker.is_compute = !work;
  if (!work) work = engine_.get_queue().pop_compute_task();
  if (work) assign_work(worker, *work);
  return work.has_value();
}

void Dispatcher::assign_work(Worker& worker, const ReadyWork& work) {
  worker.work = work;
  Activation& activation = *work.activation;
  if (work.task == ReadyWork::kAdvance) {
    activation.phase = Activation::Phase::kAdvancing;
    worker.is_step_stored = engine_.get_window().is_stored(activation.id.step);
    return;
  }
  if (inspector_ && worker.is_compute && activation.running_task_count == 0) inspector_(activation, work.task);
  engine_.start_task(activation, work.task);
}

void Dispatcher::trace_job(std::size_t worker_index) {
  Worker& worker = workers_[worker_index];
  const TimePoint start_time = std::exchange(worker.traced_start_time, std::nullopt).value();
  const Activation* activation = worker.work.activation;
  if (activation == nullptr) return;
  TracedJob job{.activation = activation->id,
                .start_time = start_time.time_since_epoch(),
                .end_time = context_.platform.clock.get_time().time_since_epoch(),
                .worker_index = static_cast<std::uint16_t>(worker_index),
                .kind = JobKind::kStageChange};
  if (worker.work.task != ReadyWork::kAdvance) {
    job.kernel = activation->execution.get_graph().get_tasks()[worker.work.task].kernel;
    job.kind = worker.is_compute ? JobKind::kComputeTask : JobKind::kShortTask;
  }
  context_.trace.add_job(job);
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
  if (is_paused_ || engine_.get_policy() == nullptr) return &IdleTimes::recovery;
  const Activation* oldest = engine_.get_table().find_oldest_live();
  if (oldest == nullptr || !oldest->is_movable()) return &IdleTimes::no_work;
  if (oldest->phase == Activation::Phase::kGated) {
    return oldest->id.step > engine_.get_window().get_storage_limit() ? &IdleTimes::storage : &IdleTimes::no_work;
  }
  return oldest->execution.is_awaiting_reduction() ? &IdleTimes::reduction_wait : &IdleTimes::halo_wait;
}

}  // namespace nudge
