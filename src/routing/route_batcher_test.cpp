#include "routing/route_batcher.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace nudge {
namespace {

struct BatchingNode {
  explicit BatchingNode(const Platform& platform)
      : messenger(platform.clock, platform.network, platform.process),
        batcher(
            platform, [this](NodeId peer, const RouteBatch& batch) { messenger.send(peer, batch); },
            [this] { return held_step; }) {
    messenger.set_address_resolver([](NodeId /*peer*/) { return "n01:7000"; });
    messenger.subscribe<RouteBatch>([](NodeId /*source*/, const RouteBatch& /*batch*/) {});
    messenger.begin_epoch(Epoch{1}, [] {});
  }

  Messenger messenger;
  std::optional<Step> held_step;
  RouteBatcher batcher;
};

struct BatchingPair {
  BatchingPair() : sender(simulator.add_machine()), receiver(simulator.add_machine()) {
    for (Machine* machine : {&sender, &receiver}) {
      machine->start([](const Platform& platform) { return std::make_shared<BatchingNode>(platform); });
    }
  }
  [[nodiscard]] RouteBatcher& get_batcher() const { return sender.get_program<BatchingNode>()->batcher; }
  void send_messages(const std::vector<PatchMessage>& messages, bool is_deferrable) const {
    MessageGrouper grouper;
    for (const PatchMessage& message : messages)
      grouper.add_message(receiver.get_platform().process.get_node_id(), message, is_deferrable);
    std::vector<MessageGroup> groups;
    grouper.take_groups(groups);
    for (const MessageGroup& group : groups) get_batcher().add_group(group);
    get_batcher().flush_due();
  }
  void send_halo(bool is_deferrable = false) const { send_messages({PatchMessage{}}, is_deferrable); }
  [[nodiscard]] std::int64_t count_sent_batches() const {
    return sender.get_program<BatchingNode>()->messenger.get_send_surplus(Protocol::kRouting);
  }

  Simulator simulator;
  Machine& sender;
  Machine& receiver;
};

TEST(RouteBatcherTest, SendsOneBatchPerStageAlsoInStepsOfOneStage) {
  const BatchingPair pair;
  for (Step step{1}; step <= Step{5}; step = step + 1) {
    for (int task_index = 0; task_index < 20; ++task_index) {
      pair.get_batcher().begin_stage({step, 0});
      pair.get_batcher().flush_due();
      pair.send_halo();
    }
    EXPECT_EQ(pair.count_sent_batches(), step.value - 1);
  }
}

TEST(RouteBatcherTest, SendsEvenADeferrableBatchOnceItIsLarge) {
  const BatchingPair pair;
  for (std::size_t index = 0; index < (10 << 20) / sizeof(PatchMessage); ++index) pair.send_halo(true);
  EXPECT_EQ(pair.count_sent_batches(), 2);
}

TEST(RouteBatcherTest, SendsTheFirstReplyToAGatherInEachStageAtOnce) {
  const BatchingPair pair;
  const auto count_batches_for_fan_out = [&](MessageTag tag, std::uint64_t message_count) {
    const std::int64_t initial_count = pair.count_sent_batches();
    std::vector<PatchMessage> messages;
    for (std::uint64_t index = 0; index < message_count; ++index)
      messages.push_back({.destination = {.patch = {index}}, .tag = tag});
    pair.send_messages(messages, false);
    return pair.count_sent_batches() - initial_count;
  };
  for (std::uint32_t stage_index = 0; stage_index < 2; ++stage_index) {
    pair.get_batcher().begin_stage({Step{1}, stage_index});
    pair.get_batcher().flush_due();
    EXPECT_EQ(count_batches_for_fan_out(1, 4), 0);
    EXPECT_EQ(count_batches_for_fan_out(2, 4), 0);
    EXPECT_EQ(count_batches_for_fan_out(3, stage_index == 0 ? 20 : 5), 1);
    EXPECT_EQ(count_batches_for_fan_out(4, 20), 0);
  }
}

TEST(RouteBatcherTest, SpendsBoundedIdleTimeOnEarlyFlushes) {
  BatchingPair pair;
  pair.get_batcher().set_idle(true);
  pair.simulator.run_for(std::chrono::seconds(1));
  pair.get_batcher().set_idle(false);
  pair.send_halo();
  EXPECT_EQ(pair.count_sent_batches(), 1);
  for (int index = 0; index < 1000; ++index) pair.send_halo();
  const Duration message_time = pair.sender.get_platform().network.get_link_estimate().message_cpu_time;
  EXPECT_LE(2 * message_time * pair.count_sent_batches(), std::chrono::milliseconds(1));
}

TEST(RouteBatcherTest, WithinAStageSendsOnlyUrgentBatchesAfterAMultipleOfTheirCost) {
  for (const bool has_open_reduction : {false, true}) {
    BatchingPair pair;
    pair.get_batcher().set_open_reduction(has_open_reduction);
    const Duration time_unit =
        (has_open_reduction ? 4 : 1) * pair.sender.get_platform().network.get_link_estimate().message_cpu_time;
    pair.send_halo(true);
    pair.simulator.run_for(100 * time_unit);
    pair.send_halo();
    pair.simulator.run_for(20 * time_unit);
    EXPECT_EQ(pair.count_sent_batches(), 0);
    pair.simulator.run_for(80 * time_unit);
    EXPECT_EQ(pair.count_sent_batches(), 1);
  }
}

TEST(RouteBatcherTest, HoldsOnlySmallBatchesWithoutAnEarlierStep) {
  BatchingPair pair;
  std::optional<Step>& held_step = pair.sender.get_program<BatchingNode>()->held_step;
  const auto count_batches_after_flush = [&](Step step, std::size_t payload_bytes) {
    pair.send_messages(
        {{.destination = {.step = step}, .payload = Buffer::copy_from(std::vector<std::byte>(payload_bytes))}}, false);
    pair.get_batcher().flush_all();
    pair.simulator.run_for(std::chrono::milliseconds(100));
    return pair.count_sent_batches();
  };
  held_step = Step{3};
  EXPECT_EQ(count_batches_after_flush(Step{3}, 8), 0);
  EXPECT_EQ(count_batches_after_flush(Step{2}, 8), 1);
  EXPECT_EQ(count_batches_after_flush(Step{3}, 1 << 20), 2);
  EXPECT_EQ(count_batches_after_flush(Step{4}, 8), 2);
  held_step.reset();
  pair.get_batcher().flush_due();
  pair.simulator.run_for(std::chrono::milliseconds(100));
  EXPECT_EQ(pair.count_sent_batches(), 3);
}

}  // namespace
}  // namespace nudge
