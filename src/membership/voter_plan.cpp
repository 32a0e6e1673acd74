#include "membership/voter_plan.h"

#include <algorithm>

namespace nudge {
namespace {

/// The voters in each rack and on each host.
class DomainCounts {
 public:
  /// Of a rack, and of a host in it.
  using Counts = std::pair<std::size_t, std::size_t>;

  void add_voter(const Member& member) { voters_.push_back(&member); }
  /// The voters that share them with `member`, without `excluded_voter`.
  [[nodiscard]] Counts count_neighbors(const Member& member, const Member* excluded_voter = nullptr) const {
    Counts counts;
    for (const Member* voter : voters_) {
      if (voter == excluded_voter || voter->get_rack() != member.get_rack()) continue;
      ++counts.first;
      if (voter->failure_domain == member.failure_domain) ++counts.second;
    }
    return counts;
  }
  [[nodiscard]] bool has_shared_rack() const {
    return std::ranges::any_of(voters_, [this](const Member* voter) { return count_neighbors(*voter).first > 1; });
  }

 private:
  std::vector<const Member*> voters_;
};

/// The eligible member in the rack, and then on the host, with the fewest voters. Among those, the farthest in rank
/// from the voters, because neighbors tend to fail together, and from rank 0, which is busy as the root of the
/// aggregation tree.
const Member* find_candidate(const View& view, const Configuration& configuration, const DomainCounts& counts,
                             const std::function<bool(const Member&)>& is_eligible) {
  std::vector<std::int64_t> avoided_ranks{0};
  for (const Server& server : configuration) avoided_ranks.push_back(view.find_rank(server.id).value_or(0));
  const Member* best = nullptr;
  std::pair<DomainCounts::Counts, std::int64_t> lowest_cost;
  for (Rank rank = 0; rank < view.get_size(); ++rank) {
    const Member& member = view.get_members()[rank];
    std::int64_t distance = view.get_size();
    for (const std::int64_t avoided : avoided_ranks) distance = std::min(distance, std::abs(avoided - rank));
    const std::pair cost{counts.count_neighbors(member), -distance};
    if (best != nullptr && cost >= lowest_cost) continue;
    if (find_server(configuration, member.id) != nullptr || !is_eligible(member)) continue;
    best = &member;
    lowest_cost = cost;
  }
  return best;
}

std::size_t count_member_voters(const Configuration& configuration, const MemberTable& members) {
  return std::ranges::count_if(configuration, [&](const Server& server) {
    return server.is_voter && members.find_member(server.id) != nullptr;
  });
}

bool has_members_for_all_voters(const MemberTable& members) {
  return std::cmp_greater_equal(std::ranges::count(members.get_view().get_members(), false, &Member::is_draining),
                                kTargetVoterCount);
}

Configuration remove_server(Configuration configuration, NodeId id) {
  std::erase_if(configuration, [&](const Server& server) { return server.id == id; });
  return configuration;
}

class VoterPlanner {
 public:
  VoterPlanner(const Configuration& configuration, const MemberTable& members, const VoterHealth& health)
      : configuration_(configuration), members_(members), health_(health) {
    for (const Server& server : configuration) {
      const Member* member = members.find_member(server.id);
      if (!server.is_voter || member == nullptr || !can_vote(*member)) continue;
      ++working_voter_count_;
      if (!is_fit(*member)) continue;
      ++fit_voter_count_;
      domain_counts_.add_voter(*member);
    }
  }

  [[nodiscard]] std::optional<Configuration> plan_removal() const {
    const bool can_remove_voter = count_voters(configuration_) > kMinNodeCount;
    const Server* most_urgent = nullptr;
    Urgency highest_urgency = Urgency::kNone;
    for (const Server& server : configuration_) {
      if (server.id == health_.leader || (server.is_voter && !can_remove_voter)) continue;
      const Urgency urgency = get_removal_urgency(server);
      if (urgency <= highest_urgency) continue;
      most_urgent = &server;
      highest_urgency = urgency;
    }
    if (most_urgent != nullptr) return remove_server(configuration_, most_urgent->id);
    if (fit_voter_count_ <= kTargetVoterCount) return std::nullopt;
    return remove_server(configuration_, find_voter_in_fullest_domain()->id);
  }

  [[nodiscard]] std::optional<Configuration> plan_growth() const {
    Configuration next = configuration_;
    for (Server& server : next) {
      if (server.is_voter || !health_.is_caught_up(server.id)) continue;
      server.is_voter = !health_.is_stalled(server.id) || count_live_voters() < kMinNodeCount;
      if (server.is_voter) return next;
    }
    // A stalled standby may never catch up, so it does not hold up the addition of another.
    const auto is_catching_up = [&](const Server& server) {
      return !server.is_voter && !health_.is_stalled(server.id);
    };
    if (next.size() >= 2 * kTargetVoterCount || std::ranges::any_of(next, is_catching_up)) return std::nullopt;
    const bool is_full = fit_voter_count_ >= kTargetVoterCount;
    if (is_full && !domain_counts_.has_shared_rack()) return std::nullopt;

    const Member* candidate = find_best_candidate();
    if (candidate == nullptr) return std::nullopt;
    if (const Member* voter = is_full ? find_voter_in_fullest_domain() : nullptr;
        is_full && domain_counts_.count_neighbors(*candidate, voter) >= domain_counts_.count_neighbors(*voter, voter)) {
      return std::nullopt;
    }
    next.push_back(create_server(*candidate, false));
    return next;
  }

 private:
  /// Dead voters hold up acknowledgements. One whose successor is a voter goes first, so that 3 distinct disks remain.
  /// One that still syncs goes last, because the quorum may depend on it.
  enum class Urgency : std::uint8_t { kNone, kSyncing, kIneligible, kDead, kSuperseded };

  /// As a voter, from the worst to the best.
  enum class Fitness : std::uint8_t { kStalled, kDraining, kDegraded, kFit };

  [[nodiscard]] Urgency get_removal_urgency(const Server& server) const {
    const Member* member = members_.find_member(server.id);
    if (member != nullptr && !is_replaceable(server, *member)) return Urgency::kNone;
    const auto is_successor = [&](const Server& other) {
      return other.is_voter && other.id != server.id && is_same_machine(other, server);
    };
    if (member == nullptr && std::ranges::any_of(configuration_, is_successor)) return Urgency::kSuperseded;
    if (health_.has_synced_epoch(server.id)) return Urgency::kSyncing;
    return member == nullptr ? Urgency::kDead : Urgency::kIneligible;
  }

  [[nodiscard]] Fitness get_fitness(const Member& member) const {
    if (health_.is_stalled(member.id)) return Fitness::kStalled;
    if (member.is_draining) return Fitness::kDraining;
    return member.is_degraded() ? Fitness::kDegraded : Fitness::kFit;
  }
  [[nodiscard]] bool is_fit(const Member& member) const { return get_fitness(member) == Fitness::kFit; }
  [[nodiscard]] bool can_vote(const Member& member) const { return get_fitness(member) >= Fitness::kDegraded; }

  /// Degraded members vote only to reach this count. Four voters tolerate no more failures than three.
  [[nodiscard]] std::size_t compute_required_voter_count() const {
    const std::size_t count = std::ranges::count_if(members_.get_view().get_members(),
                                                    [this](const Member& member) { return can_vote(member); });
    return count >= kTargetVoterCount ? kTargetVoterCount : kMinNodeCount;
  }

  [[nodiscard]] const Member* find_best_candidate() const {
    for (const Fitness fitness : {Fitness::kFit, Fitness::kDegraded, Fitness::kDraining, Fitness::kStalled}) {
      const Member* candidate =
          find_candidate(members_.get_view(), configuration_, domain_counts_,
                         [&](const Member& member) { return get_fitness(member) == fitness && is_needed(member); });
      if (candidate != nullptr) return candidate;
    }
    return nullptr;
  }

  /// Whether the voters need a further one of the fitness of `candidate`. A stalled one that could be among 5 stays a
  /// standby, which shows at once when its disk works again.
  [[nodiscard]] bool is_needed(const Member& candidate) const {
    if (is_fit(candidate) || count_live_voters() < kMinNodeCount) return true;
    if (can_vote(candidate)) return working_voter_count_ < compute_required_voter_count();
    return !candidate.is_draining && working_voter_count_ < kTargetVoterCount && has_members_for_all_voters(members_);
  }

  /// An unfit standby stays while it is needed and there is no better one, and a degraded voter until it has a
  /// successor.
  [[nodiscard]] bool is_replaceable(const Server& server, const Member& member) const {
    if (is_fit(member)) return false;
    if (server.is_voter) return !can_vote(member) || working_voter_count_ > compute_required_voter_count();
    const Member* candidate = find_best_candidate();
    return !is_needed(member) || (candidate != nullptr && get_fitness(*candidate) > get_fitness(member));
  }

  [[nodiscard]] std::size_t count_live_voters() const { return count_member_voters(configuration_, members_); }

  /// Never the leader. Requires two voters that are members.
  [[nodiscard]] const Member* find_voter_in_fullest_domain() const {
    const Member* result = nullptr;
    for (const Server& server : configuration_) {
      const Member* member = members_.find_member(server.id);
      if (!server.is_voter || member == nullptr || server.id == health_.leader) continue;
      if (result == nullptr || domain_counts_.count_neighbors(*member) > domain_counts_.count_neighbors(*result))
        result = member;
    }
    NUDGE_CHECK(result != nullptr);
    return result;
  }

  const Configuration& configuration_;
  const MemberTable& members_;
  const VoterHealth& health_;
  std::size_t fit_voter_count_ = 0;
  std::size_t working_voter_count_ = 0;  ///< The fit voters, and the degraded ones that keep up with the log.
  DomainCounts domain_counts_;
};

}  // namespace

Server create_server(const Member& member, bool is_voter) {
  return {member.id, member.disk, member.name, member.address, is_voter};
}

Configuration choose_initial_voters(const View& members) {
  Configuration voters;
  DomainCounts counts;
  while (voters.size() < kTargetVoterCount) {
    const bool is_required = voters.size() < kMinNodeCount;
    const Member* member = find_candidate(members, voters, counts, [](const Member& m) { return !m.is_draining; });
    if (member == nullptr && is_required)
      member = find_candidate(members, voters, counts, [](const Member& /*m*/) { return true; });
    if (member == nullptr) break;
    voters.push_back(create_server(*member, true));
    counts.add_voter(*member);
  }
  return voters;
}

std::string describe_voter_shortage(const Configuration& configuration, const MemberTable& members) {
  const std::size_t voter_count = count_member_voters(configuration, members);
  if (voter_count >= kTargetVoterCount || !has_members_for_all_voters(members)) return {};
  return fmt::format(
      "the log has {} of {} voters, because the other nodes have not synced it yet. Until then, the loss of 2 voters "
      "with their disks pauses the run until `nudge recover`",
      voter_count, kTargetVoterCount);
}

std::optional<Configuration> plan_voter_change(const Configuration& configuration, const MemberTable& members,
                                               const VoterHealth& health) {
  const VoterPlanner planner(configuration, members, health);
  const std::optional<Configuration> removal = planner.plan_removal();
  return removal ? removal : planner.plan_growth();
}

}  // namespace nudge
