// One directed test for each defect of libraft 0.22.1. Each shows the defect without its guard, and none with it.
#include "consensus/raft_core.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace nudge {
namespace {

using namespace std::chrono_literals;
using Ids = std::set<std::uint64_t>;

constexpr LogIndex kBaseIndex = 2;
constexpr Duration kElectionTimeout = 1s;

Configuration make_configuration(const Ids& voters, const Ids& standbys = {}) {
  Ids ids = voters;
  ids.insert(standbys.begin(), standbys.end());
  Configuration configuration;
  for (const std::uint64_t id : ids) configuration.push_back({.id = {id}, .is_voter = voters.contains(id)});
  return configuration;
}

Snapshot make_snapshot(Configuration configuration) { return {{{}, 1, kBaseIndex}, std::move(configuration)}; }

RaftMessage make_append(Term term, LogIndex previous_index, Term previous_term, LogIndex commit_index,
                        std::vector<LogEntry> entries = {}) {
  return {.term = term,
          .log_index = previous_index,
          .log_term = previous_term,
          .commit_index = commit_index,
          .entries = std::move(entries)};
}

/// Servers with instant disks, whose messages are delivered only on request.
class RaftGroup {
 public:
  RaftGroup(const Configuration& configuration, RaftGuards guards) {
    for (const Server& server : configuration) {
      cores_.try_emplace(server.id.value, server.id, make_snapshot(configuration), now_, server.id.value,
                         kElectionTimeout, guards);
    }
  }

  RaftCore& get_core(std::uint64_t id) { return cores_.at(id); }
  [[nodiscard]] TimePoint get_time() const { return now_; }

  /// Delivers messages among `ids` and drops all others, for `round_count` rounds or until there are none.
  void exchange_messages(const Ids& ids, int round_count = 100) {
    for (int round = 0; round < round_count; ++round) {
      std::vector<std::tuple<NodeId, NodeId, RaftMessage>> messages;
      for (auto& [id, core] : cores_) {
        core.handle_persisted(core.get_last_index(), core.find_term(core.get_last_index()), now_);
        for (auto& [destination, message] : core.take_output().messages)
          messages.emplace_back(NodeId{id}, destination, message);
      }
      for (const auto& [source, destination, message] : messages) {
        if (ids.contains(source.value) && ids.contains(destination.value))
          get_core(destination.value).receive_message(source, message, now_);
      }
    }
  }

  /// Lets the timer of `id` expire, after a time in which no server heard from a leader.
  void expire_timer(std::uint64_t id) {
    now_ += 3 * kElectionTimeout;
    get_core(id).handle_timeout(now_);
  }

  /// Stops as soon as `id` leads, so that it has replicated nothing in its term.
  bool elect_leader(std::uint64_t id, const Ids& ids) {
    for (int attempt = 0; attempt < 5; ++attempt) {
      expire_timer(id);
      for (int round = 0; round < 4; ++round) exchange_messages(ids, 1);
      if (get_core(id).is_leader() && get_core(id).get_term() > leader_term_) {
        leader_term_ = get_core(id).get_term();
        return true;
      }
      exchange_messages(ids);
    }
    return false;
  }

 private:
  TimePoint now_;
  Term leader_term_ = 0;
  std::map<std::uint64_t, RaftCore> cores_;
};

/// Server 1 removes 4 but replicates that to nobody. Then 2 removes 1, and 3 alone suffices to commit under {2, 3, 4}.
/// If 1 can then win {1, 2, 3}, it has overwritten that entry, or will. Returns whether two quorums were disjoint.
bool commits_in_disjoint_quorums(RaftGuards guards) {
  RaftGroup group(make_configuration({1, 2, 3, 4}), guards);
  EXPECT_TRUE(group.elect_leader(1, {1, 2, 3, 4}));
  group.exchange_messages({1, 2, 3, 4});
  group.expire_timer(1);
  group.exchange_messages({1, 2, 3, 4});
  group.get_core(1).submit_configuration(make_configuration({1, 2, 3}), group.get_time());
  const LogIndex index = group.get_core(1).get_last_index();
  group.exchange_messages({});

  EXPECT_TRUE(group.elect_leader(2, {2, 3, 4}));
  group.exchange_messages({2, 4});
  if (group.get_core(2).can_change_configuration()) {
    group.get_core(2).submit_configuration(make_configuration({2, 3, 4}), group.get_time());
    group.exchange_messages({2, 4});
  }
  const bool has_second_leader_committed = group.get_core(2).get_commit_index() >= index;

  group.expire_timer(1);
  group.expire_timer(1);
  if (!group.elect_leader(1, {1, 3})) return false;
  group.exchange_messages({1, 3});
  return has_second_leader_committed && group.get_core(1).get_commit_index() >= index &&
         group.get_core(1).find_term(index) != group.get_core(2).find_term(index);
}

TEST(RaftCoreTest, NewLeaderCommitsInItsTermBeforeItChangesTheConfiguration) {
  EXPECT_TRUE(commits_in_disjoint_quorums({.commits_own_term_first = false}));
  EXPECT_FALSE(commits_in_disjoint_quorums({}));
}

/// A batch has a command and then this server's removal, which the next leader overwrites.
bool campaigns_after_a_rolled_back_removal(RaftGuards guards) {
  RaftCore core(NodeId{3}, make_snapshot(make_configuration({1, 2, 3, 4})), {}, 0, kElectionTimeout, guards);
  core.receive_message(NodeId{1}, make_append(2, kBaseIndex, 1, kBaseIndex, {{2}, {2, make_configuration({1, 2, 4})}}),
                       {});
  core.receive_message(NodeId{2}, make_append(3, kBaseIndex + 1, 2, kBaseIndex, {{3}}), {});
  core.handle_persisted(kBaseIndex + 2, 3, {});
  static_cast<void>(core.take_output());
  core.handle_timeout(core.get_deadline());
  return !core.take_output().messages.empty();
}

TEST(RaftCoreTest, ConfigurationInTheMiddleOfABatchIsRolledBack) {
  EXPECT_FALSE(campaigns_after_a_rolled_back_removal({.splits_batches = false}));
  EXPECT_TRUE(campaigns_after_a_rolled_back_removal({}));
}

/// The leader promotes 4, replicates that only to 2 and 3, and crashes. They need 3 of the 4 votes.
bool elects_with_an_unaware_promotee(RaftGuards guards) {
  RaftGroup group(make_configuration({1, 2, 3}, {4}), guards);
  EXPECT_TRUE(group.elect_leader(1, {1, 2, 3}));
  group.exchange_messages({1, 2, 3, 4});
  group.get_core(1).submit_configuration(make_configuration({1, 2, 3, 4}), group.get_time());
  group.expire_timer(1);
  group.exchange_messages({1, 2, 3});
  return group.elect_leader(2, {2, 3, 4});
}

TEST(RaftCoreTest, StandbyVotesBeforeItHearsOfItsPromotion) {
  EXPECT_FALSE(elects_with_an_unaware_promotee({.lets_standbys_vote = false}));
  EXPECT_TRUE(elects_with_an_unaware_promotee({}));
}

/// Server 2 has the longer log and 3 the higher term, so only 2 can win, and only once it knows that term.
bool elects_a_candidate_with_an_old_term(RaftGuards guards) {
  RaftGroup group(make_configuration({1, 2, 3}), guards);
  group.get_core(2).receive_message(NodeId{1}, make_append(2, kBaseIndex, 1, kBaseIndex, {{2}}), {});
  group.get_core(3).receive_message(NodeId{1}, make_append(9, kBaseIndex, 1, kBaseIndex), {});
  group.exchange_messages({});
  return group.elect_leader(3, {2, 3}) || group.elect_leader(2, {2, 3});
}

TEST(RaftCoreTest, PreVoteRefusalCarriesTheRefusersTerm) {
  EXPECT_FALSE(elects_a_candidate_with_an_old_term({.refuses_with_own_term = false}));
  EXPECT_TRUE(elects_a_candidate_with_an_old_term({}));
}

LogIndex get_commit_index_after_a_resent_prefix(RaftGuards guards) {
  RaftCore core(NodeId{2}, make_snapshot(make_configuration({1, 2, 3})), {}, 0, kElectionTimeout, guards);
  core.receive_message(NodeId{1}, make_append(2, kBaseIndex, 1, kBaseIndex + 3, {{2}, {2}, {2}}), {});
  core.receive_message(NodeId{1}, make_append(2, kBaseIndex, 1, kBaseIndex + 4, {{2}}), {});
  return core.get_commit_index();
}

TEST(RaftCoreTest, CommitIndexNeverMovesBackwards) {
  EXPECT_EQ(get_commit_index_after_a_resent_prefix({.clamps_leader_commit = false}), kBaseIndex + 1);
  EXPECT_EQ(get_commit_index_after_a_resent_prefix({}), kBaseIndex + 3);
}

TEST(RaftCoreTest, RejectsASnapshotOfAnOldTerm) {
  const Snapshot snapshot = make_snapshot(make_configuration({1, 2, 3}));
  RaftCore core(NodeId{2}, snapshot, {}, 0, kElectionTimeout);
  core.receive_message(NodeId{1}, make_append(3, kBaseIndex, 1, kBaseIndex), {});
  core.receive_message(NodeId{1}, {.kind = RaftMessageKind::kInstallSnapshot, .term = 2, .snapshot = snapshot}, {});
  const RaftMessage reply = core.take_output().messages.back().second;
  EXPECT_EQ(reply.term, 3U);
  EXPECT_GT(reply.rejected_index, 0U);
  EXPECT_EQ(reply.log_index, 0U);
}

TEST(RaftCoreTest, IgnoresMalformedMessages) {
  RaftCore core(NodeId{2}, make_snapshot(make_configuration({1, 2, 3})), {}, 0, kElectionTimeout);
  const std::vector<RaftMessage> messages{
      make_append(2, kBaseIndex, 0, 0),
      make_append(2, kBaseIndex, 1, 0, {{3}}),
      make_append(2, kBaseIndex, 1, 0, {{2}, {1}}),
      make_append(2, kBaseIndex, 1, 0, {{2, Configuration{}}}),
      {.kind = RaftMessageKind::kInstallSnapshot, .term = 2},
      {.kind = static_cast<RaftMessageKind>(77), .term = 2},
  };
  for (const RaftMessage& message : messages) core.receive_message(NodeId{1}, message, {});
  EXPECT_EQ(core.get_last_index(), kBaseIndex);
  EXPECT_EQ(core.get_term(), 1U);
}

}  // namespace
}  // namespace nudge
