#include "health/health_monitor.h"

#include <fmt/ranges.h>
#include <algorithm>
#include <cmath>
#include <ranges>

#include "consensus/replicated_state.h"

namespace nudge {
namespace {

constexpr Duration kMinSampleDuration = std::chrono::seconds(1);
/// The weight of a new sample in the moving average of the CPU delay.
constexpr double kCpuDelayWeight = 0.3;
/// Healthy virtual machines reach this CPU delay, so it moves no tile. From twice this, a delay counts in full.
constexpr double kToleratedCpuDelay = 0.75;
/// A readmitted node starts with this CPU delay, and so with a quarter of its share.
constexpr double kReadmissionCpuDelay = 3;
/// What the restart of one node costs the run.
constexpr double kRestartSeconds = 1;
constexpr std::size_t kMaxProbesPerRound = 4;
constexpr int kMinProbeCount = 8;
constexpr int kMaxProbeCount = 2048;
/// An exclusion within kBackoffPeriod of a readmission multiplies the number of probes by this.
constexpr int kBackoffFactor = 4;
constexpr Duration kBackoffPeriod = std::chrono::minutes(10);

const char* get_resource_name(Resource resource) {
  constexpr std::array kNames{"none", "CPU", "disk", "network link"};
  return kNames.at(static_cast<std::size_t>(resource));
}

}  // namespace

HealthMonitor::HealthMonitor(const Platform& platform, Messenger& messenger, ControlPlane& control,
                             HealthCallbacks callbacks)
    : platform_(platform),
      control_(control),
      callbacks_(std::move(callbacks)),
      meter_(platform),
      prober_(platform, messenger, std::bind_front(&HealthMonitor::add_probe_result, this)),
      request_timer_(platform.clock,
                     [this] { control_.request_slow_resources(view_->get_epoch(), requested_changes_); }) {}

void HealthMonitor::on_view(const ViewPointer& view) {
  if (should_discard_backlog(*view)) {
    platform_.process.log(
        LogLevel::kWarning,
        fmt::format(
            "restarting, so that other nodes repeat the uncommitted steps: records take {:.1f} s to leave this node",
            backlog_seconds_));
    platform_.process.restart();
  }
  view_ = view;
  is_sampling_ = false;
  active_nodes_.clear();
  degraded_nodes_.clear();
  analyzer_ = {};
  samples_.clear();
  round_sample_count_ = 0;
  round_start_time_ = platform_.clock.get_time();
  requested_changes_.clear();
  request_timer_.cancel();
  indispensable_nodes_.clear();
  std::erase_if(exclusions_, [&](const auto& entry) { return !view->find_rank(entry.first); });

  const NodeId self = platform_.process.get_node_id();
  prober_.on_view(get_member(self).is_degraded());
  if (get_member(self).is_degraded()) set_cpu_delay(kReadmissionCpuDelay);
  if (view->get_id(0) != self) return;
  for (const Member& member : view->get_members()) {
    if (!member.is_draining) (member.is_degraded() ? degraded_nodes_ : active_nodes_).insert(member.id);
  }
  if (can_exclude(degraded_nodes_)) return;
  for (const NodeId node : degraded_nodes_) request_change(node, Resource::kNone);
}

/// At most one member restarts in an epoch, so two copies of every record stay reachable.
bool HealthMonitor::should_discard_backlog(const View& next_view) const {
  if (backlog_seconds_ <= kRestartSeconds) return false;
  const auto first = std::ranges::find_if(next_view.get_members(), [this](const Member& member) {
    return member.slow_resource == Resource::kLink && view_->find_rank(member.id) && get_member(member.id).is_active();
  });
  return first != next_view.get_members().end() && first->id == platform_.process.get_node_id();
}

void HealthMonitor::set_cpu_delay(double cpu_delay) {
  cpu_delay_ = cpu_delay;
  callbacks_.set_slowness(1 + std::clamp(2 * (cpu_delay - kToleratedCpuDelay), 0.0, cpu_delay));
}

std::optional<WaitSample> HealthMonitor::take_sample() {
  if (is_sampling_ && meter_.get_sample_duration() < kMinSampleDuration) return std::nullopt;
  WaitSample sample = meter_.take_sample(callbacks_.get_counters());
  if (!std::exchange(is_sampling_, true) || !get_member(sample.node).is_active()) return std::nullopt;
  set_cpu_delay(std::lerp(cpu_delay_, std::min(compute_cpu_delay(sample), kReadmissionCpuDelay), kCpuDelayWeight));
  backlog_seconds_ = 0;
  for (const ReplicaSample& replica : sample.replicas)
    backlog_seconds_ = std::max<double>(backlog_seconds_, replica.link_seconds);
  return sample;
}

/// A round ends when it has a sample of every active member. A member without patches may send none, so the round also
/// ends when most members have sent a second one.
void HealthMonitor::on_samples(const std::vector<WaitSample>& samples) {
  for (const WaitSample& sample : samples) {
    if (!active_nodes_.contains(sample.node)) continue;
    samples_[sample.node] = sample;
    ++round_sample_count_;
  }
  if (samples_.empty() || !requested_changes_.empty()) return;
  if (samples_.size() == active_nodes_.size() || 2 * round_sample_count_ > 3 * samples_.size()) finish_round();
}

void HealthMonitor::finish_round() {
  const TimePoint now = platform_.clock.get_time();
  const std::vector<Suspect> confirmed =
      analyzer_.add_round(std::exchange(samples_, {}), now - std::exchange(round_start_time_, now));
  round_sample_count_ = 0;
  for (const Suspect& suspect : analyzer_.get_suspects())
    platform_.process.log(LogLevel::kDebug, describe_suspect(suspect));
  exclude_suspects(confirmed);
  send_probes();
}

std::string HealthMonitor::describe_suspect(const Suspect& suspect) const {
  return fmt::format("{} has a slow {}: its delay is {:.3g} s, the median is {:.3g} s, and the run loses {:.0f}%",
                     get_member(suspect.node).name, get_resource_name(suspect.resource), suspect.delay,
                     analyzer_.get_typical_node().delays.at(suspect.resource), 100 * suspect.net_loss_fraction);
}

void HealthMonitor::exclude_suspects(const std::vector<Suspect>& suspects) {
  std::set<NodeId> excluded_nodes = degraded_nodes_;
  for (const Suspect& suspect : suspects) {
    excluded_nodes.insert(suspect.node);
    if (!can_exclude(excluded_nodes)) {
      excluded_nodes.erase(suspect.node);
      if (indispensable_nodes_.insert(suspect.node).second) {
        platform_.process.log(
            LogLevel::kWarning,
            describe_suspect(suspect) + ". It keeps its work: too few nodes or failure domains would remain");
      }
      continue;
    }
    platform_.process.log(LogLevel::kWarning, describe_suspect(suspect) + ". Moving its work to the other nodes");
    Exclusion& exclusion = exclusions_[suspect.node];
    const bool is_repeated =
        exclusion.readmission_time && platform_.clock.get_time() - *exclusion.readmission_time < kBackoffPeriod;
    exclusion = {is_repeated ? std::min(kBackoffFactor * exclusion.required_probe_count, kMaxProbeCount) : 0};
    request_change(suspect.node, suspect.resource);
  }
}

void HealthMonitor::send_probes() {
  for (std::size_t index = 0; index < std::min(degraded_nodes_.size(), kMaxProbesPerRound); ++index) {
    const auto next = degraded_nodes_.upper_bound(last_probed_node_);
    last_probed_node_ = next == degraded_nodes_.end() ? *degraded_nodes_.begin() : *next;
    prober_.send_probe(last_probed_node_, analyzer_.get_typical_node().batch_bytes);
  }
}

/// The means of kMinProbeCount probes are judged together, because a single probe is noisy.
void HealthMonitor::add_probe_result(NodeId node, const ResourceDelays& delays) {
  Exclusion& exclusion = exclusions_[node];
  exclusion.required_probe_count = std::max(exclusion.required_probe_count, kMinProbeCount);
  for (const auto& [resource, delay] : delays) exclusion.mean_delays[resource] += delay / kMinProbeCount;
  if (++exclusion.probe_count % kMinProbeCount != 0) return;
  const ResourceDelays mean_delays = std::exchange(exclusion.mean_delays, {});
  const TypicalNode& typical = analyzer_.get_typical_node();
  platform_.process.log(
      LogLevel::kDebug,
      fmt::format("probes of {}: the CPU, disk and link delays are {:.3g} s, and the medians {:.3g} s",
                  get_member(node).name, fmt::join(std::views::values(mean_delays), ", "),
                  fmt::join(std::views::values(typical.delays), ", ")));
  if (!typical.is_comparable(mean_delays)) exclusion.probe_count = 0;
  if (exclusion.probe_count < exclusion.required_probe_count) return;
  platform_.process.log(LogLevel::kInfo,
                        fmt::format("{} has passed its probes, and gets work again", get_member(node).name));
  exclusion.readmission_time = platform_.clock.get_time();
  request_change(node, Resource::kNone);
}

void HealthMonitor::request_change(NodeId node, Resource slow_resource) {
  requested_changes_[node] = slow_resource;
  request_timer_.start_unless_pending(Duration::zero());
}

bool HealthMonitor::can_exclude(const std::set<NodeId>& excluded_nodes) const {
  std::set<std::string_view> domains;
  std::set<std::string_view> active_domains;
  std::size_t active_count = 0;
  for (const Member& member : view_->get_members()) {
    if (member.is_draining) continue;
    domains.insert(member.failure_domain);
    if (excluded_nodes.contains(member.id)) continue;
    active_domains.insert(member.failure_domain);
    ++active_count;
  }
  return active_count >= std::max<std::size_t>(kMinNodeCount, 2 * excluded_nodes.size()) &&
         active_domains.size() >= std::min<std::size_t>(kMinNodeCount, domains.size());
}

const Member& HealthMonitor::get_member(NodeId node) const {
  return view_->get_members()[view_->find_rank(node).value()];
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
