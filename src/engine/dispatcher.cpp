#include "engine/dispatcher.h"

#include <algorithm>
#include <limits>

#include "graph/application_call.h"
#include "platform/node_lock_check.h"

namespace nudge {
namespace {

// The lender hears of a node's tasks at about these intervals: while the ready queue has some, and otherwise.
constexpr Duration kLenderInterval = std::chrono::microseconds(100);
constexpr Duration kLenderIntervalWithoutTasks = std::chrono::milliseconds(1);
/// While the node lock is busy, a worker computes for up to this long before a report that is due becomes urgent.
constexpr Duration kMaxReportDelay = std::chrono::milliseconds(1);
/// The report of another worker usually ends within this time, and most callbacks of the event loop do not.
constexpr Duration kOptionalLockTimeout = std::chrono::microseconds(5);
/// About what it costs to wake the event loop.
constexpr Duration kUrgentLockTimeout = std::chrono::microseconds(20);

/// See VisitBatch::Results::traced_jobs.
std::vector<TracedJob> list_traced_jobs(JobBatch& batch) {
  std::vector<TracedJob> jobs;
  for (const JobBatch::Item& item : batch.get_finished_items()) {
    const Activation& activation = *item.work.activation;
    const std::uint32_t kernel = activation.execution.get_graph().get_tasks()[item.work.task].kernel;
    jobs.push_back({.activation = activation.id, .kernel = kernel, .cpu_time = item.cpu_time});
  }
  return jobs;
}

}  // namespace

Dispatcher::Dispatcher(const EngineContext& context, Engine& engine)
    : context_(context), engine_(engine), core_(engine.get_core()) {
  for (std::size_t index = 0; index < context.platform.executor.get_worker_count(); ++index)
    workers_.emplace_back(context.application, core_.get_workers().get_worker(index),
                          context.platform.clock.get_time());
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

std::uint64_t Dispatcher::get_started_job_count() const {
  std::uint64_t count = 0;
  for (const Worker& worker : workers_) count += worker.started_job_count;
  return count;
}

void Dispatcher::submit_job(BackgroundJob job) {
  background_jobs_.push_back(std::move(job));
  publish_demand();
  context_.platform.executor.wake_worker();
}

void Dispatcher::set_halted(bool is_halted) {
  if (std::exchange(is_halted_, is_halted) && !is_halted) context_.platform.executor.wake_worker();
  publish_demand();
}

void Dispatcher::set_paused(bool is_paused) {
  if (std::exchange(is_paused_, is_paused) != is_paused) update_idle_times();
}

void Dispatcher::update_idle_times() {
  const IdleCause cause = core_.get_idle_worker_count() > 0 ? find_idle_cause() : nullptr;
  for (Worker& worker : workers_) {
    core_.get_workers().access_worker(worker.state, [&] {
      // A worker becomes idle only under the node lock.
      if (worker.idle_cause != nullptr) set_idle_cause(worker, cause);
      core_.merge_counters(worker.state);
    });
  }
}

bool Dispatcher::needs_node_lock(Worker& worker) const {
  const bool has_engine_job =
      worker.job == &worker.visits || (worker.job == &worker.batch && worker.batch.is_measured());
  return (worker.job != nullptr && !has_engine_job) || worker.traced_start_time || context_.trace.is_recording() ||
         has_demand_.load(std::memory_order_relaxed) || engine_.was_stopped();
}

Dispatcher::ReportNeed Dispatcher::find_report_need(const Worker& worker) const {
  const WorkerLedger& ledger = *worker.state.ledger;
  if (ledger.is_urgent()) return ReportNeed::kUrgent;
  // More halos are about to follow, and the lender's jobs do not precede these visits.
  if (worker.overdue_time == Duration{} && core_.has_short_visits(worker.state)) return ReportNeed::kNone;
  if (engine_.get_lender().get_demand() == TaskLender::Demand::kEveryJob) return ReportNeed::kUrgent;
  const Duration node_time = worker.unreported_time / workers_.size();
  const bool is_lender_due = node_time >= kLenderIntervalWithoutTasks ||
                             (node_time >= kLenderInterval && core_.get_queues().find_queue(0, WorkerQueues::kTask));
  if (!is_lender_due && !ledger.is_due() && !worker.state.owes_flush) return ReportNeed::kNone;
  return worker.overdue_time < kMaxReportDelay ? ReportNeed::kDue : ReportNeed::kUrgent;
}

Job* Dispatcher::try_next_job(std::size_t worker_index, Duration cpu_time) {
  if (workers_.size() == 1) return nullptr;
  Worker& worker = workers_[worker_index];
  std::unique_lock guard(worker.state.lock);
  if (needs_node_lock(worker)) return nullptr;
  finish_engine_job(worker, cpu_time);
  const ReportNeed need = worker.idle_cause != nullptr ? ReportNeed::kNone : find_report_need(worker);
  if (need == ReportNeed::kNone) return start_engine_job(worker, LockState::kFree, guard);
  // Without work it takes the node lock anyway.
  if (worker.state.ledger->is_full() || !core_.get_queues().find_queue(worker_index, ~0U)) return nullptr;
  worker.overdue_time += std::max(cpu_time, Duration(1));
  guard.unlock();
  engine_.wake_workers(worker.state, 1);
  Job* job = nullptr;
  const bool has_reported = context_.platform.executor.run_under_node_lock(
      need == ReportNeed::kUrgent ? kUrgentLockTimeout : kOptionalLockTimeout,
      [&] { job = start_job(worker, report_ledger(worker)); });
  if (job != nullptr || engine_.was_stopped()) return job;
  if (!has_reported && need == ReportNeed::kUrgent) return bypass_node_lock(worker_index);
  guard.lock();
  return start_engine_job(worker, LockState::kFree, guard);
}

Job* Dispatcher::bypass_node_lock(std::size_t worker_index) {
  Worker& worker = workers_[worker_index];
  std::unique_lock guard(worker.state.lock);
  if (worker.job != nullptr || needs_node_lock(worker) || worker.state.ledger->is_full()) return nullptr;
  return start_engine_job(worker, LockState::kBusy, guard);
}

Job* Dispatcher::start_engine_job(Worker& worker, LockState lock_state, std::unique_lock<PollingLock>& guard) {
  WorkerState& state = worker.state;
  const bool was_idle = worker.idle_cause != nullptr;
  Job* const job =
      start_job(worker, core_.assign_short_visits(state, worker.visits) ? &worker.visits
                                                                        : assign_compute_job(worker, lock_state));
  const bool is_report_due = state.ledger->is_urgent() || state.ledger->is_due() || state.owes_flush;
  guard.unlock();
  // Jobs may have been queued while the workers were stopped.
  state.new_job_count += was_idle && job != nullptr ? 1 : 0;
  engine_.wake_workers(state);
  if (job == nullptr) return nullptr;
  if (lock_state == LockState::kBusy) {
    if (is_report_due) delegate_report(worker);
  } else if (job == &worker.batch && state.owes_flush) {
    const auto flush_messages = [&] { engine_.flush_messages(state, false); };
    if (!context_.platform.executor.run_under_node_lock(kUrgentLockTimeout, flush_messages)) delegate_report(worker);
  }
  return job;
}

void Dispatcher::delegate_report(Worker& worker) {
  worker.state.owes_flush = false;
  worker.overdue_time = {};
  worker.has_delegated_report = true;
  if (!is_collection_posted_.exchange(true))
    context_.platform.executor.post_callback([this] { apply_delegated_reports(); });
}

void Dispatcher::apply_delegated_reports() {
  is_collection_posted_ = false;
  for (Worker& worker : workers_) {
    if (worker.has_delegated_report.exchange(false)) engine_.apply_ledger(worker.state);
  }
  engine_.flush_messages(core_.get_workers().get_control(), false);
  engine_.wake_workers();
}

Job* Dispatcher::report_ledger(Worker& worker) {
  engine_.apply_ledger(worker.state);
  worker.overdue_time = {};
  const bool is_packing = core_.has_short_visits(worker.state);
  engine_.flush_messages(worker.state, false);
  engine_.wake_workers();
  if (is_stopped() || is_packing) return nullptr;
  worker.unreported_time = {};
  if (Job* job = engine_.get_lender().acquire_job(worker.state)) return job;
  if (core_.get_queues().find_queue(0, WorkerQueues::kTask)) engine_.get_lender().on_dispatch();
  return nullptr;
}

void Dispatcher::complete_job(std::size_t worker_index, Duration cpu_time) {
  check_node_lock();
  Worker& worker = workers_[worker_index];
  if (worker.traced_start_time) {
    const bool has_visits = worker.job == &worker.visits;
    trace_jobs(worker, has_visits ? worker.visits.get_results().traced_jobs : list_traced_jobs(worker.batch));
  }
  if (worker.job == &worker.batch && !worker.batch.is_measured()) {
    worker.job = nullptr;
    const std::optional<std::string> error = worker.batch.take_background_error();
    error ? engine_.fail_run(*error) : worker.batch.take_background_job().complete();
  } else if (worker.job != nullptr && worker.job != &worker.batch && worker.job != &worker.visits) {
    worker.job = nullptr;
    worker.state.finish_tasks(context_.platform.clock.get_time(), cpu_time);
    engine_.get_lender().complete_job(worker_index);
  }
  finish_engine_job(worker, cpu_time);
  engine_.apply_ledger(worker.state);
}

void Dispatcher::finish_engine_job(Worker& worker, Duration cpu_time) {
  const Job* job = std::exchange(worker.job, nullptr);
  if (job == nullptr) return;
  worker.unreported_time += cpu_time;
  if (job == &worker.visits) return core_.finish_visits(worker.state, worker.visits);
  worker.state.finish_tasks(context_.platform.clock.get_time(), cpu_time);
  JobBatch& batch = worker.batch;
  for (JobBatch::Item& item : batch.get_finished_items()) {
    if (item.error) {
      // The activation stays unfinished, so its step cannot commit.
      worker.state.ledger->failures.push_back({item.work.activation->id.step, *item.error});
      item = {};
    } else {
      core_.finish_task(worker.state, item.work, item.outputs, item.cpu_time);
    }
  }
  for (const JobBatch::Item& item : batch.get_items().subspan(batch.get_finished_items().size()))
    core_.cancel_task(worker.state, item.work);
  batch.assign_work({});
  core_.end_bookkeeping(worker.state);
}

Job* Dispatcher::acquire_job(std::size_t worker_index) {
  check_node_lock();
  Worker& worker = workers_[worker_index];
  const bool was_idle = worker.idle_cause != nullptr;
  Job* job = start_job(worker, assign_job(worker));
  worker.overdue_time = {};
  if (job == nullptr && !was_idle) set_idle_cause(worker, find_idle_cause());

  const bool is_packing = job == &worker.visits && !worker.visits.may_compute();
  engine_.flush_messages(worker.state, is_packing);
  if (job == nullptr ? !is_stopped() : job == &worker.batch && worker.batch.is_measured())
    engine_.get_lender().on_dispatch();
  worker.state.new_job_count += was_idle && job != nullptr ? 1 : 0;
  engine_.wake_workers(worker.state);
  engine_.wake_workers();
  if (job == nullptr) return nullptr;

  if (was_idle && !background_jobs_.empty()) context_.platform.executor.wake_worker();
  if (context_.trace.is_recording() && (job == &worker.visits || job == &worker.batch)) {
    worker.visits.enable_tracing();
    worker.traced_start_time = context_.platform.clock.get_time();
  }
  return job;
}

bool Dispatcher::has_queued_job() const { return core_.get_queues().find_queue(0, ~0U) && !is_stopped(); }

Job* Dispatcher::start_job(Worker& worker, Job* job) {
  if (job == nullptr) return nullptr;
  if (worker.idle_cause != nullptr) set_idle_cause(worker, nullptr);
  ++worker.started_job_count;
  return worker.job = job;
}

Job* Dispatcher::assign_job(Worker& worker) {
  if (is_stopped()) return nullptr;
  if (!background_jobs_.empty()) {
    worker.batch.assign_background_job(std::move(background_jobs_.front()));
    background_jobs_.pop_front();
    publish_demand();
    return &worker.batch;
  }
  if (core_.assign_short_visits(worker.state, worker.visits)) return &worker.visits;
  worker.unreported_time = {};
  if (Job* job = engine_.get_lender().acquire_job(worker.state)) return job;
  return assign_compute_job(worker, LockState::kHeld);
}

Job* Dispatcher::assign_compute_job(Worker& worker, LockState lock_state) {
  if (lock_state == LockState::kFree && worker.idle_cause != nullptr &&
      engine_.get_lender().get_demand() == TaskLender::Demand::kEveryJob)
    return nullptr;
  if (core_.has_task_before_visits(worker.state)) {
    if (Job* job = assign_compute_tasks(worker, lock_state); job != nullptr || lock_state != LockState::kHeld)
      return job;
  }
  if (core_.assign_compute_visits(worker.state, worker.visits)) return &worker.visits;
  return assign_compute_tasks(worker, lock_state);
}

Job* Dispatcher::assign_compute_tasks(Worker& worker, LockState lock_state) {
  TaskLender& lender = engine_.get_lender();
  const bool shows_tasks = lender.must_see_every_task();
  if (shows_tasks && lock_state != LockState::kHeld) return nullptr;
  float max_seconds = std::numeric_limits<float>::infinity();
  if (lock_state == LockState::kFree) {
    // A task may take far longer than estimated, and no other patch or node may have to wait for its end.
    if (lender.get_demand() != TaskLender::Demand::kNone || worker.state.owes_flush ||
        worker.state.ledger->is_awaited())
      return nullptr;
    // The lender sees a long task before it starts, since the other tasks of its patch cannot be lent while it runs.
    max_seconds =
        static_cast<float>(to_seconds(std::max(JobBatch::kMaxComputeTime, kLenderInterval * std::ssize(workers_))));
  }
  worker.popped_work.clear();
  core_.pop_tasks(worker.state, max_seconds, worker.popped_work);
  if (worker.popped_work.empty()) return nullptr;
  worker.batch.assign_work(worker.popped_work);
  double seconds = 0;
  for (const ReadyWork& work : worker.popped_work) {
    seconds += work.estimated_seconds;
    std::function<void()> on_start;
    if (shows_tasks) on_start = [&] { lender.on_task_start(*work.activation, work.task); };
    core_.start_task(worker.state, work, on_start);
  }
  worker.state.start_tasks(context_.platform.clock.get_time(), seconds);
  return &worker.batch;
}

/// Divides the worker's elapsed time among `jobs`: by their CPU times, or equally if those are not measured.
void Dispatcher::trace_jobs(Worker& worker, std::vector<TracedJob> jobs) {
  Duration time = std::exchange(worker.traced_start_time, std::nullopt).value().time_since_epoch();
  const Duration end_time = context_.platform.clock.get_time().time_since_epoch();
  const auto get_weight = [](const TracedJob& job) { return std::max(job.cpu_time, Duration(1)); };
  Duration remaining_weight{};
  for (const TracedJob& job : jobs) remaining_weight += get_weight(job);
  for (TracedJob& job : jobs) {
    const double share = to_seconds(get_weight(job)) / to_seconds(remaining_weight);
    remaining_weight -= get_weight(job);
    job.worker_index = static_cast<std::uint16_t>(worker.state.index);
    job.start_time = time;
    job.end_time = time = std::min(time + from_seconds(share * to_seconds(end_time - time)), end_time);
    context_.trace.add_job(job);
  }
}

void Dispatcher::set_idle_cause(Worker& worker, IdleCause cause) {
  const TimePoint now = context_.platform.clock.get_time();
  if (worker.idle_cause != nullptr) worker.state.counters.idle_times.*worker.idle_cause += now - worker.idle_since;
  if (worker.idle_cause == nullptr) ++core_.get_idle_worker_count();
  if (cause == nullptr) --core_.get_idle_worker_count();
  worker.idle_cause = cause;
  worker.idle_since = now;
}

}  // namespace nudge
