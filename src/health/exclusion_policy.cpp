#include "health/exclusion_policy.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>

#include "collective/reduction_routes.h"
#include "collective/tree.h"

namespace nudge {
namespace {

/// For an epoch.
constexpr double kMinExclusionSeconds = 0.5;
/// About this share of a node's peak memory is patches, which an exclusion moves.
constexpr double kMovedMemoryShare = 0.3;
/// An epoch sends the messages of the uncommitted steps again, at up to this multiple of those steps' overhead.
constexpr double kReplayFactor = 2;
constexpr int kMinProbeRoundCount = 8;
constexpr int kMaxProbeRoundCount = 2048;
/// A failed round of probes cancels this many passed ones. Healthy machines fail a few.
constexpr int kFailedRoundPenalty = 4;
/// An exclusion within the readmission_backoff_period multiplies the number of rounds by this.
constexpr int kBackoffFactor = 4;
/// More than computation can be ahead of storage.
constexpr std::uint64_t kHandoverStepCount = 12;
/// A late member that stalls for less of the time keeps its roles.
constexpr double kMinRoleStalledFraction = 0.1;
/// The share of a late parent's stalls that delays the steps, if the reductions take another tree.
constexpr double kBackgroundRoleWeight = 0.1;

}  // namespace

const char* get_resource_name(Resource resource) {
  constexpr std::array kNames{"none", "CPU", "disk", "network link"};
  return kNames.at(static_cast<std::size_t>(resource));
}

ExclusionPolicy::ExclusionPolicy(const Platform& platform, ControlPlane& control, const HealthTimeouts& timeouts,
                                 const HealthCallbacks& callbacks)
    : platform_(platform),
      control_(control),
      timeouts_(timeouts),
      callbacks_(callbacks),
      analyzer_(timeouts),
      request_timer_(platform.clock,
                     [this] { control_.request_slow_resources(view_->get_epoch(), requested_changes_); }) {}

void ExclusionPolicy::on_view(const ViewPointer& view) {
  degraded_nodes_.clear();
  replay_end_time_ = platform_.clock.get_time() + from_seconds(estimate_replay_seconds());
  for (const Member& member : view->get_members()) {
    if (member.is_degraded() && !member.is_draining) degraded_nodes_.insert(member.id);
    if (!view_) continue;
    if (!view_->find_rank(member.id)) {
      if (std::ranges::count(std::views::values(view_->get_roster().vacancies), member.name) > 0)
        analyzer_.add_rejoined_node(member.id);
    } else if (member.is_degraded() && get_member(member.id).is_active() && member.slow_resource != Resource::kDisk) {
      handover_end_steps_[member.id] = {};  // Writers replace a slow disk, so that delays none.
    }
  }
  // The balancer keeps a root's last request across epochs, also before it has published that.
  const bool has_same_root = view_ && view_->get_id(0) == view->get_id(0);
  selector_.on_view(view, has_same_root ? selector_.get_late_nodes() : callbacks_.get_late_nodes());
  view_ = view;
  analyzer_.set_member_count(view->get_size());
  analyzer_.set_degraded_nodes(degraded_nodes_);
  progress_ = read_progress();
  role_stall_seconds_ = unused_capacity_seconds_ = 0;
  requested_changes_.clear();
  request_timer_.cancel();
  indispensable_nodes_.clear();
  if (view->get_id(0) != platform_.process.get_node_id() || can_exclude(degraded_nodes_)) return;
  for (const NodeId node : degraded_nodes_) request_change(node, Resource::kNone);
}

void ExclusionPolicy::add_round(const std::map<NodeId, WaitSample>& samples) {
  const Progress start = std::exchange(progress_, read_progress());
  // The work of a recovery is uneven, and is no sign of a slow node.
  if (!requested_changes_.empty() || platform_.clock.get_time() < replay_end_time_) return;
  exclude_late_role_holders();
  select_late_nodes(samples, start);
  analyzer_.set_late_nodes(callbacks_.get_late_nodes());
  exclude_suspects(analyzer_.add_round(samples, estimate_exclusion_seconds()));
  const double seconds = to_seconds(timeouts_.sample_interval);
  const double task_fraction = analyzer_.get_task_fraction();
  uncommitted_overhead_seconds_ += std::max(1 - analyzer_.get_idle_fraction() - task_fraction, 0.0) * seconds;
  std::vector<NodeId> recovered_nodes;
  for (const NodeId node : degraded_nodes_) {
    if (samples.contains(node) && count_probe_round(node)) recovered_nodes.push_back(node);
  }
  readmit_nodes(recovered_nodes);
  check_handovers();
}

ExclusionPolicy::Progress ExclusionPolicy::read_progress() const {
  // A root without patches computes no step.
  return {platform_.clock.get_time(),
          std::max(callbacks_.get_counters().computed_step, control_.get_status().get_completed_step()),
          callbacks_.get_reduction_count()};
}

void ExclusionPolicy::select_late_nodes(const std::map<NodeId, WaitSample>& samples, const Progress& start) {
  const std::uint64_t step_count = std::max(progress_.step, start.step).value - start.step.value;
  const std::uint64_t phase_count = std::max(step_count, progress_.reduction_count - start.reduction_count);
  const std::optional<LateNodeDecision> decision =
      selector_.add_round(samples, to_seconds(progress_.time - start.time), static_cast<double>(phase_count));
  if (!decision) return;
  platform_.process.log(LogLevel::kInfo, decision->explanation);
  callbacks_.set_late_nodes(decision->late_nodes);
}

double ExclusionPolicy::get_role_weight(NodeId node) const {
  if (node == view_->get_id(0) || node == control_.get_status().coordinator_id) return 1;
  if (find_tree_position(*view_, node).children.empty()) return 0;
  return choose_reduction_radix(*view_) == kTreeRadix ? 1 : kBackgroundRoleWeight;
}

void ExclusionPolicy::exclude_late_role_holders() {
  std::set<NodeId> excluded_nodes = degraded_nodes_;
  double lost_fraction = 0;
  for (const NodeId node : selector_.get_late_nodes()) {
    const double stalled_fraction = selector_.get_stalled_fraction(node);
    if (!get_member(node).is_active() || stalled_fraction < kMinRoleStalledFraction) continue;
    const double weight = get_role_weight(node);
    if (weight > 0) excluded_nodes.insert(node);
    lost_fraction = std::max(lost_fraction, weight * stalled_fraction);
  }
  role_stall_seconds_ += lost_fraction * to_seconds(timeouts_.sample_interval);
  // An epoch would discard the survey with which the tiles of the late members move.
  if (callbacks_.get_late_nodes() != selector_.get_late_nodes()) return;
  // Half of the price was lost while the members were being measured.
  if (role_stall_seconds_ < estimate_epoch_seconds() / 2 || !can_exclude(excluded_nodes)) return;
  for (const NodeId node : excluded_nodes) {
    if (degraded_nodes_.contains(node)) continue;
    platform_.process.log(LogLevel::kInfo,
                          fmt::format("{} stalls for {:.0f}% of the time. Moving its roles to the other nodes",
                                      get_member(node).name, 100 * selector_.get_stalled_fraction(node)));
    exclusions_[get_member(node).name] = {.is_for_role = true};
    request_change(node, Resource::kCpu);
  }
}

double ExclusionPolicy::estimate_replay_seconds() const { return kReplayFactor * uncommitted_overhead_seconds_; }

double ExclusionPolicy::estimate_epoch_seconds() const { return kMinExclusionSeconds + estimate_replay_seconds(); }

/// Each current or recent exclusion that no probes have confirmed doubles the price, which ends a cascade.
double ExclusionPolicy::estimate_exclusion_seconds() const {
  std::set<std::string_view> degraded_names;
  for (const NodeId node : degraded_nodes_) degraded_names.insert(get_member(node).name);
  const auto unconfirmed_count = std::ranges::count_if(exclusions_, [&](const auto& entry) {
    return !entry.second.is_for_role && entry.second.failed_round_count <= 1 &&
           (degraded_names.contains(entry.first) || is_recently_readmitted(entry.second));
  });
  const double moved_bytes = kMovedMemoryShare * static_cast<double>(platform_.process.get_peak_rss_bytes());
  const double bytes_per_second = platform_.network.get_link_estimate().bytes_per_second;
  const double move_seconds = bytes_per_second > 0 ? moved_bytes / bytes_per_second : 0;
  return std::ldexp(estimate_epoch_seconds() + move_seconds, static_cast<int>(unconfirmed_count));
}

bool ExclusionPolicy::is_recently_readmitted(const Exclusion& exclusion) const {
  return exclusion.readmission_time &&
         platform_.clock.get_time() - *exclusion.readmission_time < timeouts_.readmission_backoff_period;
}

void ExclusionPolicy::exclude_suspects(const std::vector<Suspect>& suspects) {
  std::set<NodeId> excluded_nodes = degraded_nodes_;
  for (const Suspect& suspect : suspects) {
    // It gives up its work anyway, and another epoch would restart the repair that its drain waits for.
    if (get_member(suspect.node).is_draining) continue;
    const std::string finding = fmt::format(
        "{} has a slow {}: it takes up to {:.1f} times as long as the median, and has cost the run {:.1f} s",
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
    exclusion = {is_recently_readmitted(exclusion)
                     ? std::min(kBackoffFactor * exclusion.required_round_count, kMaxProbeRoundCount)
                     : 0};
    request_change(suspect.node, suspect.resource);
  }
}

bool ExclusionPolicy::count_probe_round(NodeId node) {
  Exclusion& exclusion = exclusions_[get_member(node).name];
  exclusion.required_round_count = std::max(exclusion.required_round_count, kMinProbeRoundCount);
  const bool has_passed = analyzer_.has_passed_probes(node);
  if (!has_passed) ++exclusion.failed_round_count;
  if (handover_end_steps_.contains(node)) return false;
  exclusion.passed_round_count = std::clamp(exclusion.passed_round_count + (has_passed ? 1 : -kFailedRoundPenalty), 0,
                                            exclusion.required_round_count);
  return exclusion.passed_round_count == exclusion.required_round_count && !selector_.has_outlier_stalls(node);
}

/// Members that were excluded for their roles are many in a large cluster, so they share an epoch, or wait until their
/// capacity has paid for one.
void ExclusionPolicy::readmit_nodes(const std::vector<NodeId>& nodes) {
  unused_capacity_seconds_ +=
      to_seconds(timeouts_.sample_interval) * static_cast<double>(nodes.size()) / view_->get_size();
  const auto is_for_role = [this](NodeId node) { return exclusions_.at(get_member(node).name).is_for_role; };
  if (requested_changes_.empty() && unused_capacity_seconds_ < estimate_epoch_seconds() &&
      std::ranges::all_of(nodes, is_for_role))
    return;
  for (const NodeId node : nodes) {
    platform_.process.log(LogLevel::kInfo,
                          fmt::format("{} has passed its probes, and gets work again", get_member(node).name));
    exclusions_.at(get_member(node).name).readmission_time = platform_.clock.get_time();
    request_change(node, Resource::kNone);
  }
}

void ExclusionPolicy::check_handovers() {
  if (handover_end_steps_.empty()) return;
  const Step computed_step = read_progress().step;
  for (auto& [node, end_step] : handover_end_steps_) {
    if (end_step == Step{}) end_step = computed_step + kHandoverStepCount;
  }
  std::erase_if(handover_end_steps_, [&](const auto& entry) {
    return computed_step >= entry.second || !degraded_nodes_.contains(entry.first);
  });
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
    domains.insert(view_->get_failure_domain(member));
    if (excluded_nodes.contains(member.id)) continue;
    active_domains.insert(view_->get_failure_domain(member));
    ++active_count;
  }
  return active_count >= std::max<std::size_t>(kMinNodeCount, 2 * excluded_nodes.size()) &&
         active_domains.size() >= std::min<std::size_t>(kMinNodeCount, domains.size());
}

const Member& ExclusionPolicy::get_member(NodeId node) const {
  return view_->get_members()[view_->find_rank(node).value()];
}

}  // namespace nudge
