#include "routing/message_group.h"

#include <gtest/gtest.h>

#include "routing/route_batch.h"

namespace nudge {
namespace {

PatchMessage create_message(std::uint64_t index, Step step, std::size_t payload_bytes) {
  const std::vector payload(payload_bytes, static_cast<std::byte>(index));
  return {{PatchId{index}, step}, PatchId{index + 1}, index, Token{}, Buffer::copy_from(payload)};
}

TEST(MessageGroupTest, BatchOfGroupsIsEncodedAsItsMessagesAre) {
  constexpr std::array<std::size_t, 7> kPayloadSizes{0, 5, 8, 2048, 4095, 4096, 70'000};
  MessageGrouper grouper;
  std::map<std::pair<NodeId, Step>, RouteBatch> expected_batches;
  for (std::uint64_t index = 0; index < 300; ++index) {
    const NodeId recipient{1 + index % 3};
    const PatchMessage message =
        create_message(index, Step{1 + mix_bits(index) % 2}, kPayloadSizes.at(index % kPayloadSizes.size()));
    expected_batches[{recipient, message.destination.step}].messages.push_back(message);
    grouper.add_message(recipient, message, recipient != NodeId{1} || index > 20);
  }
  std::vector<MessageGroup> groups;
  grouper.take_groups(groups);
  grouper.take_groups(groups);
  ASSERT_EQ(groups.size(), expected_batches.size());
  for (const MessageGroup& group : groups) {
    const RouteBatch& expected = expected_batches.at({group.recipient, group.step});
    EXPECT_EQ(flatten_chain(encode(RouteBatch{.groups = {group}})), flatten_chain(encode(expected)));
    EXPECT_EQ(flatten_chain(encode(decode<MessageGroup>(encode(group)).decode_messages())),
              flatten_chain(encode(expected.messages)));
    EXPECT_EQ(group.is_deferrable, group.recipient != NodeId{1});
  }
}

TEST(MessageGroupTest, SharesOnlyLargePayloads) {
  const PatchMessage small = create_message(0, Step{1}, 2048);
  const PatchMessage large = create_message(1, Step{1}, 4096);
  MessageGrouper grouper;
  for (const PatchMessage& message : {small, small, large}) grouper.add_message(NodeId{1}, message, false);
  std::vector<MessageGroup> groups;
  grouper.take_groups(groups);
  EXPECT_EQ(groups.at(0).pieces.size(), 2U);
  EXPECT_FALSE(small.payload.is_shared());
  EXPECT_TRUE(large.payload.is_shared());
}

}  // namespace
}  // namespace nudge
