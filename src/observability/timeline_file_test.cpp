#include "observability/timeline_file.h"

#include <gmock/gmock.h>

#include <fstream>

#include "base/testing/mutation.h"
#include "base/testing/temporary_directory.h"

namespace nudge {
namespace {

Buffer create_timeline_file() {
  SavedTimeline saved{.timeline = {"n00", 2}};
  for (int second = 0; second < 10; ++second) {
    saved.timeline.readings.push_back(
        {.time = std::chrono::seconds(second), .task_cpu_time = std::chrono::seconds(second)});
    saved.totals.add_commit(1, 1000, {});
    saved.totals.add_commit_gap(std::chrono::milliseconds(second));
  }
  return flatten_chain(encode_timeline_file(saved));
}

/// Returns the timelines of a directory whose file has `content`, and the warnings.
std::pair<std::vector<SavedTimeline>, std::string> read_content(const std::filesystem::path& directory,
                                                                const Buffer& content) {
  std::ofstream(directory / kTimelineFileName, std::ios::binary)
      .write(reinterpret_cast<const char*>(content.data()), static_cast<std::streamsize>(content.size()));
  testing::internal::CaptureStderr();
  std::vector<SavedTimeline> timelines = read_timeline_files({directory});
  return {std::move(timelines), testing::internal::GetCapturedStderr()};
}

TEST(TimelineFile, KeepsItsContent) {
  const TemporaryDirectory directory;
  const Buffer content = create_timeline_file();
  const auto [timelines, warnings] = read_content(directory.get_path(), content);
  ASSERT_EQ(timelines.size(), 1);
  EXPECT_EQ(flatten_chain(encode_timeline_file(timelines.front())), content);
  EXPECT_EQ(warnings, "");
}

TEST(TimelineFile, FuzzedFileIsSkippedWithAWarning) {
  const TemporaryDirectory directory;
  const Buffer original = create_timeline_file();
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 500; ++iteration) {
    const Buffer content =
        iteration % 4 == 0 ? original.slice(0, random() % original.size()) : mutate_bytes(original, random);
    if (content == original) continue;
    const auto [timelines, warnings] = read_content(directory.get_path(), content);
    ASSERT_EQ(timelines.size(), 0) << "iteration " << iteration;
    ASSERT_THAT(warnings, testing::HasSubstr("warning: skipping"));
  }
}

}  // namespace
}  // namespace nudge
