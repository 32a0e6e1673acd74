#include "telemetry/telemetry.h"

#include <algorithm>
#include "node/incident_log.h"

namespace nudge {
namespace {

constexpr Duration kSampleInterval = std::chrono::seconds(1);
/// Samples go up the tree at intervals of this multiple of a message's CPU time, but at least every kMaxFlushInterval.
constexpr int kFlushSpacingFactor = 10'000;
constexpr Duration kMaxFlushInterval = std::chrono::seconds(3);
/// After the run's end, the wait for nodes that may have died. Meanwhile the sums of the others move on.
constexpr Duration kFinalTimeout = std::chrono::seconds(2);
constexpr Duration kFinalFlushInterval = std::chrono::milliseconds(250);
/// Two of three copies cross a link, which has two ends.
constexpr double kLinkBytesPerStoredByte = 4.0 / 3;

Duration get_flush_interval(const Platform& platform) {
  return std::min(kFlushSpacingFactor * platform.network.get_link_estimate().message_cpu_time, kMaxFlushInterval);
}

/// How long a report waits to share the write of a reduction or a commit report, which take the same tree.
Duration get_report_delay(const Platform& platform, bool has_run_ended) {
  return has_run_ended ? Duration::zero() : get_flush_interval(platform) / 2;
}

}  // namespace

/// To the parent. It is added wherever it arrives, so an epoch change loses nothing.
struct Telemetry::UsageDelta {
  static constexpr MessageTraits kTraits{Protocol::kTelemetry, 1, Lane::kHalo, MessageScope::kAlways};
  ResourceUsage usage;
  bool is_last = false;  ///< The sender's whole subtree has reported up to the run's end.
  NUDGE_FIELDS(usage, is_last)
};

/// From the root down the tree.
struct Telemetry::EpochUsage {
  static constexpr MessageTraits kTraits{Protocol::kTelemetry, 2, Lane::kHalo};
  ResourceUsage usage;
  bool is_final = false;
  NUDGE_FIELDS(usage, is_final)
};

/// To a tree neighbor that may lack the totals of earlier epochs.
struct Telemetry::EarlierTotals {
  static constexpr MessageTraits kTraits{Protocol::kTelemetry, 3, Lane::kHalo};
  RunTotals totals;
  Duration unaccounted_time{};  ///< From the end of totals.wall_time to the sending.
  NUDGE_FIELDS(totals, unaccounted_time)
};

Telemetry::Telemetry(TelemetrySources sources)
    : sources_(std::move(sources)),
      start_time_(sources_.platform.clock.get_time()),
      batch_timer_(sources_.platform.clock, [] {}),
      flush_timer_(sources_.platform.clock, [this] { sample_and_flush_usage(); }),
      final_timer_(sources_.platform.clock, [this] { finalize_totals(); }) {
  Messenger& messenger = sources_.messenger;
  messenger.subscribe<UsageDelta>([this](NodeId source, const UsageDelta& delta) { receive_delta(source, delta); });
  messenger.subscribe<EpochUsage>([this](NodeId, const EpochUsage& message) { receive_epoch_usage(message); });
  messenger.subscribe<EarlierTotals>(
      [this](NodeId source, EarlierTotals message) { receive_earlier_totals(source, std::move(message)); });
}

RunTotals Telemetry::get_totals() const {
  RunTotals totals = earlier_totals_;
  totals += epoch_totals_;
  totals.members = members_;
  if (view_ && !has_run_ended_) {
    totals.members.add_time(sources_.platform.clock.get_time() - members_time_, is_paused_);
    const Duration open_gap = sources_.platform.clock.get_time() - accounted_time_;
    totals.wall_time += std::max(open_gap - kSampleInterval, Duration::zero());
  }
  return totals;
}

NodeTimeline Telemetry::get_timeline() const {
  if (!view_) return {};
  const Member& self = view_->get_members()[position_.rank];
  NodeTimeline timeline{self.name, self.worker_count, timeline_->list_readings()};
  timeline.shift_times(-sources_.platform.clock.get_time().time_since_epoch());
  return timeline;
}

std::optional<TelemetryHandover> Telemetry::create_handover() const {
  if (has_run_ended_) return std::nullopt;
  if (!view_) return handover_;
  TelemetryHandover handover{earlier_totals_, view_, committed_step_, accounted_time_, members_time_};
  handover.totals += epoch_totals_;
  handover.totals.members = members_;
  return handover;
}

ViewPointer Telemetry::adopt_handover(const View& view) {
  std::optional<TelemetryHandover> handover = std::exchange(handover_, std::nullopt);
  has_handed_over_totals_ = handover && handover->committed_step == view.get_base_step() &&
                            handover->view->get_epoch() >= sources_.find_first_epoch(view);
  if (!has_handed_over_totals_) return nullptr;
  earlier_totals_ = std::move(handover->totals);
  accounted_time_ = handover->accounted_time;
  members_ = earlier_totals_.members;
  members_.add_time(members_time_ - handover->members_time, true);
  return handover->view;
}

void Telemetry::advance_members() {
  const TimePoint now = sources_.platform.clock.get_time();
  if (view_ && !has_run_ended_) members_.add_time(now - members_time_, is_paused_);
  members_time_ = now;
}

void Telemetry::on_view(const ViewPointer& view) {
  has_ignored_view_ = has_run_ended_ && view_;
  if (has_run_ended_) return;
  const TimePoint now = sources_.platform.clock.get_time();
  advance_members();
  const bool is_first_view = !view_;
  if (is_first_view) accounted_time_ = sample_time_ = now;
  const ViewPointer former_view = adopt_handover(*view);
  const ViewPointer previous_view = is_first_view ? former_view : view_;
  view_ = view;
  members_.add_view(previous_view.get(), *view, std::exchange(outage_time_, std::nullopt));
  earlier_totals_.members = members_;
  position_ = find_tree_position(*view, sources_.messenger.get_self());
  unfinished_children_ = {position_.children.begin(), position_.children.end()};
  earlier_totals_ += epoch_totals_;
  epoch_totals_ = {.first_epoch = view->get_epoch(),
                   .startup_time = now - start_time_,
                   .node_count = members_.node_count,
                   .worker_count = members_.worker_count};

  committed_step_ = view->get_base_step();
  if (is_first_view) {
    timeline_->begin_incarnation();
    sampled_counters_ = sources_.get_counters();
    sampled_cpu_time_ = sources_.platform.process.get_cpu_time();
    record_reading();
    flush_timer_.start(kSampleInterval);
  }
  if (!previous_view) return;
  sources_.messenger.send_to_all(list_tree_neighbors(), EarlierTotals{earlier_totals_, now - accounted_time_});
}

void Telemetry::on_commit(const CommitRecord& commit) {
  if (!view_ || has_run_ended_) return;
  committed_step_ = commit.step;
  if (!batch_timer_.is_pending()) {
    batch_timer_.start(Duration::zero());
    const TimePoint now = sources_.platform.clock.get_time();
    const Duration gap = now - std::exchange(accounted_time_, now);
    epoch_totals_.wall_time += gap;
    if (earlier_totals_.step_count + epoch_totals_.step_count > 0) epoch_totals_.add_commit_gap(gap);
  }
  epoch_totals_.add_commit(commit.step.value - commit.previous_step.value, commit.size_bytes, commit.work);
}

void Telemetry::on_status_change() {
  const RunStatus status = sources_.get_status();
  const RunState state = status.state;
  advance_members();
  is_paused_ = state == RunState::kPaused;
  if (state == RunState::kRunning) outage_time_.reset();
  if (view_ && !has_run_ended_ && (is_paused_ || state == RunState::kRunning))
    members_.set_pause_reason(is_paused_ ? status.reason : "");
  if (is_paused_ && !outage_time_ && !sources_.is_log_available()) outage_time_ = members_.elapsed_time;
  if (has_run_ended_ || (state != RunState::kFinished && state != RunState::kFailed)) return;
  has_run_ended_ = true;
  final_timer_.start(view_ ? kFinalTimeout : Duration::zero());
  if (!view_) return;
  sample_usage();
  flush_timer_.start(kFinalFlushInterval);
  flush_last_usage_if_complete();
}

void Telemetry::sample_and_flush_usage() {
  flush_timer_.start(has_run_ended_ ? kFinalFlushInterval : kSampleInterval);
  if (has_run_ended_) return flush_usage(false);
  sample_usage();
  if (++unsent_sample_count_ * kSampleInterval < get_flush_interval(sources_.platform)) return;
  unsent_sample_count_ = 0;
  flush_usage(false);
}

void Telemetry::sample_usage() {
  const Platform& platform = sources_.platform;
  const NodeCounters& counters = sources_.get_counters();
  const Duration cpu_time = platform.process.get_cpu_time();
  const auto link_bytes =
      kLinkBytesPerStoredByte * static_cast<double>(counters.stored_bytes - sampled_counters_.stored_bytes);
  unsent_usage_ +=
      {.counters = subtract_counters(counters, sampled_counters_),
       .process_cpu_time = cpu_time - sampled_cpu_time_,
       .replication_cpu_time = from_seconds(link_bytes * platform.network.get_link_estimate().cpu_seconds_per_byte),
       .steal_cpu_time_max = counters.steal_cpu_time / static_cast<Duration::rep>(platform.executor.get_worker_count()),
       .peak_rss_bytes_max = platform.process.get_peak_rss_bytes(),
       .peer_count_max = platform.network.get_peer_count()};
  const TimePoint now = platform.clock.get_time();
  const Duration interval = now - std::exchange(sample_time_, now);
  unsent_usage_.sampled_worker_time += interval * platform.executor.get_worker_count();
  // A frozen node did not wait: the other nodes count it as absent.
  if (interval > TimelineRecorder::kMaxInterval) {
    unsent_usage_.counters.idle_times = {};
    unsent_usage_.sampled_worker_time = unsent_usage_.process_cpu_time;
    // Its own totals outlast the freeze only if it is not evicted, which means that the other nodes were frozen too.
    advance_members();
    const double frozen_time_s = to_seconds(interval - kSampleInterval) * static_cast<double>(members_.worker_count);
    if (!is_paused_) members_.worker_time_s = std::max(0.0, members_.worker_time_s - frozen_time_s);
  }
  sampled_counters_ = counters;
  sampled_cpu_time_ = cpu_time;
  record_reading();
}

void Telemetry::record_reading() {
  const NodeCounters& counters = sampled_counters_;
  timeline_->add_reading({sources_.platform.clock.get_time().time_since_epoch(),
                          counters.task_cpu_time,
                          counters.idle_times,
                          counters.migrations,
                          std::max(counters.computed_step, committed_step_),
                          committed_step_,
                          {},
                          counters.tasks_lent});
}

void Telemetry::flush_usage(bool is_last) {
  const ResourceUsage usage = std::exchange(unsent_usage_, {});
  if (position_.parent)
    return sources_.messenger.send_within(*position_.parent, UsageDelta{usage, is_last},
                                          get_report_delay(sources_.platform, has_run_ended_));
  epoch_totals_.usage += usage;
  receive_epoch_usage({epoch_totals_.usage, is_last});
}

void Telemetry::flush_last_usage_if_complete() {
  if (!has_run_ended_ || !view_ || !unfinished_children_.empty() || has_sent_last_usage_) return;
  has_sent_last_usage_ = true;
  flush_timer_.cancel();
  flush_usage(true);
}

void Telemetry::receive_delta(NodeId source, const UsageDelta& message) {
  unsent_usage_ += message.usage;
  if (message.is_last) unfinished_children_.erase(source);
  flush_last_usage_if_complete();
}

void Telemetry::receive_epoch_usage(const EpochUsage& message) {
  epoch_totals_.usage = message.usage;
  for (const NodeId child : position_.children)
    sources_.messenger.send_within(child, message,
                                   get_report_delay(sources_.platform, has_run_ended_ || message.is_final));
  if (message.is_final) final_timer_.start(Duration::zero());
}

void Telemetry::receive_earlier_totals(NodeId source, EarlierTotals message) {
  // The sender's totals include the epoch that is still the current one here.
  if (has_ignored_view_) return;
  const bool has_totals = earlier_totals_.first_epoch != Epoch{};
  if (has_totals && earlier_totals_.first_epoch < message.totals.first_epoch) return;
  const bool is_replaceable = std::exchange(has_handed_over_totals_, false);
  if (earlier_totals_.first_epoch == message.totals.first_epoch && !is_replaceable) return;
  std::vector<NodeId> neighbors = list_tree_neighbors();
  std::erase(neighbors, source);
  sources_.messenger.send_to_all(neighbors, message);
  earlier_totals_ = std::move(message.totals);
  members_ = earlier_totals_.members;
  members_time_ = sources_.platform.clock.get_time();
  if (epoch_totals_.step_count == 0) accounted_time_ = sources_.platform.clock.get_time() - message.unaccounted_time;
}

void Telemetry::finalize_totals() {
  if (std::exchange(is_final_, true)) return;
  flush_timer_.cancel();
  for (const std::function<void()>& callback : std::exchange(final_callbacks_, {})) callback();
}

std::vector<NodeId> Telemetry::list_tree_neighbors() const {
  std::vector<NodeId> neighbors = position_.children;
  if (position_.parent) neighbors.push_back(*position_.parent);
  return neighbors;
}

Telemetry::Telemetry(const Platform& platform, Node& node)
    : Telemetry({platform, node.get_messenger(), [&node]() -> const NodeCounters& { return node.get_counters(); },
                 [&node] { return node.get_control().get_status(); },
                 [&node] { return node.get_control().is_log_available(); },
                 [&node](const View& view) { return find_first_epoch(node.get_control().get_variables(), view); }}) {
  node.add_observer(*this);
}

}  // namespace nudge
