// The system calls that make files durable. Only a power loss would show their absence otherwise, so this file
// replaces the C library's wrappers, for the whole test program, by ones that also record each call.
#include <fcntl.h>
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>

#include "base/testing/temporary_directory.h"
#include "platform/directory.h"
#include "platform/linux_disk.h"

namespace nudge {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsSupersetOf;
using testing::UnorderedElementsAre;

/// Records the calls of the test's own thread, with paths relative to its directory.
class FileSyncTest : public testing::Test {
 public:
  static void record_call(const char* name, int descriptor) {
    if (current == nullptr) return;
    const fs::path path = fs::read_symlink(fmt::format("/proc/self/fd/{}", descriptor));
    current->calls.push_back(fmt::format("{} {}", name, path.lexically_relative(current->root).string()));
  }
  static bool should_refuse_write(int descriptor) {
    return current != nullptr && current->refuses_direct_writes && (fcntl(descriptor, F_GETFL) & O_DIRECT) != 0;
  }

 protected:
  void SetUp() override { current = this; }
  void TearDown() override { current = nullptr; }

  static inline thread_local FileSyncTest* current = nullptr;
  TemporaryDirectory directory;
  fs::path root = fs::canonical(directory.get_path());
  std::vector<std::string> calls;
  bool refuses_direct_writes = false;
};

TEST_F(FileSyncTest, SyncsTheEntryOfEachNewDirectory) {
  create_private_directory(root / "parent" / "node");
  EXPECT_THAT(calls, IsSupersetOf({"sync .", "sync parent"}));
}

TEST_F(FileSyncTest, SyncsTheEntryOfADirectoryThatExisted) {
  fs::create_directories(root / "parent" / "node");
  create_private_directory(root / "parent" / "node");
  EXPECT_THAT(calls, IsSupersetOf({"sync .", "sync parent"}));
}

TEST_F(FileSyncTest, SyncsTheEntryOfANewFileOnce) {
  DirectoryWriter writer(root);
  for (std::uint64_t offset = 0; offset < 2; ++offset) {
    writer.write_file("segment", offset, {Buffer::copy_from(std::vector<std::byte>(1))});
    writer.sync_file("segment");
  }
  EXPECT_THAT(calls, ElementsAre("sync segment", "sync .", "sync segment"));
}

TEST_F(FileSyncTest, SyncsAReplacementBeforeItsRename) {
  DirectoryWriter(root).replace_file("label", {Buffer::copy_from(std::vector<std::byte>(1))});
  EXPECT_THAT(calls, ElementsAre(testing::MatchesRegex("sync label\\..*\\.tmp"), "sync ."));
}

TEST_F(FileSyncTest, SyncsARemoval) {
  std::ofstream(root / "log") << "entry";
  DirectoryWriter(root).remove_file("log");
  EXPECT_THAT(calls, ElementsAre("sync ."));
}

TEST_F(FileSyncTest, SyncsTheFilesOfAKilledProcessAndDropsTheirCachedPages) {
  fs::create_directory(root / "node");
  std::ofstream(root / "node" / "segment") << "unsynced";
  EventLoop loop;
  const auto disk = open_data_directory(loop, root / "node");
  ASSERT_GE(calls.size(), 3);
  EXPECT_THAT(std::span(calls).last(3), ElementsAre("sync node/segment", "drop node/segment", "sync node"));
}

TEST_F(FileSyncTest, WritesThroughThePageCacheIfADirectWriteIsRefused) {
  refuses_direct_writes = true;
  const Buffer block = Buffer::copy_from(std::vector<std::byte>(4096, std::byte{7}));
  DirectoryWriter(root).write_file("segment", 0, {block});
  EXPECT_EQ(read_file_range(root / "segment", 0, 5000), block);
}

TEST_F(FileSyncTest, SyncsAnOutputTreeBeforeItsRename) {
  fs::create_directories(root / "partial" / "level");
  std::ofstream(root / "partial" / "level" / "cells") << "values";
  publish_output(root / "partial", root / "plotfile");
  EXPECT_THAT(calls, UnorderedElementsAre("sync partial/level/cells", "sync partial/level", "sync partial", "sync ."));
  EXPECT_EQ(calls.back(), "sync .");
  EXPECT_TRUE(fs::exists(root / "plotfile" / "level" / "cells"));
}

}  // namespace
}  // namespace nudge

extern "C" {

int fsync(int descriptor) {
  nudge::FileSyncTest::record_call("sync", descriptor);
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}

int fdatasync(int descriptor) {
  nudge::FileSyncTest::record_call("sync", descriptor);
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}

int posix_fadvise(int descriptor, off_t offset, off_t size_bytes, int advice) noexcept {
  if (advice == POSIX_FADV_DONTNEED) nudge::FileSyncTest::record_call("drop", descriptor);
  return syscall(SYS_fadvise64, descriptor, offset, size_bytes, advice) == 0 ? 0 : errno;
}

ssize_t pwrite(int descriptor, const void* data, size_t size_bytes, off_t offset) {
  if (!nudge::FileSyncTest::should_refuse_write(descriptor))
    return syscall(SYS_pwrite64, descriptor, data, size_bytes, offset);
  errno = EINVAL;
  return -1;
}

}  // extern "C"
