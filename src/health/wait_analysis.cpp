#include "health/wait_analysis.h"

#include <algorithm>

namespace nudge {
namespace {

// journal/degraded-nodes.md has the measurements behind these.

/// A delay up to this multiple of the median is normal.
constexpr double kOutlierFactor = 4;
/// So is an excess delay that takes less than this share of the time.
constexpr double kMinExcessFraction = 0.15;
/// Halos, reductions and the log wait for a link too, but only batches are timed. Their share of the time counts this
/// many times if their delay is this multiple of the normal limit.
constexpr double kLinkTrafficFactor = 4;
/// A probe must stay below this share of both limits.
constexpr double kProbeLimitShare = 0.5;
/// The price of an exclusion: an epoch, and the moves of one node's tiles.
constexpr double kExclusionSeconds = 0.5;
/// A single stall, however long, spans at most two rounds.
constexpr int kMinSuspectRoundCount = 3;
/// Beyond this loss, a wrong exclusion costs less than waiting for the last of these rounds.
constexpr double kUrgentLossSeconds = 2;
/// The share of a node's lost time that a round without a loss keeps.
constexpr double kLossDecay = 0.5;
constexpr double kToleratedLossFraction = 0.03;

double compute_median(std::vector<double> values) {
  if (values.empty()) return 0;
  const auto median = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace

bool TypicalNode::is_comparable(const ResourceDelays& probed_delays) const {
  return std::ranges::all_of(kResources, [&](Resource resource) {
    double interval = resource == Resource::kCpu ? 1 : batch_interval_seconds;
    if (resource == Resource::kLink) interval /= kLinkTrafficFactor;
    return probed_delays.at(resource) <=
           kProbeLimitShare * (kOutlierFactor * delays.at(resource) + kMinExcessFraction * interval);
  });
}

double compute_cpu_delay(const WaitSample& sample) {
  // The ratio of a node that hardly runs is noise.
  const double running_fraction = 1.0 - sample.idle_fraction - sample.stalled_fraction;
  return sample.stalled_fraction / std::max(running_fraction, kMinExcessFraction);
}

std::vector<Suspect> WaitAnalyzer::add_round(const std::map<NodeId, WaitSample>& samples, Duration duration) {
  update_typical_load(samples);
  update_waits(samples);
  double task_fraction_sum = 0;
  for (const auto& [node, sample] : samples) task_fraction_sum += sample.task_fraction;

  const double seconds = to_seconds(duration);
  suspects_.clear();
  std::vector<Suspect> confirmed;
  for (const auto& [node, sample] : samples) {
    NodeRecord& record = records_[node];
    const auto suspect = evaluate_node(node, task_fraction_sum > 0 ? sample.task_fraction / task_fraction_sum : 0);
    if (!suspect) {
      record.lost_seconds = std::max(kLossDecay * record.lost_seconds - kToleratedLossFraction * seconds, 0.0);
      if (record.lost_seconds == 0) record.suspect_round_count = 0;
      continue;
    }
    suspects_.push_back(*suspect);
    record.lost_seconds += suspect->net_loss_fraction * seconds;
    const int min_round_count = kMinSuspectRoundCount - (record.lost_seconds > kUrgentLossSeconds ? 1 : 0);
    if (++record.suspect_round_count >= min_round_count && record.lost_seconds > kExclusionSeconds)
      confirmed.push_back(*suspect);
  }
  std::ranges::stable_sort(confirmed, std::greater{}, &Suspect::net_loss_fraction);
  return confirmed;
}

void WaitAnalyzer::update_typical_load(const std::map<NodeId, WaitSample>& samples) {
  std::vector<double> idle_fractions;
  std::vector<double> batch_sizes;
  std::vector<double> batch_intervals;
  for (const auto& [node, sample] : samples) {
    idle_fractions.push_back(sample.idle_fraction);
    for (const ReplicaSample& replica : sample.replicas) {
      batch_sizes.push_back(replica.batch_bytes);
      if (replica.wait_fraction > 0)
        batch_intervals.push_back((replica.link_seconds + replica.disk_seconds) / replica.wait_fraction);
    }
  }
  typical_.idle_fraction = compute_median(std::move(idle_fractions));
  typical_.batch_bytes = compute_median(std::move(batch_sizes));
  typical_.batch_interval_seconds = compute_median(std::move(batch_intervals));
}

/// A slow link delays the batches at both of its ends. So a node is charged only the delay that all of its replicas, or
/// all of its writers, have in common.
void WaitAnalyzer::update_waits(const std::map<NodeId, WaitSample>& samples) {
  std::map<NodeId, std::vector<Wait>> inbound_waits;
  std::map<NodeId, std::vector<Wait>> outbound_waits;
  for (const auto& [node, sample] : samples) {
    records_[node].waits[Resource::kCpu] = {compute_cpu_delay(sample), sample.stalled_fraction};
    for (const ReplicaSample& replica : sample.replicas) {
      const double total_seconds = replica.link_seconds + replica.disk_seconds;
      if (total_seconds <= 0) continue;
      // A writer with more bytes than the others is overloaded, which is for the balancer to correct.
      const double load_factor = std::max(replica.batch_bytes / (typical_.batch_bytes + 1), 1.0);
      const auto create_wait = [&](double seconds) {
        return Wait{seconds / load_factor, replica.wait_fraction * seconds / total_seconds};
      };
      if (replica.replica == node) {
        records_[node].waits[Resource::kDisk] = create_wait(replica.disk_seconds);
      } else {
        outbound_waits[node].push_back(create_wait(replica.link_seconds));
        inbound_waits[replica.replica].push_back(create_wait(replica.link_seconds));
      }
    }
  }
  std::map<Resource, std::vector<double>> delays;
  for (const auto& [node, sample] : samples) {
    std::vector<Wait> common_waits;
    for (const std::vector<Wait>* waits : {&inbound_waits[node], &outbound_waits[node]}) {
      if (waits->size() > 1) common_waits.push_back(std::ranges::min(*waits));
    }
    if (!common_waits.empty()) records_[node].waits[Resource::kLink] = std::ranges::max(common_waits);
    for (const auto& [resource, wait] : records_[node].waits) delays[resource].push_back(wait.delay);
  }
  for (const Resource resource : kResources) typical_.delays[resource] = compute_median(std::move(delays[resource]));
}

std::optional<Suspect> WaitAnalyzer::evaluate_node(NodeId node, double work_share) {
  Suspect suspect{node};
  double max_excess_fraction = 0;
  for (const auto& [resource, wait] : records_[node].waits) {
    const double typical_delay = typical_.delays[resource];
    if (wait.delay <= kOutlierFactor * typical_delay) continue;
    double excess_fraction = wait.time_fraction * (1 - typical_delay / wait.delay);
    if (resource == Resource::kLink && wait.delay > kOutlierFactor * kLinkTrafficFactor * typical_delay)
      excess_fraction = std::min(kLinkTrafficFactor * excess_fraction, 1.0);
    if (excess_fraction < kMinExcessFraction) continue;
    if (excess_fraction > kOutlierFactor * max_excess_fraction) suspect = {node, resource, wait.delay};
    max_excess_fraction = std::max(max_excess_fraction, excess_fraction);
  }
  // A delay costs nothing while the other nodes have work.
  suspect.net_loss_fraction = std::min(max_excess_fraction, typical_.idle_fraction) - work_share;
  return suspect.net_loss_fraction > kToleratedLossFraction ? std::optional(suspect) : std::nullopt;
}

}  // namespace nudge
