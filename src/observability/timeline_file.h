// The file in which a node leaves its timeline and the run's totals when an invocation ends.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "telemetry/run_totals.h"
#include "telemetry/timeline.h"

namespace nudge {

inline constexpr const char* kTimelineFileName = "timeline";

/// The times are relative to the end of the invocation.
struct SavedTimeline {
  NodeTimeline timeline;
  RunTotals totals;
  std::chrono::system_clock::time_point write_time;  ///< Of the file.
  NUDGE_FIELDS(timeline, totals)
};

[[nodiscard]] BufferChain encode_timeline_file(const SavedTimeline& saved);
/// Looks in `directories` and their subdirectories. Skips, with a warning, files of another version or damaged ones.
[[nodiscard]] std::vector<SavedTimeline> read_timeline_files(const std::vector<std::filesystem::path>& directories);

}  // namespace nudge
