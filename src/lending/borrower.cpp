#include "lending/borrower.h"

#include <algorithm>
#include <set>

#include "engine/job_error.h"
#include "graph/task_replay.h"

namespace nudge {
namespace {

/// Results leave before their loan is finished once their tasks have taken this many times the cost of a message.
constexpr double kReturnIntervalInMessages = 1000;
/// They also leave at this size, so that a thief does not hold the results of a whole loan.
constexpr std::uint64_t kMaxUnsentBytes = 1 << 20;

/// Up to this size, a task whose patch is in use runs on a further copy instead of waiting. See journal/long-chains.md.
constexpr std::uint64_t kMaxDuplicatedPatchBytes = 1 << 20;

/// Sets the ids of forwarded tasks apart from those of the LoanTable. Their low 32 bits stay the owner's, for traces.
constexpr LentTaskId kForwardedBit = LentTaskId{1} << 63U;

thread_local bool is_in_task_copy = false;

std::uint64_t count_effect_bytes(const TaskEffects& effects) {
  std::uint64_t size_bytes = 0;
  for (const BlockEffect& block : effects.blocks) size_bytes += block.data.size();
  for (const PatchMessage& message : effects.outputs.messages) size_bytes += message.payload.size();
  for (const Contribution& contribution : effects.outputs.contributions)
    size_bytes += contribution.values.size() * sizeof(double);
  return size_bytes;
}

}  // namespace

bool is_running_task_copy() { return is_in_task_copy; }

struct Borrower::PatchCopy {
  NodeId owner;  ///< Zero for this node's own tasks.
  BufferChain encoded_execution;
  std::optional<std::byte> poison;
  std::optional<PatchExecution> execution;  ///< Decoded by the first task's worker.
  bool is_running = false;  ///< A copy runs one task at a time, so that their effects can be told apart.
  bool has_owner_left = false;
  float estimated_seconds = 0;
};

class Borrower::CopyJob final : public Job {
 public:
  explicit CopyJob(const Application& application) : application_(application) {}

  void prepare() override {
    call_and_store_error(result.error, [this] {
      PatchCopy& patch = *work.patch;
      if (!patch.execution) {
        auto execution = decode<PatchExecution>(patch.encoded_execution);
        execution.adopt_decoded(application_, patch.poison);
        patch.execution = std::move(execution);
      }
      execution_ = &*patch.execution;
      const TaskIndex task = work.task.index;
      if (task >= execution_->get_graph().get_tasks().size() || !execution_->is_task_ready(task)) {
        throw_error("{} is nondeterministic: task {} is ready on only one node",
                    execution_->describe_call(application_, "build_stage"), task);
      }
      execution_->prepare_task(task);
      recorder_.save_blocks(*execution_, task);
    });
  }

  void run() override {
    if (result.error) return;
    is_in_task_copy = true;
    call_and_store_error(result.error, [this] {
      if (const std::optional<std::byte> poison = work.patch->poison) poison_stack(*poison);
      execution_->run_task(application_, work.task.index, result.effects.outputs, work.patch->poison);
    });
    is_in_task_copy = false;
  }

  bool advance(Duration cpu_time) override {
    result.cpu_time = cpu_time;
    if (result.error) return false;
    result.effects.blocks = recorder_.extract_effects(*execution_, work.task.index);
    recorder_ = {};  // Otherwise each worker keeps three times its largest output.
    result.effects_hash = result.effects.compute_hash();
    if (work.patch->poison) result.effects = {};
    return false;
  }

  [[nodiscard]] bool is_measured() const override { return true; }

  // After a run without an error.
  [[nodiscard]] std::uint32_t get_kernel() const { return execution_->get_graph().get_tasks()[work.task.index].kernel; }
  [[nodiscard]] TracedJob create_traced_job(std::size_t worker_index, TimePoint end_time) const {
    TracedJob job{.activation = execution_->get_id(),
                  .start_time = start_time.time_since_epoch(),
                  .end_time = end_time.time_since_epoch(),
                  .worker_index = static_cast<std::uint16_t>(worker_index),
                  .kind = JobKind::kComputeTask,
                  .lent_task_id = static_cast<std::uint32_t>(work.task.id),
                  .cpu_time = result.cpu_time};
    job.kernel = get_kernel();
    return job;
  }

  QueuedTask work;
  TaskResult result;
  TimePoint start_time;

 private:
  const Application& application_;
  PatchExecution* execution_ = nullptr;
  EffectRecorder recorder_;
};

double Borrower::QueuedTask::get_awaited_seconds() const {
  return patch->owner == NodeId{} || patch->poison ? 0 : task.estimated_seconds;
}

Borrower::Borrower(const EngineContext& context, Engine& engine, const LoanCosts& costs, ResultHandler on_own_result)
    : context_(context), engine_(engine), costs_(costs), on_own_result_(std::move(on_own_result)) {
  while (jobs_.size() < context.platform.executor.get_worker_count()) {
    jobs_.push_back(std::make_unique<CopyJob>(context.application));
  }
  context.messenger.subscribe<CancelMessage>(std::bind_front(&Borrower::cancel_tasks, this));
}

Borrower::~Borrower() = default;

void Borrower::on_view(const View& view, const std::set<NodeId>& failed_peers) {
  const auto has_left = [&](NodeId owner) { return owner != NodeId{} && !view.find_rank(owner); };
  std::erase_if(queue_, [&](const auto& entry) { return has_left(entry.second.patch->owner); });
  std::erase_if(unsent_results_, [&](const auto& entry) { return has_left(entry.first); });
  std::erase_if(forwarded_tasks_, [&](const auto& entry) { return has_left(entry.second.work.patch->owner); });
  std::set<NodeId> failed_thieves = failed_peers;
  for (const auto& [id, forwarded] : forwarded_tasks_) {
    if (has_left(forwarded.thief)) failed_thieves.insert(forwarded.thief);
  }
  for (const NodeId thief : failed_thieves) on_thief_failure(thief);
  queued_seconds_ = 0;
  for (const auto& [priority, queued] : queue_) queued_seconds_ += queued.get_awaited_seconds();
  for (const auto& job : jobs_) {
    if (job->work.patch && has_left(job->work.patch->owner)) job->work.patch->has_owner_left = true;
  }
}

void Borrower::on_thief_failure(NodeId thief) {
  std::vector<TaskResult> results;
  for (const auto& [id, forwarded] : forwarded_tasks_) {
    if (forwarded.thief == thief) results.push_back({.id = id, .is_cancelled = true, .is_lost = true});
  }
  relay_results(thief, results);
}

void Borrower::add_tasks(NodeId owner, LentPatch patch) {
  const auto copy = std::make_shared<PatchCopy>(PatchCopy{owner, std::move(patch.encoded_execution)});
  if (patch.poison) copy->poison = std::byte{*patch.poison};
  queued_seconds_ = get_queued_seconds();
  for (const LentTask& task : patch.tasks) copy->estimated_seconds += task.estimated_seconds;
  const TimePoint order_time = context_.platform.clock.get_time() + from_seconds(copy->estimated_seconds);
  for (const LentTask& task : patch.tasks) {
    queued_seconds_ +=
        queue_.emplace(std::pair(task.priority, order_time), QueuedTask{copy, task})->second.get_awaited_seconds();
  }
}

double Borrower::forward_tasks(NodeId thief, LoanLimits limits) {
  LoanMessage message;
  double seconds = 0;
  const PatchCopy* last_patch = nullptr;
  for (auto entry = queue_.end(); entry != queue_.begin() && seconds < limits.seconds;) {
    const auto& [patch, task] = (--entry)->second;
    if (entry->second.get_awaited_seconds() == 0 || (task.priority & kMaxStageKey) >= limits.end_stage ||
        !limits.admits_task(task.estimated_seconds, seconds, seconds == 0)) {
      continue;
    }
    if (patch.get() != last_patch) {
      // The results are taken to be as large as the inputs.
      const std::uint64_t size_bytes = 2 * get_size_bytes(patch->encoded_execution);
      if (size_bytes > limits.size_bytes) continue;
      if (limits.requires_profit && !costs_.is_profitable(task.estimated_seconds, static_cast<double>(size_bytes)))
        continue;
      limits.size_bytes -= size_bytes;
      message.patches.push_back({patch->encoded_execution});
      last_patch = patch.get();
    }
    LentTask& forwarded = message.patches.back().tasks.emplace_back(task);
    forwarded.id = kForwardedBit | LentTaskId{++forwarded_count_} << 32U | static_cast<std::uint32_t>(task.id);
    forwarded_tasks_[forwarded.id] = {entry->second, thief};
    seconds += task.estimated_seconds;
    entry = queue_.erase(entry);
  }
  if (seconds == 0) return 0;
  queued_seconds_ -= seconds;
  context_.counters.steal_cpu_time += from_seconds(2 * costs_.get_message_seconds());
  context_.messenger.send(thief, message);
  return seconds;
}

void Borrower::relay_results(NodeId thief, std::vector<TaskResult>& results) {
  std::set<NodeId> owners;
  for (TaskResult& result : std::exchange(results, {})) {
    if ((result.id & kForwardedBit) == 0) {
      results.push_back(std::move(result));
      continue;
    }
    const auto found = forwarded_tasks_.find(result.id);
    if (found == forwarded_tasks_.end() || found->second.thief != thief) continue;
    const auto& [patch, task] = found->second.work;
    result.id = task.id;
    if (!result.last_thief) result.last_thief = thief;
    unsent_results_[patch->owner].message.results.push_back(std::move(result));
    owners.insert(patch->owner);
    forwarded_tasks_.erase(found);
  }
  for (const NodeId owner : owners) send_results(owner);
}

std::optional<TaskPriority> Borrower::find_next_priority() const {
  const auto next = find_next_task();
  return next == queue_.end() ? std::nullopt : std::optional(next->second.task.priority);
}

float Borrower::get_next_patch_seconds() const { return find_next_task()->second.patch->estimated_seconds; }

std::pair<Job*, double> Borrower::start_job(std::size_t worker_index) {
  CopyJob& job = *jobs_[worker_index];
  const auto next = find_next_task();
  NUDGE_CHECK(next != queue_.end() && !job.work.patch);
  job.work = std::move(queue_.extract(next).mapped());
  if (const PatchCopy& patch = *job.work.patch; patch.is_running)
    job.work.patch = std::make_shared<PatchCopy>(PatchCopy{patch.owner, patch.encoded_execution, patch.poison});
  job.work.patch->is_running = true;
  job.result = {.id = job.work.task.id};
  job.start_time = context_.platform.clock.get_time();
  queued_seconds_ -= job.work.get_awaited_seconds();
  return {&job, job.work.get_awaited_seconds()};
}

void Borrower::complete_job(std::size_t worker_index) {
  CopyJob& job = *jobs_[worker_index];
  if (!job.work.patch) return;
  const std::shared_ptr<PatchCopy> patch = std::exchange(job.work.patch, nullptr);
  patch->is_running = false;
  if (job.work.task.priority >= kInteriorPriority) engine_.get_core().add_interior_time(job.result.cpu_time);
  if (context_.trace.is_recording() && !job.result.error && !patch->poison) {
    context_.trace.add_job(job.create_traced_job(worker_index, context_.platform.clock.get_time()));
  }
  if (patch->owner == NodeId{}) return on_own_result_(job.result);
  if (!patch->poison && !job.result.error) engine_.get_core().count_tasks({job.get_kernel(), 1, job.result.cpu_time});
  if (patch->has_owner_left) return;

  UnsentResults& unsent = unsent_results_[patch->owner];
  unsent.cpu_time += job.result.cpu_time;
  unsent.size_bytes += count_effect_bytes(job.result.effects);
  unsent.message.results.push_back(std::move(job.result));
  const auto has_same_owner = [&](const auto& entry) { return entry.second.patch->owner == patch->owner; };
  if (unsent.size_bytes >= kMaxUnsentBytes ||
      to_seconds(unsent.cpu_time) > kReturnIntervalInMessages * costs_.get_message_seconds() ||
      std::none_of(queue_.begin(), queue_.lower_bound({job.work.task.priority + 1, TimePoint::min()}),
                   has_same_owner)) {
    send_results(patch->owner);
  }
}

Borrower::Queue::const_iterator Borrower::find_next_task() const {
  return std::ranges::find_if(queue_, [](const auto& entry) {
    const PatchCopy& patch = *entry.second.patch;
    return !patch.is_running || get_size_bytes(patch.encoded_execution) <= kMaxDuplicatedPatchBytes;
  });
}

void Borrower::cancel_tasks(NodeId owner, const CancelMessage& message) {
  const auto try_cancel = [&](NodeId task_owner, LentTaskId id) {
    if (task_owner != owner || id < message.begin_id || id >= message.end_id) return false;
    unsent_results_[owner].message.results.push_back({.id = id, .is_cancelled = true});
    return true;
  };
  std::size_t cancelled_count = std::erase_if(queue_, [&](const auto& entry) {
    if (!try_cancel(entry.second.patch->owner, entry.second.task.id)) return false;
    queued_seconds_ -= entry.second.get_awaited_seconds();
    return true;
  });
  cancelled_count += std::erase_if(forwarded_tasks_, [&](const auto& entry) {
    return try_cancel(entry.second.work.patch->owner, entry.second.work.task.id);
  });
  if (cancelled_count > 0) send_results(owner);
}

void Borrower::send_results(NodeId owner) {
  context_.messenger.send(owner, unsent_results_.extract(owner).mapped().message);
}

}  // namespace nudge
