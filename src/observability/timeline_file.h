// The file in which a node leaves its timeline and the run's totals when an invocation ends, or is stopped
// during a pause.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "consensus/resume_point.h"
#include "telemetry/run_totals.h"
#include "telemetry/timeline.h"

namespace nudge {

inline constexpr const char* kTimelineFileName = "timeline";

/// The times are relative to the writing of the file.
struct SavedTimeline {
  NodeTimeline timeline;
  RunTotals totals;
  std::optional<Generation> resumed_generation;      ///< Of the ResumePoint, which identifies the invocation.
  std::chrono::system_clock::time_point write_time;  ///< Of the file.
  NUDGE_FIELDS(timeline, totals, resumed_generation)
};

/// See SavedTimeline::resumed_generation.
[[nodiscard]] std::optional<Generation> find_resumed_generation(const Variables& variables);
[[nodiscard]] BufferChain encode_timeline_file(const SavedTimeline& saved);
/// Looks in `directories` and their subdirectories. Skips, with a warning, files of another version or damaged ones.
[[nodiscard]] std::vector<SavedTimeline> read_timeline_files(const std::vector<std::filesystem::path>& directories);

}  // namespace nudge
