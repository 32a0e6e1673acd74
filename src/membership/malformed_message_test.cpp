// A member that receives a malformed control message drops it, and the run continues in the same epoch.
#include <gtest/gtest.h>

#include "consensus/raft_message.h"
#include "consensus/stored_run.h"
#include "membership/messages.h"
#include "membership/testing/control_cluster.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kNodeCount = 5;
constexpr MessageTraits kRaftTraits{Protocol::kConsensus, 0};

/// All nodes are voters. No step is proposed during a test, so the stored state has the current position.
class MalformedMessageTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.start_all_nodes();
    ASSERT_TRUE(cluster_.wait_until_running(kNodeCount));
    cluster_.get_simulator().run_for(1s);
    state_ = read_stored_log(cluster_.get_machine(0).get_platform().disk).state.value_or(ReplicatedState{});
  }

  void TearDown() override {
    EXPECT_TRUE(cluster_.wait_until_running(kNodeCount));
    EXPECT_EQ(cluster_.get_latest_epoch(), Epoch{1});
  }

  /// From every node to every other one, so that each gets it from its parent and from the coordinator.
  template <typename... Fields>
  void send_to_all(const MessageTraits& traits, const Fields&... fields) {
    for (MachineIndex source = 0; source < kNodeCount; ++source) {
      Network& network = cluster_.get_machine(source).get_platform().network;
      for (MachineIndex destination = 0; destination < kNodeCount; ++destination) {
        if (destination == source) continue;
        network.send(cluster_.get_node(destination)->get_id(), traits.lane, traits.get_type(),
                     encode(MessageTimes{}, Epoch{}, fields...));
      }
    }
    cluster_.get_simulator().run_for(5ms);
  }

  void send_raft_message(const RaftMessage& message) {
    send_to_all(kRaftTraits, state_.position.generation, Step{}, Duration{}, Duration{}, message);
  }

  ControlCluster cluster_{{.node_count = kNodeCount, .step_interval = 20s}};
  ReplicatedState state_;
  Buffer garbage_ = flatten_chain(encode(std::string("not an encoding")));
};

TEST_F(MalformedMessageTest, RandomBytesOfEveryType) {
  SeededRandom random(1);
  for (int iteration = 0; iteration < 1000; ++iteration) {
    std::vector<std::uint8_t> bytes(random.draw_integer(20, 300));
    for (std::uint8_t& byte : bytes) byte = random.draw_boolean(0.8) ? 0 : random.draw_bits();
    const auto index = static_cast<std::uint8_t>(random.draw_index(24));
    send_to_all(index == 23 ? kRaftTraits : make_membership_traits(index), bytes);
  }
}

TEST_F(MalformedMessageTest, UndecodableCommand) {
  const LogPosition& position = state_.position;
  for (const Buffer& command : {garbage_, encode_command(ChangeMembers{.added = garbage_})}) {
    const std::vector<LogEntry> entries{{.term = position.term, .command = command}};
    send_to_all(EntryUpdate::kTraits, EntryUpdate{position, entries});
    send_to_all(RequestBatch::kTraits, RequestBatch{{{.origin = {1}, .sequence_number = 1, .commands = {command}}}});
    send_raft_message(
        {.term = position.term, .log_index = position.index, .log_term = position.term, .entries = entries});
  }
}

TEST_F(MalformedMessageTest, EntriesWithoutVotersOrOutsideTheLog) {
  const LogPosition& position = state_.position;
  send_to_all(EntryUpdate::kTraits, EntryUpdate{position, {{.term = position.term, .configuration = Configuration{}}}});
  for (const LogIndex index : {LogIndex{0}, position.index + 100}) {
    send_to_all(EntryUpdate::kTraits, EntryUpdate{{position.generation, 0, index}, {{.term = position.term + 1}}});
  }
}

TEST_F(MalformedMessageTest, UndecodableMemberTable) {
  state_.position.index += 100;
  state_.epoch_position = state_.position;
  send_to_all(StateUpdate::kTraits, StateUpdate{state_, garbage_});
}

TEST_F(MalformedMessageTest, UndecodableSnapshot) {
  state_.position.index += 100;
  for (const Buffer& state : {garbage_, flatten_chain(encode_state(state_, false))}) {
    const Snapshot snapshot{state_.position, state_.configuration, {state}};
    send_to_all(InstallGeneration::kTraits, InstallGeneration{snapshot});
    send_raft_message({.kind = RaftMessageKind::kInstallSnapshot, .term = state_.position.term, .snapshot = snapshot});
  }
}

}  // namespace
}  // namespace nudge
