#include "recovery/rerun_loader.h"

#include "base/check.h"

namespace nudge {
namespace {

/// Bounds the memory of records that have been read but not yet converted.
constexpr std::size_t kMaxRunningLoads = 32;
constexpr Duration kRetryInterval = std::chrono::seconds(1);

}  // namespace

RerunLoader::RerunLoader(const EngineContext& context, Engine& engine, Dispatcher& dispatcher)
    : context_(context),
      engine_(engine),
      dispatcher_(dispatcher),
      start_timer_(context.platform.clock, [this] { start_loads(); }),
      retry_timer_(context.platform.clock, [this] {
        for (Load& load : std::exchange(unreadable_loads_, {})) queued_loads_.push_back(std::move(load));
        start_loads();
      }) {
  context.messenger.subscribe<RerunOrder>([this](NodeId home, const RerunOrder& message) {
    const auto order = std::make_shared<Order>(Order{home, message.entries.size(), message.has_survivors});
    for (const CensusEntry& entry : message.entries) {
      queued_loads_.push_back({entry, order, context_.messenger.get_epoch()});
      if (entry.evidence == Evidence::kSnapshot) continue;
      // Otherwise the patches that are loaded first take their neighbors for remote ones, and all tasks become urgent.
      const ActivationId id = entry.summary.id;
      engine_.get_router().record_location({id.patch, {id.step, 0}, context_.messenger.get_self()}, false);
    }
    start_loads();
  });
}

void RerunLoader::on_view(const ViewPointer& view) {
  view_ = view;
  last_begun_step_ = std::max(engine_.get_router().get_released_step(), view->get_base_step() + 1);
  queued_loads_.clear();
  unreadable_loads_.clear();
  running_count_ = 0;
  has_paused_run_ = false;
}

void RerunLoader::start_loads() {
  while (running_count_ < kMaxRunningLoads && !queued_loads_.empty()) {
    const Load load = std::move(queued_loads_.front());
    queued_loads_.pop_front();
    ++running_count_;
    start_load(load);
  }
}

void RerunLoader::start_load(const Load& load) {
  NUDGE_CHECK(is_current(load) && !load.entry.is_held());
  const ActivationId id = load.entry.summary.id;
  if (id.step <= engine_.get_window().get_committed_step()) return finish_load(load, std::nullopt);
  if (load.entry.evidence == Evidence::kRecord) return read_record(load);
  if (load.entry.evidence == Evidence::kInitial) {
    return submit_creation(
        load, [this, index = load.entry.rank] { return PatchState::create_initial(context_.application, index); });
  }
  try {
    finish_load(load,
                engine_.decode_state(engine_.get_table().get_progress(id.step).snapshots.at(id.patch).encoded_state));
  } catch (const Error& error) {
    engine_.fail_run(error.what());
  }
}

void RerunLoader::read_record(const Load& load) {
  const ActivationId id = load.entry.summary.id;
  context_.storage.read_record(id.step - 1, id.patch, [this, load, id](std::optional<PatchRecord> record) {
    if (!is_current(load)) return;
    NUDGE_CHECK(!record || (record->patch == id.patch && record->step + 1 == id.step));
    if (record) return submit_creation(load, [record = std::move(*record)] { return PatchState(record); });
    if (!has_paused_run_) {
      set_pause_reason(
          fmt::format("no reachable copy of patch {} of step {} is intact. The run continues when a node "
                      "with an intact copy joins.",
                      id.patch, id.step - 1));
    }
    --running_count_;
    unreadable_loads_.push_back(load);
    retry_timer_.start_unless_pending(kRetryInterval);
    start_timer_.start_unless_pending(Duration::zero());
  });
}

void RerunLoader::submit_creation(const Load& load, std::function<PatchState()> create_patch) {
  const auto patch = std::make_shared<PatchState>();
  dispatcher_.submit_job({[patch, create_patch = std::move(create_patch)] { *patch = create_patch(); },
                          [this, patch, load] {
                            if (!is_current(load)) return;
                            ActivationState state = engine_.create_state(std::move(*patch), load.entry.summary.id.step);
                            state.input_hash = load.entry.summary.input_hash;
                            finish_load(load, std::move(state));
                          }});
}

void RerunLoader::finish_load(const Load& load, std::optional<ActivationState> state) {
  NUDGE_CHECK(is_current(load) && running_count_ > 0 && load.order->remaining_count > 0);
  if (state) {
    NUDGE_CHECK(state->id == load.entry.summary.id);
    if (repeats_lost_work(load)) state->last_repeated_step = last_begun_step_;
    state->may_have_successors = true;
    engine_.resume_activation(std::move(*state));
  }
  if (--load.order->remaining_count == 0) {
    context_.messenger.send(load.order->home, RerunAcknowledgement{});
  }
  --running_count_;
  if (!queued_loads_.empty()) {
    start_timer_.start_unless_pending(Duration::zero());
  } else if (has_paused_run_ && running_count_ == 0 && unreadable_loads_.empty()) {
    set_pause_reason({});
  }
}

bool RerunLoader::repeats_lost_work(const Load& load) const {
  if (load.entry.evidence != Evidence::kSnapshot) return load.order->has_survivors;
  const ActivationId id = load.entry.summary.id;
  return !view_->find_rank(engine_.get_table().get_progress(id.step).snapshots.at(id.patch).recipient);
}

void RerunLoader::set_pause_reason(const std::string& reason) {
  has_paused_run_ = !reason.empty();
  context_.control.report_pause(context_.messenger.get_epoch(), fmt::format("load/{:x}", context_.messenger.get_self()),
                                reason);
}

}  // namespace nudge
