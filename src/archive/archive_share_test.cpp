#include "archive/archive_share.h"

#include <gmock/gmock.h>

#include <set>

namespace nudge {
namespace {

/// As under a lattice, the ids of all parts overlap.
ArchiveManifest create_interleaved_manifest(std::uint64_t part_count) {
  ArchiveManifest manifest;
  for (std::uint64_t part = 0; part < part_count; ++part) {
    manifest.parts.push_back(
        {.file_name = std::to_string(part),
         .batches = {{.offset = 0, .record_count = 20}, {.offset = 1, .record_count = 10 + part % 5}},
         .patches = {{part_count - part}, {1000000 - part}}});
  }
  return manifest;
}

TEST(ArchiveShare, GivesEachRecordOneReaderAndEachReaderFewParts) {
  constexpr std::uint32_t kPartCount = 100;
  const ArchiveManifest manifest = create_interleaved_manifest(kPartCount);
  for (const std::uint32_t reader_count : {1, 7, 99, 100, 101, 5000}) {
    std::set<std::tuple<std::string, std::uint64_t, std::uint64_t>> records;
    for (std::uint32_t reader = 0; reader < reader_count; ++reader) {
      std::set<std::string> parts;
      const std::size_t former_count = records.size();
      for (const auto& [file, begin_index, end_index] : select_share(manifest, {reader, reader_count})) {
        parts.insert(file.name);
        for (std::uint64_t index = begin_index; index < end_index; ++index)
          ASSERT_TRUE(records.emplace(file.name, file.batches.at(0).offset, index).second);
      }
      EXPECT_LE(parts.size(), kPartCount / reader_count + 3);
      EXPECT_NEAR(records.size() - former_count, 3200.0 / reader_count, 1);
    }
    EXPECT_EQ(records.size(), 3200);
  }
}

}  // namespace
}  // namespace nudge
