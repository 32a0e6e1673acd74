#include "transport/shared_arena.h"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/check.h"
#include "simulator/random.h"

namespace nudge {
namespace {

class SharedArenaTest : public testing::Test {
 protected:
  struct Transfer {
    Buffer sent;
    Buffer received;  ///< Empty if the arena has refused the message.
  };

  Transfer transfer_message(std::size_t size_bytes, std::size_t end_alignment = 1) {
    Buffer sent = Buffer::allocate(size_bytes);
    std::ranges::fill(sent.get_mutable_bytes(), static_cast<std::byte>(++message_count | 1U));
    const std::optional<std::size_t> offset = writer->store_message({sent}, end_alignment);
    if (message_count == 1) reader.attach_arena(dup(writer->get_descriptor().value()));
    return {sent, offset ? reader.get_message(*offset, size_bytes) : Buffer{}};
  }

  std::unique_ptr<ArenaWriter> writer = std::make_unique<ArenaWriter>();
  ArenaReader reader;
  std::size_t message_count = 0;
};

TEST_F(SharedArenaTest, HeldMessagesSurviveReuseReleasedPagesAndTheEndOfTheLink) {
  SeededRandom random(1);
  std::vector<Transfer> transfers(20);
  for (int index = 0; index < 2000; ++index) {
    Transfer& transfer = transfers[random.draw_index(transfers.size())];
    ASSERT_TRUE(transfer.received == transfer.sent);
    transfer = transfer_message(random.draw_integer(4096, 200'000), random.draw_boolean(0.5) ? 4096 : 1);
    if (random.draw_boolean(0.3)) writer->release_unused_pages();
  }
  writer.reset();
  reader = {};
  for (const Transfer& transfer : transfers) EXPECT_TRUE(transfer.received == transfer.sent);
}

TEST_F(SharedArenaTest, RefusesMessagesWhileFullAndReleasesItsMemoryWhenIdle) {
  std::vector<Buffer> held;
  do {
    held.push_back(transfer_message(kArenaBytes / 8).received);
  } while (!held.back().empty());
  EXPECT_EQ(held.size(), 8U);
  held.clear();
  EXPECT_FALSE(transfer_message(kArenaBytes / 8).received.empty());

  writer->release_unused_pages();
  writer->release_unused_pages();
  struct stat status {};
  ASSERT_EQ(fstat(writer->get_descriptor().value(), &status), 0);
  EXPECT_EQ(status.st_blocks, 0);
}

TEST_F(SharedArenaTest, RejectsARangeThatIsNoBlock) {
  EXPECT_THROW(std::ignore = reader.get_message(64, 5000), Error);
  const Transfer transfer = transfer_message(5000);
  EXPECT_THROW(std::ignore = reader.get_message(0, 5000), Error);
  EXPECT_THROW(std::ignore = reader.get_message(64, 5001), Error);
  EXPECT_THROW(std::ignore = reader.get_message(kArenaBytes, 5000), Error);
}

}  // namespace
}  // namespace nudge
