#include "health/late_node_selector.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "consensus/replicated_state.h"
#include "health/sample_filter.h"

namespace nudge {
namespace {

// journal/late-nodes.md has the measurements behind these.

/// A phase time is the mean of at least this many phases and windows. A window has the fewest rounds with a phase.
constexpr double kMinMeasuredPhaseCount = 6;
constexpr std::size_t kMinWindowCount = 2;
/// Stalls make the nodes wait in every window, but a cold start, an epoch or a move of tiles only in a few. So the mean
/// idle fraction counts up to this multiple of the windows' lower median.
constexpr double kMaxIdleRatio = 1.5;
constexpr std::size_t kMaxMeasuredRoundCount = 64;
/// A member without a sample for this many rounds counts as ordinary.
constexpr std::int64_t kSampleLifetimeRoundCount = 3;

/// Without its longest stall, an outlier has this many stalls and this stalled fraction. That fraction exceeds a
/// multiple of the typical one by some standard deviations.
constexpr int kMinOutlierStallCount = 3;
constexpr double kMinOutlierFraction = 0.02;
constexpr double kOutlierFractionFactor = 1.5;
constexpr double kOutlierDeviationCount = 3;

/// The model weights the stalls of a member with work less than those of a late one. That is the hysteresis. A
/// hypervisor also takes only a third as much from a machine without work.
constexpr double kWorkingStallWeight = 0.8;
constexpr double kLateStallWeight = 3;
/// For this many rounds, that weight also counts in the test for outliers. Most episodes of stalls are shorter.
constexpr std::int64_t kWeightedOutlierRoundCount = 60;
/// A change that shortens a phase by this share is made at once. Smaller gains add up until they pay for the change.
constexpr double kImmediateGainFraction = 0.05;
constexpr double kChangeCostSeconds = 0.3;
/// A smaller gain is no reason to take work away.
constexpr double kMinGainFraction = 0.015;

/// A member stays late for this many rounds. If it is late again within kRelapseRoundCount, the number grows: a CPU
/// quota, for example, stalls only a node that has work.
constexpr std::int64_t kMinLateRoundCount = 8;
constexpr std::int64_t kMaxLateRoundCount = 512;
constexpr std::int64_t kRelapseRoundCount = 20;
constexpr std::int64_t kRelapseFactor = 4;

constexpr std::size_t kMaxLoggedNodeCount = 8;

}  // namespace

void LateNodeSelector::on_view(const ViewPointer& view, std::set<NodeId> late_nodes) {
  view_ = view;
  rounds_.clear();
  forgone_seconds_ = 0;
  std::erase_if(nodes_, [&](const auto& entry) { return !view->find_rank(entry.first); });
  std::erase_if(late_nodes, [&](NodeId node) { return !view->find_rank(node); });
  for (const NodeId node : late_nodes) {
    if (!late_nodes_.contains(node)) mark_late(node);
  }
  late_nodes_ = std::move(late_nodes);
}

std::optional<LateNodeDecision> LateNodeSelector::add_round(const std::map<NodeId, WaitSample>& samples, double seconds,
                                                            double phase_count) {
  record_round(samples, seconds, phase_count);
  update_typical_stalls();
  find_outliers();
  const std::optional<PhaseTotals> totals = sum_recent_rounds();
  if (!totals || (outliers_.empty() && late_nodes_.empty())) {
    forgone_seconds_ = 0;
    return std::nullopt;
  }
  const PhaseModelInput input = build_model_input(*totals, Estimate::kConservative);
  const PhasePrediction prediction = minimize_phase_time(input);
  std::size_t new_count = 0;
  std::size_t readmitted_count = 0;
  for (const CandidateNode& node : input.candidates) {
    if (prediction.late_nodes.contains(node.id) == node.has_work) ++(node.has_work ? new_count : readmitted_count);
  }
  const double gain_fraction = 1 - prediction.phase_seconds / input.phase_seconds;
  const bool is_worthwhile = new_count > 0 ? gain_fraction > kMinGainFraction : readmitted_count > 0;
  forgone_seconds_ = is_worthwhile ? forgone_seconds_ + std::max(gain_fraction, 0.0) * seconds : 0;
  const bool is_due =
      is_worthwhile && (gain_fraction > kImmediateGainFraction || forgone_seconds_ > kChangeCostSeconds);
  if (!is_due && !has_too_many_late_nodes()) return std::nullopt;
  // Once the change is paid for, a member needs less evidence to join it.
  return apply_best_set(new_count > 0 ? build_model_input(*totals, Estimate::kUnbiased) : input);
}

bool LateNodeSelector::has_work(const Member& member) const {
  return member.is_active() && !late_nodes_.contains(member.id);
}

void LateNodeSelector::record_round(const std::map<NodeId, WaitSample>& samples, double seconds, double phase_count) {
  ++round_;
  std::vector<double> idle_fractions;
  for (const auto& [node, sample] : samples) {
    const std::optional<Rank> rank = view_->find_rank(node);
    if (!rank) continue;
    nodes_[node].stalls = sample.stalls;
    nodes_[node].sample_round = round_;
    if (has_work(view_->get_members()[*rank]) && is_representative(node, view_->get_size()))
      idle_fractions.push_back(
          std::clamp(sample.idle_fraction - sample.storage_idle_fraction - sample.recovery_idle_fraction, 0.0F, 1.0F));
  }
  for (auto& [node, state] : nodes_) {
    if (round_ - state.sample_round >= kSampleLifetimeRoundCount) state.stalls = {};
  }
  rounds_.push_front({seconds, seconds * compute_median(std::move(idle_fractions)), phase_count});
  if (rounds_.size() > kMaxMeasuredRoundCount) rounds_.pop_back();
}

std::optional<LateNodeSelector::PhaseTotals> LateNodeSelector::sum_recent_rounds() const {
  PhaseTotals sum;
  PhaseTotals window;
  std::vector<double> idle_fractions;  // By window.
  for (const PhaseTotals& round : rounds_) {
    sum += round;
    window += round;
    if (window.phase_count < 1) continue;
    idle_fractions.push_back(window.idle_seconds / window.seconds);
    window = {};
    if (idle_fractions.size() < kMinWindowCount || sum.phase_count < kMinMeasuredPhaseCount) continue;
    sum.idle_seconds = std::min(sum.idle_seconds, kMaxIdleRatio * compute_median(idle_fractions) * sum.seconds);
    return sum;
  }
  if (rounds_.size() < kMaxMeasuredRoundCount) return std::nullopt;
  sum.phase_count = std::max(sum.phase_count, 1.0);
  return sum;
}

void LateNodeSelector::update_typical_stalls() {
  // At most a third of the members can be late, so the others are typical.
  std::vector<std::pair<double, double>> moments;
  for (const auto& [node, state] : nodes_) {
    if (state.stalls.window_seconds > 0 && is_representative(node, view_->get_size()))
      moments.emplace_back(state.stalls.compute_moment(1), state.stalls.compute_moment(2));
  }
  std::ranges::sort(moments);
  moments.resize(moments.size() - moments.size() / 3);
  typical_fraction_ = typical_variance_ = 0;
  for (const auto& [fraction, variance] : moments) {
    typical_fraction_ += fraction / static_cast<double>(moments.size());
    typical_variance_ += variance / static_cast<double>(moments.size());
  }
}

bool LateNodeSelector::has_outlier_stalls(NodeId node, double weight) const {
  const auto entry = nodes_.find(node);
  if (entry == nodes_.end()) return false;
  const StallHistogram stalls = entry->second.stalls.remove_longest_stall();
  if (stalls.count_stalls() < kMinOutlierStallCount) return false;
  const double max_fraction = kOutlierFractionFactor * typical_fraction_ +
                              kOutlierDeviationCount * std::sqrt(typical_variance_ / stalls.window_seconds);
  return weight * stalls.compute_stalled_fraction() > std::max(max_fraction, kMinOutlierFraction);
}

void LateNodeSelector::find_outliers() {
  outliers_.clear();
  for (const auto& [node, state] : nodes_) {
    const bool is_weighted = late_nodes_.contains(node) && round_ - state.change_round < kWeightedOutlierRoundCount;
    if (has_outlier_stalls(node, is_weighted ? kLateStallWeight : 1)) outliers_.insert(node);
  }
}

std::size_t LateNodeSelector::get_max_late_count() const {
  const std::vector<Member>& members = view_->get_members();
  const auto member_count = std::ranges::count(members, false, &Member::is_draining);
  const auto min_working_count = std::max<std::ptrdiff_t>(kMinNodeCount, member_count - member_count / 3);
  return std::max<std::ptrdiff_t>(std::ranges::count_if(members, &Member::is_active) - min_working_count, 0);
}

bool LateNodeSelector::has_too_many_late_nodes() const {
  const auto late_count = std::ranges::count_if(
      late_nodes_, [this](NodeId node) { return view_->get_members()[view_->find_rank(node).value()].is_active(); });
  return std::cmp_greater(late_count, get_max_late_count());
}

PhaseModelInput LateNodeSelector::build_model_input(const PhaseTotals& totals, Estimate estimate) const {
  PhaseModelInput input{.phase_seconds = totals.seconds / totals.phase_count,
                        .idle_fraction = totals.idle_seconds / totals.seconds,
                        .max_late_count = get_max_late_count()};
  const bool has_too_many = has_too_many_late_nodes();
  double sampled_count = 0;
  for (const Member& member : view_->get_members()) {
    if (!member.is_active()) continue;
    const auto entry = nodes_.find(member.id);
    const bool is_working = has_work(member);
    if (!is_working && !has_too_many && round_ - entry->second.change_round < entry->second.min_round_count) {
      --input.max_late_count;
    } else if (!is_working || outliers_.contains(member.id)) {
      CandidateNode& node = input.candidates.emplace_back(member.id, StallRates{}, member.worker_count, is_working);
      if (!outliers_.contains(member.id)) continue;
      const StallHistogram& stalls = entry->second.stalls;
      if (is_working && estimate == Estimate::kConservative) {
        node.rates.add_histogram(stalls.remove_longest_stall(), kWorkingStallWeight);
      } else {
        node.rates.add_histogram(stalls, is_working ? 1 : kLateStallWeight);
      }
    } else {
      ++input.ordinary_node_count;
      input.ordinary_worker_count += member.worker_count;
      if (entry == nodes_.end() || !is_representative(member.id, view_->get_size())) continue;
      input.ordinary_rates.add_histogram(entry->second.stalls, 1);
      ++sampled_count;
    }
  }
  for (double& rate : input.ordinary_rates.values) rate /= std::max(sampled_count, 1.0);
  return input;
}

void LateNodeSelector::mark_late(NodeId node) {
  NodeState& state = nodes_[node];
  const bool is_relapse = state.min_round_count > 0 && round_ - state.change_round <= kRelapseRoundCount;
  state.min_round_count =
      is_relapse ? std::min(kRelapseFactor * state.min_round_count, kMaxLateRoundCount) : kMinLateRoundCount;
  state.change_round = round_;
}

LateNodeDecision LateNodeSelector::apply_best_set(const PhaseModelInput& input) {
  const PhasePrediction prediction = minimize_phase_time(input);
  std::vector<std::string> new_names;
  std::vector<std::string> readmitted_names;
  for (const CandidateNode& node : input.candidates) {
    if (prediction.late_nodes.contains(node.id) != node.has_work) continue;
    if (node.has_work) {
      mark_late(node.id);
      late_nodes_.insert(node.id);
    } else {
      late_nodes_.erase(node.id);
    }
    nodes_[node.id].change_round = round_;
    (node.has_work ? new_names : readmitted_names)
        .push_back(fmt::format("{} {:.0f}%", view_->get_members()[view_->find_rank(node.id).value()].name,
                               100 * nodes_[node.id].stalls.compute_stalled_fraction()));
  }
  const auto format_names = [](std::span<const std::string> names) {
    if (names.empty()) return std::string("none");
    return fmt::format("{} ({}{})", names.size(),
                       fmt::join(names.first(std::min(names.size(), kMaxLoggedNodeCount)), ", "),
                       names.size() > kMaxLoggedNodeCount ? ", ..." : "");
  };
  rounds_.clear();
  forgone_seconds_ = 0;
  return {
      late_nodes_,
      fmt::format("{} late nodes get no work. With their stalled time, new: {}; readmitted: {}. A phase takes {:.0f} "
                  "ms, of which {:.0f} wait for stalls, and should now take {:.0f}",
                  late_nodes_.size(), format_names(new_names), format_names(readmitted_names),
                  1e3 * input.phase_seconds, 1e3 * prediction.stall_seconds, 1e3 * prediction.phase_seconds)};
}

}  // namespace nudge
