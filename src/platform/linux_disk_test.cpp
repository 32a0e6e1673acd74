#include "platform/linux_disk.h"

#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <fstream>

#include "base/testing/temporary_directory.h"
#include "platform/directory.h"

namespace nudge {
namespace {

namespace fs = std::filesystem;

Buffer create_pattern(std::size_t size_bytes, unsigned seed) {
  Buffer buffer = Buffer::allocate(size_bytes);
  for (std::byte& byte : buffer.get_mutable_bytes()) byte = static_cast<std::byte>((seed = seed * 69069 + 1) >> 24U);
  return buffer;
}

void expect_success(std::error_code error) { EXPECT_FALSE(error) << error.message(); }

TEST(LinuxDisk, RecognizesCopiesOfAReplacedFile) {
  const TemporaryDirectory directory;
  if (::setxattr(directory.get_path().c_str(), "user.probe", "", 0, 0) != 0) GTEST_SKIP() << "needs user attributes";
  EventLoop loop;
  const auto disk = open_data_directory(loop, directory.get_path());
  disk->replace("original", {create_pattern(10, 1)}, [&](std::error_code) { loop.stop(); });
  loop.run();
  const std::string command =
      fmt::format("cd '{}' && cp original plain && cp --archive original exact && mv original moved",
                  directory.get_path().string());
  ASSERT_EQ(std::system(command.c_str()), 0);
  EXPECT_TRUE(disk->is_copy("plain"));
  EXPECT_TRUE(disk->is_copy("exact"));
  EXPECT_FALSE(disk->is_copy("moved"));
  EXPECT_FALSE(disk->is_copy("missing"));
}

TEST(LinuxDisk, AppliesAlignedAndUnalignedOperationsInOrder) {
  const TemporaryDirectory directory;
  EventLoop loop;
  const auto disk = open_data_directory(loop, directory.get_path() / "parent" / "node");
  const Buffer expected = create_pattern((9 << 20) + 5000, 1);
  disk->write("file", 0, {expected.slice(0, 100), expected.slice(100, (9 << 20) - 100)}, expect_success);
  disk->write("file", 9 << 20, {expected.slice(9 << 20, 5000)}, expect_success);
  disk->write("replaced", 0, {expected.slice(0, 8192)}, expect_success);
  disk->replace("replaced", {expected.slice(7, 3)}, expect_success);
  disk->write("replaced", 3, {expected.slice(10, 1)}, expect_success);
  disk->write("removed", 0, {expected.slice(0, 1)}, expect_success);
  disk->remove("removed", expect_success);
  disk->read("removed", 0, 1,
             [](std::error_code error, const Buffer&) { EXPECT_EQ(error, std::errc::no_such_file_or_directory); });
  Buffer actual;
  disk->read("file", 0, 20 << 20, [&](std::error_code, Buffer bytes) {
    actual = std::move(bytes);
    loop.stop();
  });
  loop.run();

  EXPECT_EQ(actual, expected);
  EXPECT_EQ(disk->read_blocking("replaced", 0, 100), expected.slice(7, 4));
  EXPECT_THAT(disk->list_files(),
              testing::ElementsAre(testing::FieldsAre("file", expected.size()), testing::FieldsAre("replaced", 4)));
  EXPECT_GT(disk->get_free_bytes(), 0);
}

TEST(LinuxDisk, WritesAlignedPiecesInPlace) {
  const TemporaryDirectory directory;
  EventLoop loop;
  const auto disk = open_data_directory(loop, directory.get_path());
  Buffer pages = Buffer::allocate(4 * 4096UL, 4096);
  std::ranges::copy(create_pattern(pages.size(), 1).get_bytes(), pages.get_mutable_bytes().begin());
  const BufferChain data{pages.slice(8192, 4096), pages.slice(12288, 4096), pages.slice(0, 8192)};
  disk->write("file", 4096, data, [&](std::error_code error) {
    expect_success(error);
    loop.stop();
  });
  loop.run();
  EXPECT_EQ(disk->read_blocking("file", 4096, 1 << 20), flatten_chain(data));
}

TEST(LinuxDisk, RejectedBytesFailOnlyTheirOwnWrite) {
  for (const bool runs_after_write : {false, true}) {
    const TemporaryDirectory directory;
    EventLoop loop;
    const auto disk = open_data_directory(loop, directory.get_path());
    const Buffer page = create_pattern(4096, 1);
    std::vector<std::error_code> errors;
    for (std::uint64_t index = 0; index < 3; ++index) {
      disk->write_verified("file", 4096 * index, {page},
                           {[=](const BufferChain&) { return index != 1; }, runs_after_write},
                           [&](std::error_code error) {
                             errors.push_back(error);
                             if (errors.size() == 3) loop.stop();
                           });
    }
    loop.run();
    EXPECT_THAT(errors, testing::ElementsAre(std::error_code(), std::errc::illegal_byte_sequence, std::error_code()));
    EXPECT_EQ(disk->read_blocking("file", 4096, 4096) == page, runs_after_write);
    EXPECT_EQ(disk->read_blocking("file", 8192, 4096), page);
  }
}

TEST(DirectoryWriter, ReusesARecycledFileAndReleasesWhatIsLeft) {
  const TemporaryDirectory directory;
  const fs::path& path = directory.get_path();
  DirectoryWriter writer(path);
  for (const char* name : {"a.segment", "b.segment"}) writer.write_file(name, 0, {create_pattern(12288, 1)});
  for (const char* name : {"a.segment", "b.segment", "missing.segment"}) writer.recycle_file(name);
  EXPECT_FALSE(fs::exists(path / "a.segment"));
  for (const char* name : {"control.log", "c.segment"}) writer.write_file(name, 0, {create_pattern(4096, 2)});
  EXPECT_EQ(fs::file_size(path / "control.log"), 4096);
  EXPECT_EQ(fs::file_size(path / "c.segment"), 12288);
  EXPECT_EQ(writer.count_spare_bytes(), 12288 + 8192);

  writer.release_spare_space();
  EXPECT_EQ(read_file_range(path / "c.segment", 0, 12288), create_pattern(4096, 2));
  EXPECT_EQ(std::distance(fs::directory_iterator(path), {}), 2);
}

TEST(DirectoryWriter, ReuseLeavesAHardLinkedSnapshotUnchanged) {
  const TemporaryDirectory directory;
  DirectoryWriter writer(directory.get_path());
  writer.write_file("a.segment", 0, {create_pattern(4096, 1)});
  fs::create_hard_link(directory.get_path() / "a.segment", directory.get_path() / "snapshot");
  writer.recycle_file("a.segment");
  writer.write_file("b.segment", 0, {create_pattern(4096, 2)});
  EXPECT_EQ(read_file_range(directory.get_path() / "snapshot", 0, 4096), create_pattern(4096, 1));
}

TEST(DirectoryWriter, AppendToAHardLinkedFileCopiesItInParts) {
  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "a.segment";
  const Buffer part = create_pattern((1 << 20) + 1, 1);
  constexpr std::uint64_t kPartCount = 128;
  DirectoryWriter writer(directory.get_path());
  for (std::uint64_t index = 0; index < kPartCount; ++index)
    writer.write_file("a.segment", index * part.size(), {part});
  fs::create_hard_link(path, directory.get_path() / "snapshot");

  // Each read is one system call, whatever its size.
  const auto count_read_calls = [] {
    std::ifstream statistics("/proc/thread-self/io");
    std::string key;
    std::uint64_t count = 0;
    while (statistics >> key >> count && key != "syscr:") {
    }
    return count;
  };
  const std::uint64_t former_count = count_read_calls();
  writer.write_file("a.segment", kPartCount * part.size(), {part});
  if (former_count > 0) {
    EXPECT_GE(count_read_calls() - former_count, kPartCount / 4);
  }
  EXPECT_EQ(fs::file_size(directory.get_path() / "snapshot"), kPartCount * part.size());
  for (std::uint64_t index = 0; index <= kPartCount; ++index)
    ASSERT_EQ(read_file_range(path, index * part.size(), part.size()), part);
}

TEST(DirectoryWriter, WritesNothingToADirectoryThatAnotherUserHasPutInItsPlace) {
  if (::geteuid() != 0) GTEST_SKIP() << "chown needs root";
  const TemporaryDirectory parent;
  const fs::path path = parent.get_path() / "data";
  create_private_directory(path);
  DirectoryWriter writer(path);
  fs::rename(path, parent.get_path() / "moved");
  fs::create_directory(path);
  DirectoryWriter(path).write_file("a.segment", 0, {});
  for (const fs::path& owned : {path, path / "a.segment"}) ASSERT_EQ(::chown(owned.c_str(), 12345, 12345), 0);

  const BufferChain data{create_pattern(4096, 1)};
  EXPECT_THROW(writer.write_file("a.segment", 0, data), std::system_error);
  EXPECT_THROW(writer.write_scratch_file("a.segment", data), std::system_error);
  EXPECT_THROW(writer.replace_file("control.log", data), std::system_error);
  EXPECT_EQ(fs::file_size(path / "a.segment"), 0);
}

TEST(LinuxDisk, ScratchFilesLastOnlyAsLongAsTheirProcess) {
  const TemporaryDirectory directory;
  std::ofstream(directory.get_path() / "former.nudge-scratch") << "text";
  EventLoop loop;
  auto disk = open_data_directory(loop, directory.get_path());
  EXPECT_TRUE(disk->list_files().empty());
  const auto create_data = [] { return BufferChain{create_pattern(10, 1), create_pattern(5000, 2)}; };
  disk->write_scratch("own.nudge-scratch", create_data, [&](std::error_code) { loop.stop(); });
  loop.run();
  EXPECT_EQ(disk->read_blocking("own.nudge-scratch", 0, 1 << 20), flatten_chain(create_data()));
  disk.reset();
  EXPECT_TRUE(fs::is_empty(directory.get_path()));
}

TEST(LinuxDisk, DataDirectoryIsPrivateAndLocked) {
  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "node";
  EventLoop loop;
  auto disk = open_data_directory(loop, path);
  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_all);
  EXPECT_THAT([&] { return open_data_directory(loop, path); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("in use")));
  EXPECT_TRUE(open_directory_read_only(path)->list_files().empty());
  disk.reset();
  EXPECT_NO_THROW(disk = open_data_directory(loop, path));
}

TEST(LinuxDisk, RefusesUnusableDirectory) {
  const TemporaryDirectory directory;
  std::ofstream(directory.get_path() / "file") << "text";
  EventLoop loop;
  EXPECT_THAT([&] { return open_data_directory(loop, directory.get_path() / "file" / "node"); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("is not writable")));
  EXPECT_THROW(static_cast<void>(open_directory_read_only(directory.get_path() / "missing")), Error);
}

TEST(LinuxDisk, ArchiveThatDisappearsIsNotCreatedAgain) {
  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "archive";
  EventLoop loop;
  create_shared_directory(path);
  const auto archive = open_archive_directory(loop, path);
  archive->write("step/part", 0, {create_pattern(4096, 1)}, [&](std::error_code error) {
    expect_success(error);
    EXPECT_EQ(fs::remove_all(path), 3);
    archive->write("step/part", 0, {create_pattern(4096, 1)}, [&](std::error_code second_error) {
      EXPECT_EQ(second_error, std::errc::no_such_file_or_directory);
      loop.stop();
    });
  });
  loop.run();
  EXPECT_FALSE(fs::exists(path));
}

TEST(LinuxDisk, ArchiveFollowsTheUmask) {
  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "archive";
  const mode_t former_umask = ::umask(0027);
  EventLoop loop;
  create_shared_directory(path);
  const auto archive = open_archive_directory(loop, path);
  archive->write("step/part", 0, {create_pattern(4096, 1)}, expect_success);
  archive->replace("manifest", {create_pattern(10, 1)}, [&](std::error_code) { loop.stop(); });
  loop.run();
  ::umask(former_umask);
  for (const char* name : {".", "step"})
    EXPECT_EQ(fs::status(path / name).permissions() & fs::perms::all, fs::perms{0750});
  for (const char* name : {"manifest", "step/part"}) EXPECT_EQ(fs::status(path / name).permissions(), fs::perms{0640});
}

TEST(SequentialReader, KeepsAFileOpenOnlyForReadsThatContinueTheLast) {
  const TemporaryDirectory directory;
  DirectoryWriter(directory.get_path()).replace_file("part", {create_pattern(300, 1)});
  const fs::path path = directory.get_path() / "part";
  SequentialReader reader;
  EXPECT_EQ(reader.read_range(path, 0, 100).size(), 100);
  fs::remove(path);
  EXPECT_EQ(reader.read_range(path, 100, 100), create_pattern(300, 1).slice(100, 100));
  EXPECT_THROW(static_cast<void>(reader.read_range(path, 199, 1)), std::system_error);
}

TEST(LinuxDisk, HangingArchiveBlocksNeitherCallerNorDestructor) {
  const TemporaryDirectory directory;
  // Opening a FIFO blocks like a file system whose server does not answer.
  ASSERT_EQ(::mkfifo((directory.get_path() / "fifo").c_str(), 0600), 0);
  EventLoop loop;
  auto archive = open_archive_directory(loop, directory.get_path(), std::chrono::milliseconds(10));
  EXPECT_THAT([&] { return archive->read_blocking("fifo", 0, 1); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("fifo has not answered for 0.01 s")));
  archive->read("fifo", 0, 1, [](std::error_code, const Buffer&) { ADD_FAILURE(); });
  archive.reset();
}

TEST(LinuxDisk, ReadsOfAHangingArchiveShareOneTimeout) {
  const TemporaryDirectory directory;
  ASSERT_EQ(::mkfifo((directory.get_path() / "hung").c_str(), 0600), 0);
  EventLoop loop;
  const auto archive = open_archive_directory(loop, directory.get_path(), std::chrono::milliseconds(10));
  const auto read_file = [&] { return archive->read_blocking("hung", 0, 1); };
  EXPECT_THAT(read_file, testing::ThrowsMessage<Error>(testing::HasSubstr("has not answered for")));
  EXPECT_THAT(read_file, testing::ThrowsMessage<Error>(testing::HasSubstr("has not answered an earlier call")));
}

TEST(LinuxDisk, WriteToADeletedFileFailsWhetherItIsOpenOrClosed) {
  for (const bool is_archive : {false, true}) {
    const TemporaryDirectory directory;
    EventLoop loop;
    const auto disk = is_archive ? open_archive_directory(loop, directory.get_path())
                                 : open_data_directory(loop, directory.get_path());
    disk->write("file", 0, {create_pattern(4096, 1)}, [&](std::error_code error) {
      expect_success(error);
      EXPECT_TRUE(fs::remove(directory.get_path() / "file"));
      disk->write("file", 4096, {create_pattern(4096, 2)}, [&](std::error_code second_error) {
        EXPECT_EQ(second_error, std::errc::no_such_file_or_directory);
        loop.stop();
      });
    });
    loop.run();
  }
}

}  // namespace
}  // namespace nudge
