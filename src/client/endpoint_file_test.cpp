#include "client/endpoint_file.h"

#include <gtest/gtest.h>

#include "base/testing/temporary_directory.h"

namespace nudge {
namespace {

namespace fs = std::filesystem;

TEST(EndpointFile, ExcludesAnOfflineWriter) {
  const TemporaryDirectory directory;
  const EndpointFile file(directory.get_path());
  EXPECT_THROW(std::ignore = lock_stopped_directory(directory.get_path()), Error);
}

TEST(EndpointFile, OfflineWriterExcludesOthersAndPublishesNoAddress) {
  const TemporaryDirectory directory;
  EndpointFile(directory.get_path()).publish({{"host:1"}});
  const FileHandle lock = lock_stopped_directory(directory.get_path());
  EXPECT_THROW(EndpointFile{directory.get_path()}, Error);
  EXPECT_THROW(std::ignore = lock_stopped_directory(directory.get_path()), Error);
  EXPECT_FALSE(find_endpoints({directory.get_path()}).is_in_use);
  EXPECT_EQ(read_endpoints(directory.get_path()).addresses, std::vector<Address>{"host:1"});
}

TEST(EndpointFile, HardLinkedSnapshotHasItsOwnLocks) {
  const TemporaryDirectory directory;
  const fs::path original = directory.get_path() / "original";
  const fs::path snapshot = directory.get_path() / "snapshot";
  EndpointFile file(original);
  file.publish({{"host:1"}});
  fs::copy(original, snapshot, fs::copy_options::create_hard_links | fs::copy_options::recursive);
  EXPECT_THROW(std::ignore = lock_stopped_directory(original), Error);
  EXPECT_NO_THROW(std::ignore = lock_stopped_directory(snapshot));
  EXPECT_EQ(read_endpoints(snapshot).addresses, std::vector<Address>{"host:1"});
  EXPECT_NO_THROW(EndpointFile{snapshot});
  EXPECT_TRUE(is_directory_in_use(original));
}

TEST(EndpointFile, KeepsAHardLinkedFileThatAWriterHasLocked) {
  const TemporaryDirectory directory;
  const FileHandle lock = lock_stopped_directory(directory.get_path());
  fs::create_hard_link(directory.get_path() / "endpoints.json", directory.get_path() / "link");
  EXPECT_THROW(EndpointFile{directory.get_path()}, Error);
  EXPECT_EQ(lock.count_hard_links(), 2);
}

}  // namespace
}  // namespace nudge
