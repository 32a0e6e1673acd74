// One replica, with the test in the role of its leaders. The replica reports as synced only what its disk holds.
#include "consensus/log_replica.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

class LogReplicaTest : public testing::Test {
 protected:
  static constexpr Generation kGeneration{5};
  static constexpr LogIndex kSnapshotIndex = 2;

  LogReplicaTest() : leader_(start_machine()), follower_(start_machine()), history_(get_disk()) {
    get_messenger(leader_).subscribe<RaftEnvelope>([this](NodeId /*source*/, const RaftEnvelope& envelope) {
      const RaftMessage& message = envelope.message;
      if (message.kind == RaftMessageKind::kAppendResult && message.rejected_index == 0)
        reported_indexes_[message.term] = std::max(reported_indexes_[message.term], message.log_index);
    });
  }

  Machine& start_machine() {
    Machine& machine = simulator_.add_machine();
    machine.start([](const Platform& platform) {
      return std::make_shared<Messenger>(platform.clock, platform.network, platform.process);
    });
    return machine;
  }

  LogReplica& start_replica() {
    replica_ = std::make_unique<LogReplica>(follower_.get_platform(), get_messenger(follower_), 1s, history_,
                                            read_stored_log(get_disk()), [] {});
    return *replica_;
  }

  static Messenger& get_messenger(const Machine& machine) { return *machine.get_program<Messenger>(); }
  [[nodiscard]] Disk& get_disk() const { return follower_.get_platform().disk; }
  [[nodiscard]] LogPosition read_position() const {
    return read_log_file(get_disk()).state.value_or(ReplicatedState{}).position;
  }

  /// The leader and the follower are its voters, and it has no members.
  [[nodiscard]] ReplicatedState build_state(LogIndex index = kSnapshotIndex) const {
    ReplicatedState state{
        .position = {kGeneration, 1, index},
        .configuration = {{.id = get_messenger(leader_).get_self()}, {.id = get_messenger(follower_).get_self()}},
        .epoch = Epoch{1}};
    state.attach_members(flatten_chain(encode(Roster{})));
    return state;
  }

  void send_message(RaftMessage message, Generation generation = kGeneration) {
    get_messenger(leader_).send_to_address(follower_.get_address(),
                                           RaftEnvelope{.generation = generation, .message = std::move(message)});
    simulator_.run_for(10ms);
  }

  void send_first_entry(Term leader_term, const LogEntry& entry) {
    send_message({.term = leader_term, .log_index = kSnapshotIndex, .log_term = 1, .entries = {entry}});
  }

  Simulator simulator_{{.profile = {.sync_latency = 1ms}}};
  Machine& leader_;
  Machine& follower_;
  CommitHistory history_;
  std::unique_ptr<LogReplica> replica_;
  std::map<Term, LogIndex> reported_indexes_;  ///< By the term of the leader.
};

TEST_F(LogReplicaTest, EntryThatAPendingWriteTruncatesIsNotReportedAsSynced) {
  start_replica().install_generation(create_snapshot(build_state()));
  simulator_.run_for(10ms);
  follower_.get_volume().slowdown = 100;
  send_first_entry(2, {.term = 2});
  send_first_entry(3, {.term = 3});
  send_first_entry(4, {.term = 2});
  // The first write is synced, but a crash during the next two may leave the entry of term 3.
  simulator_.run_for(120ms);
  ASSERT_EQ(read_position().index, kSnapshotIndex + 1);
  EXPECT_LE(reported_indexes_[4], kSnapshotIndex);
  simulator_.run_for(120ms);
  EXPECT_EQ(reported_indexes_[4], kSnapshotIndex + 1);
}

TEST_F(LogReplicaTest, PromiseEndsTheServiceOfEarlierGenerations) {
  LogReplica& replica = start_replica();
  replica.install_generation(create_snapshot(build_state()));
  send_first_entry(2, {.term = 2});
  ASSERT_EQ(reported_indexes_[2], kSnapshotIndex + 1);
  replica.promise_generation(kGeneration + 1);
  send_first_entry(3, {.term = 3});
  EXPECT_EQ(replica.get_server(), nullptr);
  EXPECT_EQ(read_position().term, 2U);
}

TEST_F(LogReplicaTest, EmptyServerOfALaterGenerationStillReportsItsFormerLog) {
  LogReplica& replica = start_replica();
  replica.install_generation(create_snapshot(build_state()));
  send_first_entry(2, {.term = 2});
  send_message({.term = 2, .log_index = kSnapshotIndex, .log_term = 1}, kGeneration + 1);
  ASSERT_EQ(replica.get_generation(), kGeneration + 1);
  EXPECT_EQ(replica.build_latest_state(std::nullopt).value_or(ReplicatedState{}).position, read_position());
}

TEST_F(LogReplicaTest, StandbyKeepsTheFormerFileUntilItsLogHasTheEntryThatAddsIt) {
  start_replica().create_empty_log();
  simulator_.run_for(10ms);
  replica_->save_state(build_state(9), [] {});
  simulator_.run_for(10ms);
  ReplicatedState state = build_state();
  state.configuration.pop_back();
  send_message({.kind = RaftMessageKind::kInstallSnapshot, .term = 2, .snapshot = create_snapshot(state)});
  EXPECT_EQ(reported_indexes_[2], kSnapshotIndex);
  EXPECT_EQ(read_position().index, 9U);
  send_first_entry(2, {.term = 2, .configuration = build_state().configuration});
  EXPECT_EQ(read_position(), (LogPosition{kGeneration, 2, kSnapshotIndex + 1}));
}

TEST_F(LogReplicaTest, LostLogIsReplacedOnlyByAStateThatHasThisNodeAsAMember) {
  LogReplica& replica = start_replica();
  ReplicatedState state = build_state();
  replica.save_state(state, [] {});
  simulator_.run_for(10ms);
  EXPECT_FALSE(replica.is_log_intact() || read_log_file(get_disk()).is_intact);
  const std::vector<Member> members{{.id = get_messenger(follower_).get_self()}};
  state.members = std::make_shared<const MemberTable>(View(state.epoch, {}, members));
  replica.save_state(state, [] {});
  simulator_.run_for(10ms);
  EXPECT_TRUE(replica.is_log_intact() && read_log_file(get_disk()).is_intact);
}

}  // namespace
}  // namespace nudge
