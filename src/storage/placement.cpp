#include "storage/placement.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "storage/segment_format.h"

namespace nudge {
namespace {

/// The distance on a ring of `member_count` from a member to the replica `index` of its triple.
std::size_t get_replica_distance(std::size_t member_count, std::size_t index) {
  return (index * member_count + kReplicaCount - 1) / kReplicaCount;
}

}  // namespace

PlacementRing::PlacementRing(const View& view, std::uint64_t seed)
    : ring_(view.get_size()), domain_indices_(view.get_size()), host_indices_(view.get_size()) {
  const std::vector<Member>& members = view.get_members();
  const auto hash_name = [seed](std::string_view name) {
    return seed == 0 ? 0 : hash_bytes(std::as_bytes(std::span(name)), seed).low;
  };
  std::vector<std::tuple<std::uint64_t, std::string_view, std::uint64_t, std::string_view, std::uint64_t>> sort_keys;
  sort_keys.reserve(members.size());
  for (const Member& member : members) {
    sort_keys.emplace_back(hash_name(member.get_rack()), member.get_rack(), hash_name(member.failure_domain),
                           member.failure_domain, hash_name(member.name));
  }
  std::iota(ring_.begin(), ring_.end(), 0);
  std::ranges::stable_sort(
      ring_, {}, [&](Rank rank) -> const auto& { return sort_keys[rank]; });
  for (std::size_t position = 1; position < ring_.size(); ++position) {
    const Rank previous = ring_[position - 1];
    const Rank rank = ring_[position];
    const bool starts_domain = view.get_failure_domain(members[rank]) != view.get_failure_domain(members[previous]);
    const bool starts_host = members[rank].failure_domain != members[previous].failure_domain;
    domain_indices_[rank] = domain_indices_[previous] + (starts_domain ? 1 : 0);
    host_indices_[rank] = host_indices_[previous] + (starts_host ? 1 : 0);
  }
}

std::size_t PlacementRing::find_position(Rank rank) const { return std::ranges::find(ring_, rank) - ring_.begin(); }

std::vector<Rank> PlacementRing::list_triple(Rank origin) const {
  const std::size_t start = find_position(origin);
  std::vector<Rank> triple(kReplicaCount);
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    triple[index] = ring_[(start + get_replica_distance(ring_.size(), index)) % ring_.size()];
  }
  return triple;
}

std::vector<Rank> PlacementRing::list_candidates(Rank origin) const {
  const std::size_t start = find_position(origin);
  std::vector<Rank> candidates;
  for (std::size_t shift = 0; candidates.size() < ring_.size(); ++shift) {
    for (std::size_t index = 0; index < kReplicaCount; ++index) {
      const std::size_t distance = get_replica_distance(ring_.size(), index) + shift;
      if (distance < get_replica_distance(ring_.size(), index + 1)) {
        candidates.push_back(ring_[(start + distance) % ring_.size()]);
      }
    }
  }
  return candidates;
}

std::vector<Rank> PlacementRing::choose_replicas(const PlacementRequest& request) const {
  std::vector<Rank> chosen;
  const auto compute_cost = [&](Rank rank) {
    const Suitability suitability = request.get_suitability(rank);
    const auto is_used = [&](const std::vector<std::uint32_t>& indices) {
      return std::ranges::any_of(chosen, [&](Rank other) { return indices[other] == indices[rank]; });
    };
    return std::array{suitability == Suitability::kUnwritable || std::ranges::count(chosen, rank) != 0,
                      suitability == Suitability::kDraining, is_used(domain_indices_), is_used(host_indices_),
                      suitability == Suitability::kSlow};
  };
  using Cost = decltype(compute_cost(0));
  const auto choose_first_with = [&](const Cost& cost) {
    const auto found = std::ranges::find(request.first_choices, cost, compute_cost);
    if (found != request.first_choices.end()) chosen.push_back(*found);
    return found != request.first_choices.end();
  };
  while (chosen.size() < kReplicaCount) {
    if (choose_first_with(Cost{})) continue;
    const Cost min_cost = compute_cost(std::ranges::min(ring_, {}, compute_cost));
    if (const bool is_excluded = min_cost.front(); is_excluded) break;
    if (choose_first_with(min_cost)) continue;
    std::vector<Rank> best;
    std::ranges::copy_if(ring_, std::back_inserter(best), [&](Rank rank) { return compute_cost(rank) == min_cost; });
    chosen.push_back(best[request.tie_break_index % best.size()]);
  }
  return chosen;
}

std::uint32_t count_failure_domains(const View& view, std::span<const Rank> ranks) {
  std::set<std::string_view> domains;
  for (const Rank rank : ranks) {
    if (domains.size() == kReplicaCount) break;
    domains.insert(view.get_failure_domain(view.get_members()[rank]));
  }
  return static_cast<std::uint32_t>(domains.size());
}

}  // namespace nudge
