// Copies one node's share of a step to the archive.
#pragma once

#include "storage/archive_format.h"
#include "storage/record_tally.h"
#include "storage/replica_store.h"

namespace nudge {

struct ArchiveRequest {
  Step step;
  /// Otherwise only the first replica of each segment that is still a member writes its records.
  bool includes_all_copies = false;
  NUDGE_FIELDS(step, includes_all_copies)
};

struct ArchiveResult {
  std::vector<ArchivePart> parts;
  RecordTally tally;
  std::string error;  ///< The first one.

  void merge_result(ArchiveResult other);
  NUDGE_FIELDS(parts, tally, error)
};

/// Writes at most one part, at a bounded rate while the run goes on, and reads every batch back. Deletes the part
/// after an error or if the epoch ends first.
void write_archive_part(StorageContext& context, const ReplicaStore& store, const ArchiveRequest& request,
                        std::function<void(ArchiveResult)> callback);

}  // namespace nudge
