#include "recovery/rerun_loader.h"

#include "base/check.h"

namespace nudge {
namespace {

/// The size of an initial patch is unknown before its creation, so the loads have a limit on their count too.
constexpr std::size_t kMaxRunningLoads = 32;
/// No load starts while the others hold this much plus a share of the node's patches. A load takes up to twice the
/// size of its record.
constexpr std::uint64_t kBaseLoadWindowBytes = 16 << 20;
constexpr std::uint64_t kStateBytesPerLoadWindowByte = 4;
constexpr std::uint64_t kLoadOverheadBytes = 4096;
/// The initial patches that exist already are admitted in slices of this many, which take about a millisecond.
constexpr std::size_t kMaxLoadsPerCallback = 256;

/// From the holder of a record to the owner. It is not retained: after a failure, the record is loaded again.
struct RerunState {
  static constexpr MessageTraits kTraits{Protocol::kRecovery, 40, Lane::kMigration};
  PatchId patch;
  RoutedState state;
  NUDGE_FIELDS(patch, state)
};

struct RerunStateReply {
  static constexpr MessageTraits kTraits{Protocol::kRecovery, 41};
  PatchId patch;
  NUDGE_FIELDS(patch)
};

std::uint64_t count_load_bytes(const RecoveryEntry& entry) { return entry.size_bytes + kLoadOverheadBytes; }

/// A share of the initial patches, and of the ids between them.
std::optional<PatchRange> find_origin_range(const Application& application, std::optional<RecordShare> share) {
  if (!share) return std::nullopt;
  const std::uint64_t patch_count = application.get_initial_patch_count();
  const auto [begin, end] = share->find_indices(patch_count);
  if (begin == end) return std::nullopt;
  return PatchRange{begin == 0 ? kAllPatches.first : application.get_initial_patch_id(begin),
                    end == patch_count ? kAllPatches.last : application.get_initial_patch_id(end) - 1};
}

}  // namespace

void abandon_checkpoint(const EngineContext& context) {
  context.control.propose_rewind(context.messenger.get_epoch(), {});
}

RerunLoader::RerunLoader(const EngineContext& context, Engine& engine, Dispatcher& dispatcher,
                         InitialPatches& initial_patches, OriginSource* origin_source, const FallbackPolicy& fallback,
                         Duration retry_interval)
    : context_(context),
      engine_(engine),
      dispatcher_(dispatcher),
      initial_patches_(initial_patches),
      origin_source_(origin_source),
      fallback_(fallback),
      retry_interval_(retry_interval),
      start_timer_(context.platform.clock, [this] { start_loads(); }),
      retry_timer_(context.platform.clock, [this] {
        for (Load& load : std::exchange(unreadable_loads_, {})) queued_loads_.push_back(std::move(load));
        start_loads();
      }) {
  context.messenger.subscribe<RerunOrder>([this](NodeId owner, const RerunOrder& message) {
    const auto order = std::make_shared<Order>(Order{owner, message.entries.size(), message.has_survivors});
    for (const RecoveryEntry& entry : message.entries) {
      queued_loads_.push_back({entry, order, context_.messenger.get_epoch()});
    }
    start_loads();
  });
  context.messenger.subscribe<RerunState>([this](NodeId holder, const RerunState& message) {
    engine_.receive_state(message.state);
    context_.messenger.send(holder, RerunStateReply{message.patch});
  });
  context.messenger.subscribe<RerunStateReply>([this](NodeId, RerunStateReply reply) {
    if (const auto sent = sent_loads_.extract(reply.patch)) complete_load(sent.mapped());
  });
}

void RerunLoader::on_view(NodeId root, bool starts_from_checkpoint) {
  root_ = root;
  starts_from_checkpoint_ = starts_from_checkpoint;
  queued_loads_.clear();
  unreadable_loads_.clear();
  sent_loads_.clear();
  running_count_ = 0;
  held_bytes_ = 0;
  has_paused_run_ = false;
}

std::optional<RunOrigin> RerunLoader::find_origin(Step step) const {
  std::optional<RunOrigin> origin = find_run_origin(context_.control.get_variables());
  return origin_source_ != nullptr && origin && origin->step == step ? origin : std::nullopt;
}

void RerunLoader::list_records(Step step, const RecordFilter& filter,
                               std::function<void(std::vector<RecordSummary>)> callback) {
  const std::optional<RunOrigin> origin = find_origin(step);
  if (!origin) return context_.storage.list_records(step, filter, std::move(callback));
  const auto records = std::make_shared<std::vector<RecordSummary>>();
  const std::optional<PatchRange> range = find_origin_range(context_.application, filter.archive_share);
  const auto list_origin = [=, this] {
    try {
      *records = origin_source_->list_records(*origin, range);
    } catch (const Error&) {
      if (!filter.skips_failed_sources) throw;
    }
  };
  dispatcher_.submit_job({list_origin, [records, callback = std::move(callback)] { callback(std::move(*records)); }});
}

void RerunLoader::start_loads() {
  // Otherwise each admission would stop the workers again.
  std::optional<SafePoint> safe_point;
  if (!queued_loads_.empty() && queued_loads_.front().entry.evidence != Evidence::kRecord)
    safe_point.emplace(engine_.get_core().get_workers());
  const std::uint64_t window_bytes =
      kBaseLoadWindowBytes + engine_.get_table().get_live_bytes() / kStateBytesPerLoadWindowByte;
  for (std::size_t count = 0; running_count_ < kMaxRunningLoads && held_bytes_ < window_bytes && !queued_loads_.empty();
       ++count) {
    if (count == kMaxLoadsPerCallback) return start_timer_.start_unless_pending(Duration::zero());
    const Load load = std::move(queued_loads_.front());
    queued_loads_.pop_front();
    ++running_count_;
    held_bytes_ += count_load_bytes(load.entry);
    start_load(load);
  }
}

void RerunLoader::start_load(const Load& load) {
  NUDGE_CHECK(is_current(load) && load.entry.evidence != Evidence::kState);
  const ActivationId id = load.entry.summary.id;
  if (id.step <= engine_.get_window().get_committed_step()) return finish_load(load, std::nullopt);
  if (load.entry.evidence == Evidence::kRecord) return read_record(load);
  if (std::optional<PatchState> patch = initial_patches_.take_patch(load.entry.rank))
    return admit_patch(load, std::move(*patch));
  submit_creation(load,
                  [this, index = load.entry.rank] { return PatchState::create_initial(context_.application, index); });
}

void RerunLoader::read_record(const Load& load) {
  const ActivationId id = load.entry.summary.id;
  if (find_origin(id.step - 1))
    return submit_creation(load, [this, id] { return origin_source_->load_patch(id.patch); });
  context_.storage.read_record(id.step - 1, id.patch, [this, load, id](std::optional<PatchRecord> record) {
    if (!is_current(load)) return;
    NUDGE_CHECK(!record || (record->patch == id.patch && record->step + 1 == id.step));
    if (record) return submit_creation(load, [record = std::move(*record)] { return PatchState(record); });
    if (starts_from_checkpoint_ && id.step > engine_.get_window().get_committed_step()) abandon_checkpoint(context_);
    if (!has_paused_run_) {
      set_pause_reason(
          fmt::format("no reachable copy of patch {} of step {} is intact. The run continues when a node "
                      "with an intact copy joins. {}",
                      id.patch, id.step - 1, fallback_.describe_fallback()));
      if (!starts_from_checkpoint_) context_.messenger.send(root_, UnreadableRecord{});
    }
    --running_count_;
    release_bytes(load);
    unreadable_loads_.push_back(load);
    retry_timer_.start_unless_pending(retry_interval_);
  });
}

void RerunLoader::submit_creation(const Load& load, std::function<PatchState()> create_patch) {
  const auto patch = std::make_shared<PatchState>();
  dispatcher_.submit_job({[patch, create_patch = std::move(create_patch)] { *patch = create_patch(); },
                          [this, patch, load] {
                            if (is_current(load)) admit_patch(load, std::move(*patch));
                          }});
}

void RerunLoader::admit_patch(const Load& load, PatchState patch) {
  ActivationState state{.execution = PatchExecution(std::move(patch))};
  state.begin_step(load.entry.summary.id.step, load.entry.summary.input_hash);
  finish_load(load, std::move(state));
}

void RerunLoader::finish_load(const Load& load, std::optional<ActivationState> state) {
  NUDGE_CHECK(is_current(load) && running_count_ > 0 && load.order->remaining_count > 0);
  --running_count_;
  if (!state) return complete_load(load);
  NUDGE_CHECK(state->id == load.entry.summary.id);
  if (load.order->has_survivors) state->last_repeated_step = engine_.get_router().get_interrupted_step();
  const NodeId owner = load.order->owner;
  if (owner == context_.messenger.get_self()) {
    engine_.admit_activation(std::move(*state));
    return complete_load(load);
  }
  sent_loads_.emplace(state->id.patch, load);
  context_.messenger.send(owner, RerunState{state->id.patch, {engine_.encode_migration(*state, owner)}});
  if (!queued_loads_.empty()) start_timer_.start_unless_pending(Duration::zero());
}

void RerunLoader::complete_load(const Load& load) {
  if (--load.order->remaining_count == 0) {
    context_.messenger.send(load.order->owner, RerunAcknowledgement{});
  }
  release_bytes(load);
  if (has_paused_run_ && queued_loads_.empty() && running_count_ == 0 && unreadable_loads_.empty())
    set_pause_reason({});
}

void RerunLoader::release_bytes(const Load& load) {
  held_bytes_ -= count_load_bytes(load.entry);
  if (!queued_loads_.empty()) start_timer_.start_unless_pending(Duration::zero());
}

void RerunLoader::set_pause_reason(const std::string& reason) {
  has_paused_run_ = !reason.empty();
  context_.control.report_pause(context_.messenger.get_epoch(), fmt::format("load/{:x}", context_.messenger.get_self()),
                                reason);
}

}  // namespace nudge
