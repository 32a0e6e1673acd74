#include "health/exclusion_policy.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "consensus/replicated_state.h"

namespace nudge {
namespace {

constexpr int kMinProbeRoundCount = 8;
constexpr int kMaxProbeRoundCount = 2048;
/// A failed round of probes cancels this many passed ones. Healthy machines fail a few.
constexpr int kFailedRoundPenalty = 4;
/// An exclusion within kBackoffPeriod of a readmission multiplies the number of rounds by this.
constexpr int kBackoffFactor = 4;
constexpr Duration kBackoffPeriod = std::chrono::minutes(10);
/// More than computation can be ahead of storage.
constexpr std::uint64_t kHandoverStepCount = 12;
/// A handover costs more than an eviction once the median node's idle time beyond this share has reached
/// kMaxStalledSeconds: after 3 rounds at a standstill, and never while the cluster is a quarter busy.
constexpr double kStalledIdleFraction = 0.75;
constexpr double kMaxStalledSeconds = 0.55;

}  // namespace

const char* get_resource_name(Resource resource) {
  constexpr std::array kNames{"none", "CPU", "disk", "network link"};
  return kNames.at(static_cast<std::size_t>(resource));
}

ExclusionPolicy::ExclusionPolicy(const Platform& platform, ControlPlane& control)
    : platform_(platform), control_(control), request_timer_(platform.clock, [this] {
        control_.request_slow_resources(view_->get_epoch(), requested_changes_);
      }) {}

void ExclusionPolicy::on_view(const ViewPointer& view) {
  degraded_nodes_.clear();
  if (handover_ && !view->find_rank(handover_->node)) handover_.reset();
  for (const Member& member : view->get_members()) {
    if (member.is_degraded() && !member.is_draining) degraded_nodes_.insert(member.id);
    if (!view_) continue;
    if (!view_->find_rank(member.id)) {
      if (std::ranges::count(std::views::values(view_->get_roster().vacancies), member.name) > 0)
        analyzer_.add_rejoined_node(member.id);
    } else if (member.is_degraded() && get_member(member.id).is_active() && member.slow_resource != Resource::kDisk) {
      handover_ = Handover{member.id};  // Writers replace a slow disk, so that delays none.
    }
  }
  view_ = view;
  analyzer_.set_degraded_nodes(degraded_nodes_);
  requested_changes_.clear();
  request_timer_.cancel();
  indispensable_nodes_.clear();
  if (view->get_id(0) != platform_.process.get_node_id() || can_exclude(degraded_nodes_)) return;
  for (const NodeId node : degraded_nodes_) request_change(node, Resource::kNone);
}

void ExclusionPolicy::add_round(const std::map<NodeId, WaitSample>& samples, Step computed_step) {
  if (!requested_changes_.empty()) return;
  exclude_suspects(analyzer_.add_round(samples));
  for (const NodeId node : degraded_nodes_) {
    if (samples.contains(node)) count_probe_round(node);
  }
  check_handover(computed_step);
}

void ExclusionPolicy::exclude_suspects(const std::vector<Suspect>& suspects) {
  std::set<NodeId> excluded_nodes = degraded_nodes_;
  for (const Suspect& suspect : suspects) {
    const std::string finding = fmt::format(
        "{} has a slow {}: it takes {:.1f} times as long as the median, and has cost the run {:.1f} s",
        get_member(suspect.node).name, get_resource_name(suspect.resource), suspect.delay_ratio, suspect.lost_seconds);
    excluded_nodes.insert(suspect.node);
    if (!can_exclude(excluded_nodes)) {
      excluded_nodes.erase(suspect.node);
      if (indispensable_nodes_.insert(suspect.node).second) {
        platform_.process.log(LogLevel::kWarning,
                              finding + ". It keeps its work: too few nodes or failure domains would remain");
      }
      continue;
    }
    platform_.process.log(LogLevel::kWarning, finding + ". Moving its work to the other nodes");
    Exclusion& exclusion = exclusions_[get_member(suspect.node).name];
    const bool is_repeated =
        exclusion.readmission_time && platform_.clock.get_time() - *exclusion.readmission_time < kBackoffPeriod;
    exclusion = {is_repeated ? std::min(kBackoffFactor * exclusion.required_round_count, kMaxProbeRoundCount) : 0};
    request_change(suspect.node, suspect.resource);
  }
}

void ExclusionPolicy::count_probe_round(NodeId node) {
  Exclusion& exclusion = exclusions_[get_member(node).name];
  exclusion.required_round_count = std::max(exclusion.required_round_count, kMinProbeRoundCount);
  exclusion.passed_round_count =
      std::max(exclusion.passed_round_count + (analyzer_.has_passed_probes(node) ? 1 : -kFailedRoundPenalty), 0);
  if (exclusion.passed_round_count < exclusion.required_round_count) return;
  platform_.process.log(LogLevel::kInfo,
                        fmt::format("{} has passed its probes, and gets work again", get_member(node).name));
  exclusion.readmission_time = platform_.clock.get_time();
  request_change(node, Resource::kNone);
}

void ExclusionPolicy::check_handover(Step computed_step) {
  if (!handover_) return;
  Handover& handover = *handover_;
  handover.end_step = handover.end_step.value_or(computed_step + kHandoverStepCount);
  if (computed_step >= *handover.end_step || !degraded_nodes_.contains(handover.node)) return handover_.reset();
  const double seconds =
      (analyzer_.get_idle_fraction() - kStalledIdleFraction) * to_seconds(WaitAnalyzer::kRoundDuration);
  handover.stalled_seconds = std::max(handover.stalled_seconds + seconds, 0.0);
  if (handover.stalled_seconds > kMaxStalledSeconds)
    request_change(handover.node, get_member(handover.node).slow_resource);
}

void ExclusionPolicy::request_change(NodeId node, Resource slow_resource) {
  requested_changes_[node] = slow_resource;
  request_timer_.start_unless_pending(Duration::zero());
}

bool ExclusionPolicy::can_exclude(const std::set<NodeId>& excluded_nodes) const {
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

const Member& ExclusionPolicy::get_member(NodeId node) const {
  return view_->get_members()[view_->find_rank(node).value()];
}

}  // namespace nudge
