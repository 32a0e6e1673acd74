// The order between the queues of a data directory. A read of a FIFO blocks its queue until the test opens that.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>

#include "base/testing/temporary_directory.h"
#include "platform/directory.h"
#include "platform/disk_queue_selector.h"
#include "platform/linux_disk.h"

namespace nudge {
namespace {

class DiskQueueTest : public testing::Test {
 protected:
  static constexpr std::size_t kWorkerCount = 8;

  void block_queue(const std::string& name) {
    fifo_path = directory.get_path() / name;
    ASSERT_EQ(::mkfifo(fifo_path.c_str(), 0600), 0);
    disk->read(name, 0, 1, [](std::error_code, const Buffer&) {});
  }
  void unblock_queue() { const FileHandle writer(fifo_path, O_WRONLY); }
  /// The callback records `name`, and then calls `on_finished`.
  Disk::WriteCallback record_result(const std::string& name) {
    return [this, name](std::error_code error) {
      EXPECT_FALSE(error) << error.message();
      finished_names.push_back(name);
      on_finished();
    };
  }
  void write_file(const std::string& name, std::uint64_t offset) {
    disk->write(name, offset, {Buffer::copy_from(std::vector<std::byte>(4096))}, record_result(name));
  }

  TemporaryDirectory directory;
  EventLoop loop;
  std::unique_ptr<Disk> disk = open_data_directory(loop, directory.get_path(), kWorkerCount);
  std::filesystem::path fifo_path;
  std::vector<std::string> finished_names;
  std::function<void()> on_finished;
};

TEST_F(DiskQueueTest, LogAndOtherWritersOvertakeABlockedSegment) {
  block_queue("a-1.segment");
  for (const char* name : {"a-2.segment", "b-1.segment", "c-1.segment", "control.log"}) write_file(name, 0);
  on_finished = [&] {
    if (finished_names.size() == 3) unblock_queue();
    if (finished_names.size() == 4) loop.stop();
  };
  loop.run();
  EXPECT_EQ(finished_names.back(), "a-2.segment");
}

TEST_F(DiskQueueTest, OnlyCreationAndDeletionOfASegmentWaitForEarlierOperationsOnOtherFiles) {
  std::ofstream(directory.get_path() / "a-1.segment") << "dropped step";
  block_queue("control.log");
  disk->recycle("a-1.segment", record_result("a-1.segment"));
  write_file("b-1.segment", 0);
  write_file("c-1.segment", 4096);
  on_finished = [&] {
    if (finished_names.size() == 3) loop.stop();
    if (finished_names.size() > 1) return;
    loop.start_timer(std::chrono::milliseconds(50), [&] {
      EXPECT_THAT(finished_names, testing::ElementsAre("c-1.segment"));
      EXPECT_TRUE(std::filesystem::exists(directory.get_path() / "a-1.segment"));
      unblock_queue();
    });
  };
  loop.run();
}

TEST(DiskQueueSelector, NumberOfSegmentQueuesGrowsWithTheWorkers) {
  for (const auto& [worker_count, expected_index] : {std::pair{0, 0}, {1, 1}, {2, 1}, {3, 3}, {128, 3}}) {
    DiskQueueSelector selector(worker_count);
    for (const char* name : {"a-1.segment", "b-1.segment", "c-1.segment"}) std::ignore = selector.select_queue(name);
    EXPECT_EQ(selector.select_queue("c-2.segment"), expected_index);
    EXPECT_EQ(selector.select_queue("control.log"), DiskQueueSelector::kControlQueueIndex);
  }
}

}  // namespace
}  // namespace nudge
