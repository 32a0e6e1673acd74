// The files through which nodes that have stopped without a quorum agree on the state of their log.
#pragma once

#include "archive/archive_format.h"

namespace nudge {

/// The subdirectory of the archive that has the stop records.
inline constexpr const char* kStopRecordDirectory = "stops";

/// What the log of a stopped node says, or the merged logs of several.
struct StopRecord {
  LogPosition position;
  RunStatus status;  ///< With the last logged step.
  RunSettings settings;
  Variables variables;                ///< The end steps of the retention state include the node's EndMarks.
  std::vector<CommitRecord> commits;  ///< The last ones, for the nodes that lack them. Consecutive.

  /// Takes the last step of either record, the variables of the later log, and the end steps of both. Ignores a
  /// record of an earlier generation of the log.
  void merge_record(const StopRecord& other);
  NUDGE_FIELDS(position, status.state, status.reason, status.committed_step, status.coordinator, settings, variables,
               commits)
};

struct StopRecordFile {
  std::string name;  ///< Within kStopRecordDirectory. It is derived from the content, so equal records share a file.
  BufferChain content;
};

[[nodiscard]] StopRecordFile encode_stop_record(RunId run_id, const StopRecord& record);
/// True if `name` is that of a record of `run_id` whose last step is `min_step` or later.
[[nodiscard]] bool is_stop_record_name(const std::string& name, RunId run_id, Step min_step);
/// Nothing if `file` is corrupt, or has another format version.
[[nodiscard]] std::optional<StopRecord> decode_stop_record(RunId run_id, const std::string& name, const Buffer& file);

}  // namespace nudge
