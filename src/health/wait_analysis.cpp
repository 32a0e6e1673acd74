#include "health/wait_analysis.h"

#include <algorithm>
#include <ranges>

#include "health/sample_filter.h"

namespace nudge {
namespace {

// journal/degraded-nodes.md has the measurements behind these.

/// A delay up to this multiple of the median is normal.
constexpr double kOutlierFactor = 4;
/// So is an excess delay that takes less than this share of the time.
constexpr double kMinExcessFraction = 0.1;
/// Disks work behind the computation.
constexpr double kMinDiskExcessFraction = 0.4;
/// The share of a transfer's time for which the kernel and the hypervisor take a core.
constexpr double kTrafficCpuShare = 0.4;
/// Tile moves and loans absorb less than this, however small the median stall is.
constexpr double kMinCpuSlowdown = 1.45;
/// A probe must stay below this share of both limits.
constexpr double kProbeLimitShare = 0.6;
/// The mean on the link of the large probes exceeds this, even among heartbeats.
constexpr double kMinLargeProbeBytesPerUnit = 16 << 10;
/// Each of the two links of the small probes has at least this many per echo_interval, unless they wait for so long
/// that their own delay fails the round.
constexpr double kMinProbesPerEchoInterval = 0.3;
/// Every round deducts this from a node's loss.
constexpr double kToleratedLossFraction = 0.05;
/// More than a single stall spans.
constexpr int kMinSuspectRoundCount = 4;
/// Slowdowns of a few seconds are common and end by themselves. So for each round that a node has been slow for less
/// than this many, it must have cost kSecondsPerMissingRound more.
constexpr int kLastingRoundCount = 7;
constexpr double kSecondsPerMissingRound = 0.5;
/// Beside a suspect, whose epoch is paid for, a node with this many rounds and a useless CPU is one too.
constexpr int kMinSharingRoundCount = 2;
/// Decays within 3 rounds.
constexpr double kRejoinedLostSeconds = 0.25;
/// The share of a node's lost time that a round without a loss keeps.
constexpr double kLossDecay = 0.75;
/// The same for the excess of a link. Retransmission timeouts stall other links in each round.
constexpr double kLinkExcessDecay = 0.9;
/// A disk that is busy for this share of the time cannot keep up, even if its writers have turned to other replicas.
constexpr double kSaturatedFraction = 0.9;
/// A CPU this slow contributes less than the loans that relieve it cost.
constexpr double kUselessSlowdown = 3;

double get_units_per_second(const Wait& wait) { return wait.delay > 0 ? wait.time_fraction / wait.delay : 0; }

}  // namespace

WaitAnalyzer::WaitAnalyzer(const HealthTimeouts& timeouts)
    : round_seconds_(to_seconds(timeouts.sample_interval)),
      min_probes_per_second_(kMinProbesPerEchoInterval / to_seconds(timeouts.echo_interval)) {}

void WaitAnalyzer::set_degraded_nodes(std::set<NodeId> nodes) {
  degraded_nodes_ = std::move(nodes);
  for (const NodeId node : degraded_nodes_) records_.erase(node);
}

void WaitAnalyzer::add_rejoined_node(NodeId node) { records_[node] = {kRejoinedLostSeconds, kLastingRoundCount - 1}; }

std::vector<Suspect> WaitAnalyzer::add_round(const std::map<NodeId, WaitSample>& samples, double price_seconds) {
  update_typical_node(samples);
  excesses_.clear();
  for (const auto& [node, sample] : samples) {
    Wait cpu_wait = sample.cpu;
    cpu_wait.delay -=
        static_cast<float>((compute_load_factor(sample) - 1) * kOutlierFactor * typical_.delays[Resource::kCpu]);
    for (const auto& [resource, wait] :
         {std::pair(Resource::kCpu, cpu_wait), std::pair(Resource::kDisk, sample.disk)}) {
      if (const auto excess = find_excess(resource, wait, degraded_nodes_.contains(node)))
        excesses_[node][resource] = *excess;
    }
  }
  charge_links(samples);

  const std::map<NodeId, double> loss_fractions = estimate_loss_fractions(samples);
  for (auto& [node, record] : records_) {
    if (!loss_fractions.contains(node))
      record.lost_seconds = kLossDecay * record.lost_seconds - kToleratedLossFraction * round_seconds_;
  }
  std::erase_if(records_, [](const auto& entry) { return entry.second.lost_seconds <= 0; });
  std::vector<Suspect> suspects;
  std::vector<Suspect> sharing_suspects;
  for (const auto& [node, loss_fraction] : loss_fractions) {
    NodeRecord& record = records_[node];
    record.lost_seconds += loss_fraction * round_seconds_;
    for (const auto& [resource, excess] : excesses_.at(node)) {
      Excess& sum = record.excess_sums[resource];
      sum = {sum.time_fraction + excess.time_fraction, std::max(sum.delay_ratio, excess.delay_ratio)};
    }
    const int missing_round_count = std::max(kLastingRoundCount - ++record.suspect_round_count, 0);
    if (record.suspect_round_count >= kMinSuspectRoundCount &&
        record.lost_seconds > price_seconds + kSecondsPerMissingRound * missing_round_count) {
      suspects.push_back(create_suspect(node, record));
    } else if (record.suspect_round_count >= kMinSharingRoundCount && record.lost_seconds > price_seconds &&
               excesses_.at(node).contains(Resource::kCpu) &&
               excesses_.at(node).at(Resource::kCpu).delay_ratio > kUselessSlowdown) {
      sharing_suspects.push_back(create_suspect(node, record));
    }
  }
  if (!suspects.empty()) std::ranges::copy(sharing_suspects, std::back_inserter(suspects));
  std::ranges::stable_sort(suspects, std::greater{}, &Suspect::lost_seconds);
  return suspects;
}

void WaitAnalyzer::update_typical_node(const std::map<NodeId, WaitSample>& samples) {
  const auto list_values = [&](auto get_value) {
    std::vector<double> values;
    for (const auto& [node, sample] : samples) {
      if (!degraded_nodes_.contains(node) && !late_nodes_.contains(node) && is_representative(node, member_count_))
        values.push_back(std::invoke(get_value, sample));
    }
    return values;
  };
  // Zero means that nothing was measured, as in a round that the whole cluster has spent waiting.
  const auto update_median = [&](double& median, auto get_value) {
    std::vector<double> values = list_values(get_value);
    if (const std::size_t zero_count = std::erase(values, 0); values.size() > zero_count)
      median = compute_median(std::move(values));
  };
  typical_.idle_fraction = compute_median(list_values(&WaitSample::idle_fraction));
  typical_.task_fraction = compute_median(list_values(&WaitSample::task_fraction));
  typical_.delays[Resource::kCpu] = compute_median(list_values([](const auto& sample) { return sample.cpu.delay; }));
  typical_.units_per_second[Resource::kCpu] = 0;
  update_median(typical_.received_units_per_second, &WaitSample::received_units_per_second);
  update_median(typical_.received_bytes_per_second, &WaitSample::received_bytes_per_second);
  update_median(typical_.peak_link_bytes_per_second, &WaitSample::peak_link_bytes_per_second);
  update_median(typical_.delays[Resource::kDisk], [](const auto& sample) { return sample.disk.delay; });
  update_median(typical_.units_per_second[Resource::kDisk],
                [](const auto& sample) { return get_units_per_second(sample.disk); });
  update_median(typical_.delays[Resource::kLink], &WaitSample::median_link_delay);
  update_median(typical_.units_per_second[Resource::kLink], [](const auto& sample) {
    return sample.slowest_links.empty() ? 0 : get_units_per_second(sample.slowest_links.front().wait);
  });
  // Traffic stalls only a busy worker. So while most nodes are idle, their median understates a busy node's stalls.
  const double traffic_fraction = kTrafficCpuShare * std::min(count_concurrent_transfers(), 1.0);
  typical_.delays[Resource::kCpu] =
      std::max(typical_.delays[Resource::kCpu], traffic_fraction / (1 - traffic_fraction));
}

double WaitAnalyzer::count_concurrent_transfers() const {
  return typical_.received_units_per_second * typical_.delays.at(Resource::kLink);
}

std::optional<WaitAnalyzer::Excess> WaitAnalyzer::find_excess(Resource resource, Wait wait, bool is_probe) const {
  const double limit_share = is_probe ? kProbeLimitShare : 1;
  const double typical_delay = typical_.delays.at(resource);
  // The typical CPU delay comes from a node's own traffic, which a probed one lacks.
  if (is_probe && resource == Resource::kCpu) {
    wait.delay += static_cast<float>(typical_delay * (1 + wait.delay));
    wait.time_fraction = wait.delay / (1 + wait.delay);
  }
  if (wait.delay <= limit_share * kOutlierFactor * typical_delay) return std::nullopt;
  // A link without probes has a few heartbeats. One of them that waits for the CPU probe or behind the large probe
  // dominates their mean, which then says nothing about the typical traffic.
  const bool is_sparse_link = resource == Resource::kLink && get_units_per_second(wait) < min_probes_per_second_;
  const double units_per_second =
      std::max(get_units_per_second(wait), is_probe && !is_sparse_link ? typical_.units_per_second.at(resource) : 0);
  const Excess excess{units_per_second * (wait.delay - typical_delay),
                      resource == Resource::kCpu ? (1 + wait.delay) / (1 + typical_delay) : wait.delay / typical_delay};
  if (resource == Resource::kCpu && !is_probe && excess.delay_ratio < kMinCpuSlowdown) return std::nullopt;
  const double min_fraction = resource == Resource::kDisk ? kMinDiskExcessFraction : kMinExcessFraction;
  return excess.time_fraction > limit_share * min_fraction ? std::optional(excess) : std::nullopt;
}

double WaitAnalyzer::compute_load_factor(const WaitSample& sample) const {
  return std::max(sample.received_units_per_second / (typical_.received_units_per_second + 1), 1.0);
}

std::map<NodeId, double> WaitAnalyzer::estimate_traffic_fractions(const std::map<NodeId, WaitSample>& samples) const {
  if (typical_.peak_link_bytes_per_second == 0) return {};
  std::map<NodeId, double> sent_bytes_per_second;
  for (const auto& [node, sample] : samples) {
    for (const PeerWait& link : sample.slowest_links) sent_bytes_per_second[link.peer] += link.bytes_per_second;
  }
  std::map<NodeId, double> fractions;
  for (const auto& [node, sample] : samples) {
    const double bytes_per_second = std::max<double>(sent_bytes_per_second[node], sample.received_bytes_per_second);
    fractions[node] =
        std::max(bytes_per_second - typical_.received_bytes_per_second, 0.0) / typical_.peak_link_bytes_per_second;
  }
  return fractions;
}

bool WaitAnalyzer::has_enough_bandwidth(const Wait& wait, double bytes_per_second) const {
  if (bytes_per_second < kMinLargeProbeBytesPerUnit * get_units_per_second(wait)) return false;
  return typical_.received_bytes_per_second * wait.time_fraction <
         kProbeLimitShare * kMinExcessFraction * bytes_per_second;
}

/// A slow node delays its links to all peers, in this round or over several. So each slow link is charged to the end
/// with more such evidence.
void WaitAnalyzer::charge_links(const std::map<NodeId, WaitSample>& samples) {
  const auto get_load_factor = [&](NodeId node) {
    return samples.contains(node) ? compute_load_factor(samples.at(node)) : 1;
  };
  // With more than one transfer under way to the typical node, the whole network is congested, and queues vary widely.
  const double congestion_factor = std::max(count_concurrent_transfers(), 1.0);
  std::vector<std::tuple<NodeId, NodeId, Excess>> slow_links;
  for (auto& [ends, sum] : recent_link_excesses_) sum *= kLinkExcessDecay;
  std::erase_if(recent_link_excesses_, [](const auto& entry) { return entry.second < kMinExcessFraction / 10; });
  std::map<NodeId, double> traffic_fractions = estimate_traffic_fractions(samples);
  std::map<NodeId, double> evidence;
  for (const auto& [node, record] : records_) evidence[node] = record.lost_seconds / round_seconds_;
  for (const NodeId node : degraded_nodes_) evidence[node] = 1;
  for (const auto& [node, sample] : samples) {
    for (auto [peer, wait, bytes_per_second] : sample.slowest_links) {
      const bool is_probe = degraded_nodes_.contains(node) || degraded_nodes_.contains(peer);
      if (is_probe && has_enough_bandwidth(wait, bytes_per_second)) continue;
      wait.delay /= static_cast<float>(congestion_factor * std::max(get_load_factor(node), get_load_factor(peer)));
      std::optional<Excess> excess = find_excess(Resource::kLink, wait, is_probe);
      // Any node would lose this time in the same role, such as that of a tree parent with large reductions.
      if (excess && !is_probe) excess->time_fraction -= std::max(traffic_fractions[peer], traffic_fractions[node]);
      if (!excess || excess->time_fraction <= 0) continue;
      slow_links.emplace_back(peer, node, *excess);
      if (!is_probe) recent_link_excesses_[{peer, node}] += std::min(excess->time_fraction, 1.0);
      for (const NodeId end : {peer, node}) evidence[end] += excess->time_fraction;
    }
  }
  const std::set<NodeId> ordinary_nodes = list_ordinary_link_ends();
  for (const auto& [source, destination, excess] : slow_links) {
    const NodeId node = evidence[source] >= evidence[destination] ? source : destination;
    // The stalls of the other end explain the delay.
    if (degraded_nodes_.contains(node) && late_nodes_.contains(node == source ? destination : source)) continue;
    if (ordinary_nodes.contains(node) && !degraded_nodes_.contains(node)) continue;
    Excess& charged = excesses_[node][Resource::kLink];
    charged = std::max(charged, excess);
  }
}

std::set<NodeId> WaitAnalyzer::list_ordinary_link_ends() const {
  std::map<NodeId, double> sums;
  for (const auto& [ends, sum] : recent_link_excesses_) {
    for (const NodeId end : {ends.first, ends.second}) sums[end] += sum;
  }
  // At most a third of the members can be excluded, so the links between the others show the state of the network.
  const std::size_t member_count = std::max(member_count_, sums.size());
  std::vector<std::pair<NodeId, double>> ranking(sums.begin(), sums.end());
  std::ranges::stable_sort(ranking, std::greater{}, &std::pair<NodeId, double>::second);
  ranking.resize(std::min(ranking.size(), std::max<std::size_t>(member_count / 3, 1)));
  const std::map<NodeId, double> worst_nodes(ranking.begin(), ranking.end());
  double other_sum = 0;
  for (const auto& [ends, sum] : recent_link_excesses_) {
    if (!worst_nodes.contains(ends.first) && !worst_nodes.contains(ends.second)) other_sum += 2 * sum;
  }
  std::set<NodeId> nodes;
  for (const auto& [node, sum] : sums) {
    if (sum * static_cast<double>(member_count - worst_nodes.size()) < kOutlierFactor * other_sum) nodes.insert(node);
  }
  return nodes;
}

/// The share of the cluster's time that waits for a member, less its share of the work and the tolerance, if positive.
std::map<NodeId, double> WaitAnalyzer::estimate_loss_fractions(const std::map<NodeId, WaitSample>& samples) const {
  double task_fraction_sum = std::numeric_limits<double>::min();
  double max_storage_idle_fraction = 0;
  for (const auto& [node, sample] : samples) {
    task_fraction_sum += sample.task_fraction;
    max_storage_idle_fraction = std::max<double>(max_storage_idle_fraction, sample.storage_idle_fraction);
  }
  std::map<NodeId, double> loss_fractions;
  for (const auto& [node, excesses] : excesses_) {
    if (degraded_nodes_.contains(node)) continue;
    const WaitSample sample = samples.contains(node) ? samples.at(node) : WaitSample{};
    double awaited_fraction = 0;
    for (const auto& [resource, excess] : excesses) {
      // A delay costs nothing while the other nodes have work, nor does a slow CPU that is as idle as they are.
      double idle_fraction = typical_.idle_fraction - (resource == Resource::kCpu ? sample.idle_fraction : 0);
      if (resource == Resource::kDisk) idle_fraction = std::min(idle_fraction, max_storage_idle_fraction);
      const bool is_useless = resource == Resource::kCpu
                                  ? excess.delay_ratio > kUselessSlowdown
                                  : resource == Resource::kDisk && excess.time_fraction > kSaturatedFraction;
      if (is_useless) idle_fraction = 1;
      if (!is_useless && excess.time_fraction < kSaturatedFraction && late_nodes_.contains(node)) continue;
      awaited_fraction = std::max(awaited_fraction, std::min(excess.time_fraction, idle_fraction));
    }
    const double work_share =
        std::min(sample.task_fraction / task_fraction_sum, 1.0 / static_cast<double>(samples.size()));
    const double loss_fraction = awaited_fraction - work_share - kToleratedLossFraction;
    if (loss_fraction > 0) loss_fractions[node] = loss_fraction;
  }
  return loss_fractions;
}

/// A stalled CPU also delays the node's writes and messages, so it is named even if it explains only a part.
Suspect WaitAnalyzer::create_suspect(NodeId node, const NodeRecord& record) {
  const auto [resource, excess] = *std::ranges::max_element(record.excess_sums, {}, [](const auto& entry) {
    return entry.second.time_fraction * (entry.first == Resource::kCpu ? kOutlierFactor : 1);
  });
  return {node, resource, excess.delay_ratio, record.lost_seconds};
}

}  // namespace nudge
