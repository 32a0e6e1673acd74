// Epochs, commits and failures. engine_ledgers.cpp has the reports of the workers, and engine_tiles.cpp the activations
// that enter and leave the node.
#include "engine/engine.h"

#include <algorithm>

#include "base/buffer_cache.h"
#include "graph/input_guard.h"
#include "platform/node_lock_check.h"

namespace nudge {
namespace {

/// Bounds the time of find_idle_cause. While workers are idle, most activations are in the oldest step.
constexpr std::size_t kMaxIdleProbeCount = 32;
/// Lets the event loop serve its sockets between two slices.
constexpr Duration kBacklogSliceInterval = std::chrono::microseconds(100);
constexpr Duration kMaxCopyDelay = std::chrono::milliseconds(100);

}  // namespace

Engine::Engine(const EngineContext& context, Duration base_light_task_time)
    : context_(context),
      record_context_{std::bind_front(&Storage::get_chunk_generation, &context.storage),
                      RecordCompressor(context.application)},
      core_(context.application, *this, context.counters, context.platform.executor.get_worker_count(),
            base_light_task_time),
      spill_files_(
          context.platform, [this] { context_.platform.executor.wake_worker(); },
          [this] { return count_unspilled_bytes() > get_unspilled_limit(); }),
      reducer_(context.platform, context.messenger, spill_files_, context.resident_traffic_bytes,
               {.is_locally_complete =
                    [this](ReductionKey key) {
                      const bool is_complete = get_table().get_counts().have_all_contributed(key);
                      if (is_complete) context_.trace.begin_reduction(key);
                      return is_complete;
                    },
                .on_results = [this] { deliver_results(); },
                .on_marked_step = [this](Step step) { window_.add_marked_step(step); },
                .on_load = [this] { deliver_loaded_results(); },
                .on_error = [this](Step step, const std::string& reason) { fail_step(step, reason); }}),
      router_(context.platform, context.messenger, context.application, spill_files_, context.resident_traffic_bytes,
              {.deliver_message = [this](PatchMessage& message) { return deliver_message(message); },
               .prefetch_destination = [this](PatchId patch) { core_.prefetch_destination(patch); },
               .deliver_state = [this](const RoutedState& state) { receive_state(state); },
               .count_state_bytes = [this] { return core_.get_table().get_live_bytes(); },
               .find_held_step = [this] { return find_held_step(); },
               .on_congestion_end = [this] { context_.platform.executor.wake_worker(); },
               .on_backlog_load = std::bind_front(&Engine::deliver_loaded_messages, this),
               .on_batch =
                   [this](bool is_sent, Step step, NodeId peer, std::uint64_t batch_index) {
                     context_.trace.add_request(is_sent ? RequestKind::kHaloSend : RequestKind::kHaloReceipt, step,
                                                std::nullopt, peer, batch_index);
                   }}),
      window_(context, reducer_),
      checkpoint_scheduler_(context, {.suspend_steps = [this] { return suspend_steps(); },
                                      .on_checkpoints = std::bind_front(&Engine::apply_extra_checkpoints, this)}),
      effect_timer_(context.platform.clock,
                    [this] {
                      has_unreported_progress_ = true;
                      apply_ledger(core_.get_workers().get_control());
                      wake_workers();
                      router_.set_idle(core_.get_idle_worker_count() > 0);
                      router_.flush();
                    }),
      spawn_timer_(context.platform.clock, [this] { continue_spawn(); }),
      backlog_timer_(context.platform.clock, [this] { continue_backlog_search(); }),
      copy_delay_timer_(context.platform.clock, [this] {
        undelayed_step_ = kMaxStep;
        report_progress();
      }) {}

void Engine::on_view(const ViewPointer& view) {
  const SafePoint safe_point = core_.enter_safe_point();
  is_recovering_ = true;
  member_count_ = view->get_size();
  router_.reserve_step(core_.get_reserved_step());
  router_.begin_stage(core_.get_newest_stage());
  record_context_.compressor.set_stored_byte_seconds(stored_byte_cost_.estimate_seconds(context_.platform));
  window_.on_view();
  reducer_.on_view(*view);
  router_.on_view(view);
  window_.set_gate(router_.get_known_step());
  checkpoint_scheduler_.on_view(*view);
  open_window();
  schedule_effects();
}

void Engine::on_commit(const CommitRecord& commit) {
  // The commits of earlier invocations arrive before the first view.
  const Step computed_step = context_.counters.computed_step;
  // The final commit is always awaited, so it counts in advance.
  stored_byte_cost_.record_commit(computed_step >= commit.step &&
                                  (computed_step >= window_.get_storage_limit() ||
                                   window_.get_commit_step(commit.step + 1) == window_.get_final_step()));
  const double byte_seconds = stored_byte_cost_.estimate_seconds(context_.platform);
  record_context_.compressor.set_stored_byte_seconds(byte_seconds);
  const double bytes_per_node = static_cast<double>(commit.size_bytes) / static_cast<double>(member_count_);
  copy_time_ = std::min(from_seconds(byte_seconds * bytes_per_node), kMaxCopyDelay);
  window_.on_commit(commit.step);
  reducer_.on_commit(commit);
  router_.on_commit(commit.step);
  {
    const SafePoint safe_point = core_.enter_safe_point();
    router_.drop_maps_through(commit.step);
    core_.drop_steps_through(safe_point, commit.step);
    limit_unspilled_bytes();
    open_window();
  }
  report_step_failure_if_due();
}

void Engine::on_recovery_complete() {
  is_recovering_ = false;
  schedule_effects();
}

void Engine::open_window() {
  check_node_lock();
  core_.open_steps({window_.get_limit(), sampler_.get_step(), window_.get_final_step()});
  wake_workers();
}

std::uint64_t Engine::count_unspilled_bytes() const {
  return router_.get_resident_bytes() + reducer_.get_resident_bytes() + spill_files_.get_compressed_bytes();
}

void Engine::limit_unspilled_bytes() {
  const std::uint64_t size_bytes = spill_files_.is_unavailable() ? count_unspilled_bytes() : 0;
  const std::uint64_t limit_bytes = get_unspilled_limit();
  window_.set_memory_congestion(size_bytes > limit_bytes);
  // The other half is for the steps that are computed until the checkpoint is stored.
  if (size_bytes <= limit_bytes / 2) return;
  if (context_.platform.executor.get_worker_count() > 1) BufferCache::enable_shared_pool();
  const Step durable_step = window_.get_committed_step();
  if (window_.get_commit_step(durable_step + 1) > core_.get_reserved_step() + 1)
    checkpoint_scheduler_.request_checkpoint(durable_step);
}

Step Engine::suspend_steps() {
  const SafePoint safe_point = core_.enter_safe_point();
  const Step last_step = window_.get_suspension().value_or(core_.get_reserved_step());
  window_.set_suspension(last_step);
  open_window();
  return last_step;
}

void Engine::apply_extra_checkpoints(const ExtraCheckpoints& checkpoints, bool ends_suspension) {
  const SafePoint safe_point = core_.enter_safe_point();
  // That takes a restart of the log from a copy that lacks an entry, or that has an epoch without this node.
  if (!window_.add_extra_checkpoints(checkpoints, window_.get_suspension().value_or(core_.get_reserved_step()))) {
    context_.platform.process.log(LogLevel::kWarning, "restarting: the log has other checkpoints than this node");
    has_failed_ = was_stopped_ = true;
    return context_.platform.process.restart();
  }
  if (ends_suspension) window_.set_suspension(std::nullopt);
  open_window();
}

void Engine::fail_run(const std::string& reason) {
  was_stopped_ = true;
  if (!std::exchange(has_failed_, true)) context_.control.report_failure(reason);
}

void Engine::fail_step(Step step, const std::string& reason) {
  check_node_lock();
  if (step_failure_ && step_failure_->step <= step) return;
  step_failure_ = {step, reason};
  context_.platform.process.log(LogLevel::kInfo, fmt::format("the run will fail before step {}: {}", step, reason));
  window_.set_failed_step(step);
  schedule_effects();
  report_step_failure_if_due();
}

void Engine::fail_modified_record(ActivationId id, std::optional<BlockId> block) {
  // The write belongs to a later step, whose failure can now never become due. It probably names the task.
  fail_step(
      id.step,
      fmt::format(
          "write to an input: {} of patch {} changed while step {} was being stored, so that step is not committed. {}",
          block ? describe_block(context_.application, *block) : "the descriptor", id.patch, id.step,
          step_failure_ ? "After it, " + step_failure_->reason : "`reference --check` names the task"));
}

void Engine::report_step_failure_if_due() {
  if (step_failure_ && step_failure_->step <= window_.get_committed_step() + 1) fail_run(step_failure_->reason);
}

EngineQueries::VisitLimit Engine::find_visit_limit(Step step, Step max_step) {
  const Step stored_step = window_.get_scheduled_commit_step(step);
  Step last_step = std::min(max_step, stored_step);
  if (last_step > step) last_step = std::max(step, std::min(last_step, router_.get_last_step_of_owners(step)));
  return {last_step, &record_context_, last_step == stored_step};
}

bool Engine::may_start_jobs() {
  const bool is_stopped = has_failed_ || router_.is_congested();
  if (was_stopped() != is_stopped) was_stopped_ = is_stopped;
  return !is_stopped;
}

bool Engine::has_pending_work() const {
  // The owner runs a lent task itself if the loan is lost.
  return is_recovering_ || core_.count_queued_jobs() + core_.get_lent_task_count() > 0 ||
         router_.has_background_work() || !pending_spawns_.empty() || !backlog_readers_.empty();
}

Duration IdleTimes::*Engine::find_idle_cause() {
  if (is_recovering_) return &IdleTimes::recovery;
  const std::vector<Activation*>& live = get_table().get_live();
  const Step oldest_step = get_table().get_oldest_step();
  // Congestion lowers the limit below steps that have begun. Their patches then wait for neighbors that have not.
  const bool is_beyond_window =
      (live.empty() ? context_.counters.computed_step : oldest_step) > window_.get_storage_limit();
  if (live.empty()) return is_beyond_window ? &IdleTimes::storage : &IdleTimes::no_work;
  for (std::size_t count = 0; count < std::min(live.size(), kMaxIdleProbeCount); ++count, ++probe_index_) {
    const Activation& activation = *live[probe_index_ %= live.size()];
    const std::lock_guard guard(activation.lock);
    if (activation.current_step != oldest_step) continue;
    if (activation.is_running()) return probed_idle_cause_ = &IdleTimes::no_work;
    probed_idle_cause_ = activation.awaited_keys.empty() ? &IdleTimes::halo_wait : &IdleTimes::reduction_wait;
    if (activation.phase == Activation::Phase::kGated) probed_idle_cause_ = &IdleTimes::no_work;
    break;
  }
  return is_beyond_window ? &IdleTimes::storage : probed_idle_cause_;
}

std::string Engine::describe_waiting_tasks() const {
  if (const auto key = find_awaited_commit_reduction()) {
    return fmt::format("the commit waits for {}, which needs one contribution from every patch",
                       describe_reduction(*key));
  }
  return describe_waits(context_.application, core_.list_waiting_executions());
}

void Engine::report_progress() {
  const Step oldest_step = collect_finished_steps();
  if (!delay_copies(oldest_step)) window_.report_steps_before(oldest_step);
  if (!is_recovering_) router_.set_oldest_step(oldest_step);
  sampler_.update_progress(oldest_step);
  // The ledgers that were collected just now may complete a reduction, and hold messages.
  if (has_unreported_progress_) schedule_effects();
}

bool Engine::delay_copies(Step oldest_step) {
  // All nodes wait for the last contribution, and the copies would take the CPU from it. See
  // journal/work-before-a-reduction.md.
  if (oldest_step > undelayed_step_ && reducer_.is_partly_contributed(awaited_key_)) {
    copy_delay_timer_.start_unless_pending(copy_time_);
    return true;
  }
  undelayed_step_ = oldest_step;
  copy_delay_timer_.cancel();
  return false;
}

std::optional<Step> Engine::find_held_step() const {
  // The earlier steps need no message of a later one, so this holds up neither them nor the reduction's result.
  const bool is_behind = get_table().get_oldest_step() < awaited_key_.step;
  return is_behind && reducer_.is_partly_contributed(awaited_key_) ? std::optional(awaited_key_.step) : std::nullopt;
}

bool Engine::deliver_message(PatchMessage& message) {
  check_node_lock();
  const bool is_delivered = core_.deliver_message(message);
  wake_workers();
  return is_delivered;
}

void Engine::deliver_results() {
  context_.trace.end_reductions([this](ReductionKey key) { return reducer_.has_result(key); });
  {
    const SafePoint safe_point = core_.enter_safe_point();
    core_.deliver_results();
    open_window();
  }
  router_.flush_all();
  report_progress();
}

void Engine::deliver_loaded_results() {
  core_.deliver_results();
  wake_workers();
}

void Engine::deliver_loaded_messages(const std::vector<PatchMessage>& messages) {
  core_.deliver_loaded_messages(messages);
  wake_workers();
}

void Engine::continue_backlog_search() {
  if (core_.take_backlog_messages(backlog_readers_.front())) backlog_readers_.pop_front();
  if (!backlog_readers_.empty()) backlog_timer_.start(kBacklogSliceInterval);
  wake_workers();
}

}  // namespace nudge
