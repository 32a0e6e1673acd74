// The system calls that make files durable. Only a power loss would show their absence otherwise, so this file
// replaces the C library's wrappers, for the whole test program, by ones that also record each call, or fail.
#include <fcntl.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdarg>
#include <fstream>
#include <functional>

#include "base/testing/temporary_directory.h"
#include "platform/aligned_buffer.h"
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
  /// Returns false if the call is to fail.
  static bool record_open(const char* path, int flags) {
    if (current == nullptr || (flags & O_DIRECT) == 0) return true;
    current->direct_names.push_back(fs::path(path).filename());
    return !current->refuses_direct_opens;
  }

 protected:
  void SetUp() override { current = this; }
  void TearDown() override { current = nullptr; }

  static inline thread_local FileSyncTest* current = nullptr;
  TemporaryDirectory directory;
  fs::path root = fs::canonical(directory.get_path());
  std::vector<std::string> calls;
  std::vector<std::string> direct_names;  ///< Of the files that were opened with O_DIRECT.
  bool refuses_direct_writes = false;
  bool refuses_direct_opens = false;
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

TEST_F(FileSyncTest, RequestsDirectWritesWhenItOpensAFile) {
  const Buffer block = copy_to_aligned_buffer({Buffer::copy_from(std::vector<std::byte>(4096, std::byte{7}))});
  for (const bool is_refused : {false, true}) {
    refuses_direct_opens = is_refused;
    DirectoryWriter writer(root);
    writer.write_file("segment", 0, {block});
    writer.write_file("log", 0, {block.slice(0, 100)});
    writer.replace_file("part", {block});
    writer.write_scratch_file("messages", {block});
    EXPECT_THAT(std::exchange(direct_names, {}), ElementsAre("segment", testing::StartsWith("part."), "messages"));
    for (const char* name : {"segment", "part", "messages"}) {
      EXPECT_EQ(read_file_range(root / name, 0, 5000), block);
      fs::remove(root / name);
    }
  }
}

TEST_F(FileSyncTest, SyncsAnOutputTreeBeforeItsRename) {
  fs::create_directories(root / "partial" / "level");
  std::ofstream(root / "partial" / "level" / "cells") << "values";
  publish_output(root / "partial", root / "plotfile");
  EXPECT_THAT(calls, UnorderedElementsAre("sync partial/level/cells", "sync partial/level", "sync partial", "sync ."));
  EXPECT_EQ(calls.back(), "sync .");
  EXPECT_TRUE(fs::exists(root / "plotfile" / "level" / "cells"));
}

/// Fails one sync of any thread with EIO. Later ones succeed, as they do after Linux has dropped the dirty pages.
class FailedSyncTest : public testing::Test {
 public:
  static int call_sync(long system_call, int descriptor) {
    if (sync_count++ != failing_sync_index) return static_cast<int>(syscall(system_call, descriptor));
    errno = EIO;
    return -1;
  }

 protected:
  /// Takes a new directory. Calls `start_counting` after its set-up, and returns true if it succeeded.
  using Attempt = std::function<bool(const fs::path& directory, const std::function<void()>& start_counting)>;

  /// Fails each sync of `attempt` in turn, and at last none.
  static void expect_every_failure_reported(const Attempt& attempt) {
    for (std::int64_t index = 0;; ++index) {
      const TemporaryDirectory directory;
      std::ofstream(directory.get_path() / "old") << "bytes";
      const bool has_succeeded = attempt(directory.get_path(), [index] { failing_sync_index = sync_count + index; });
      const bool has_sync_failed = sync_count > failing_sync_index.exchange(-1);
      EXPECT_NE(has_succeeded, has_sync_failed) << "sync " << index;
      if (has_sync_failed) continue;
      EXPECT_GT(index, 0) << "nothing was synced";
      return;
    }
  }

  static void expect_every_disk_failure_reported(
      const std::function<void(Disk&, Disk::WriteCallback)>& start_operation) {
    expect_every_failure_reported([&](const fs::path& directory, const auto& start_counting) {
      EventLoop loop;
      const auto disk = open_data_directory(loop, directory);
      start_counting();
      std::error_code result;
      start_operation(*disk, [&](std::error_code error) {
        result = error;
        loop.stop();
      });
      loop.run();
      return !result;
    });
  }

  const BufferChain data{Buffer::copy_from(std::vector<std::byte>(1))};
  static inline std::atomic<std::int64_t> sync_count = 0;
  static inline std::atomic<std::int64_t> failing_sync_index = -1;
};

TEST_F(FailedSyncTest, FailsAWrite) {
  expect_every_disk_failure_reported([&](Disk& disk, const auto& callback) { disk.write("new", 0, data, callback); });
}

TEST_F(FailedSyncTest, FailsEveryWriteThatSharesIt) {
  expect_every_disk_failure_reported([&](Disk& disk, const auto& callback) {
    disk.write("new", 0, data, [](std::error_code) {});
    disk.write("new", 1, data, callback);
  });
}

TEST_F(FailedSyncTest, FailsAReplacement) {
  expect_every_disk_failure_reported([&](Disk& disk, const auto& callback) { disk.replace("old", data, callback); });
}

TEST_F(FailedSyncTest, FailsARemoval) {
  expect_every_disk_failure_reported([](Disk& disk, const auto& callback) { disk.remove("old", callback); });
}

TEST_F(FailedSyncTest, FailsAnExport) {
  expect_every_failure_reported([](const fs::path& directory, const auto& start_counting) {
    start_counting();
    return !capture_error([&] { publish_output(directory / "old", directory / "new"); });
  });
}

TEST_F(FailedSyncTest, FailsTheOpeningOfADataDirectory) {
  expect_every_failure_reported([](const fs::path& directory, const auto& start_counting) {
    EventLoop loop;
    // The syncs of the existing parent directories come first, and may fail.
    const std::int64_t previous_count = sync_count;
    create_private_directory(directory);
    const std::int64_t parent_sync_count = sync_count - previous_count;
    start_counting();
    failing_sync_index += parent_sync_count;
    try {
      return open_data_directory(loop, directory) != nullptr;
    } catch (const Error&) {
      return false;
    }
  });
}

}  // namespace
}  // namespace nudge

extern "C" {

// The assembler name avoids a conflict with the inline wrapper of _FORTIFY_SOURCE.
int open_and_record(const char* path, int flags, ...) __asm__("open");
int open_and_record(const char* path, int flags, ...) {
  std::va_list arguments;
  va_start(arguments, flags);
  // NOLINTNEXTLINE(clang-analyzer-valist.Uninitialized): va_start has initialized it.
  const mode_t mode = (flags & O_CREAT) != 0 ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  if (nudge::FileSyncTest::record_open(path, flags)) return openat(AT_FDCWD, path, flags, mode);
  errno = EINVAL;
  return -1;
}

int fsync(int descriptor) {
  nudge::FileSyncTest::record_call("sync", descriptor);
  return nudge::FailedSyncTest::call_sync(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
  nudge::FileSyncTest::record_call("sync", descriptor);
  return nudge::FailedSyncTest::call_sync(SYS_fdatasync, descriptor);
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
