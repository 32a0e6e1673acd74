#include "health/health_monitor.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "collective/tree.h"
#include "health/sample_filter.h"
#include "nudge/core.h"

namespace nudge {
namespace {

/// The weight of a new sample in the moving average of the stall ratio.
constexpr double kStallRatioWeight = 0.3;
/// Healthy virtual machines reach this stall ratio, so it moves no tile. From twice this, a ratio counts in full.
constexpr double kToleratedStallRatio = 0.75;
/// A readmitted node starts with this stall ratio, and so with a quarter of its share.
constexpr double kReadmissionStallRatio = 3;
/// Writers may avoid a disk that was this busy, so only probes show whether it is still slow.
constexpr double kProbedDiskFraction = 0.5;
constexpr Duration kSampleForwardingTime = std::chrono::microseconds(1);
constexpr Duration kSampleAnalysisTime = std::chrono::microseconds(4);

}  // namespace

struct HealthMonitor::Report {
  static constexpr MessageTraits kTraits{Protocol::kHealth, 2};
  std::vector<WaitSample> samples;
  NUDGE_FIELDS(samples)
};

HealthMonitor::HealthMonitor(const Platform& platform, Messenger& messenger, ControlPlane& control,
                             const HealthTimeouts& timeouts, HealthCallbacks callbacks)
    : platform_(platform),
      messenger_(messenger),
      timeouts_(timeouts),
      callbacks_(std::move(callbacks)),
      meter_(platform, messenger, timeouts),
      prober_(platform, messenger, meter_, timeouts),
      policy_(platform, control, timeouts, callbacks_),
      sample_timer_(platform.clock, [this] { take_sample(); }) {
  messenger.set_observer(meter_);
  messenger.subscribe<Report>([this](NodeId source, const Report& report) { add_samples(source, report.samples); });
}

void HealthMonitor::on_view(const ViewPointer& view) {
  view_ = view;
  meter_.on_view(view);
  prober_.on_view(view);
  prober_.select_peers(callbacks_.get_late_nodes());
  policy_.on_view(view);
  const TreePosition tree = find_tree_position(*view, messenger_.get_self());
  if (view->get_members()[tree.rank].is_degraded()) set_stall_ratio(kReadmissionStallRatio);
  parent_ = tree.parent;
  sources_ = {messenger_.get_self()};
  for (const NodeId child : tree.children) {
    if (!view->get_members()[view->find_rank(child).value()].is_degraded()) sources_.insert(child);
  }
  awaited_sources_ = sources_;
  samples_.clear();
  meter_.take_sample(callbacks_.get_counters());
  epoch_start_time_ = platform_.clock.get_time();
  sample_timer_.start(timeouts_.sample_interval);
}

void HealthMonitor::take_sample() {
  // All members count the rounds from the start of the epoch, so their samples cover about the same time.
  sample_timer_.start(timeouts_.sample_interval -
                      (platform_.clock.get_time() - epoch_start_time_) % timeouts_.sample_interval);
  if (!awaited_sources_.contains(messenger_.get_self())) forward_samples();

  const std::optional<double> probed_stall_ratio = prober_.get_preemption_ratio();
  const WaitSample sample = meter_.take_sample(callbacks_.get_counters(), probed_stall_ratio);
  if (!probed_stall_ratio) {
    set_stall_ratio(
        std::lerp(stall_ratio_, std::min(meter_.get_stall_ratio(), kReadmissionStallRatio), kStallRatioWeight));
  }
  prober_.select_peers(callbacks_.get_late_nodes());
  if (meter_.is_disk_wait_stale() && sample.disk.time_fraction > kProbedDiskFraction) prober_.probe_disk();
  add_samples(sample.node, {sample});
}

void HealthMonitor::set_stall_ratio(double stall_ratio) {
  stall_ratio_ = stall_ratio;
  callbacks_.set_slowness(1 + std::clamp(2 * (stall_ratio - kToleratedStallRatio), 0.0, stall_ratio));
}

void HealthMonitor::add_samples(NodeId source, const std::vector<WaitSample>& samples) {
  for (const WaitSample& sample : samples) samples_[sample.node] = sample;
  awaited_sources_.erase(source);
  if (awaited_sources_.empty()) forward_samples();
}

void HealthMonitor::forward_samples() {
  awaited_sources_ = sources_;
  std::map<NodeId, WaitSample> samples = std::exchange(samples_, {});
  charge_simulated_time(kSampleForwardingTime * std::ssize(samples));
  if (view_) remove_ordinary_samples(samples, *view_);
  if (!parent_) {
    charge_simulated_time(kSampleAnalysisTime * std::ssize(samples));
    return policy_.add_round(samples);
  }
  policy_.check_handovers();
  // Reductions and commit reports take the same tree, so the report seldom needs a write of its own.
  const auto values = std::views::values(samples);
  messenger_.send_within(*parent_, Report{{values.begin(), values.end()}}, timeouts_.sample_interval / 2);
}

std::vector<std::string> list_health_warnings(const View& view) {
  std::vector<std::string> warnings;
  for (const Member& member : view.get_members()) {
    if (!member.is_degraded()) continue;
    warnings.push_back(fmt::format("{} is degraded: its {} is slow. It gets no work until it passes its probes.",
                                   member.name, get_resource_name(member.slow_resource)));
  }
  return warnings;
}

}  // namespace nudge
