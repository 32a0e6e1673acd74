// One node's share of the work on a step's part files: writing one, and reading some back.
#pragma once

#include "archive/archive_format.h"
#include "storage/record_tally.h"
#include "storage/replica_store.h"

namespace nudge {

/// Per node, while the run goes on. Its inverse is also the time that compression may spend to save an archived byte.
inline constexpr double kPartWriteBytesPerSecond = 32 << 20;

struct PartExtent {
  SegmentId segment;
  std::uint64_t size_bytes = 0;
  NUDGE_FIELDS(segment, size_bytes)
};

/// From the root to all members.
struct ArchiveRequest {
  enum class Kind : std::uint8_t { kProbeMount, kWritePart, kVerifyParts };

  Kind kind = Kind::kProbeMount;
  Step step;
  /// For kWritePart. Otherwise only the first replica of each segment that takes part writes its records.
  bool includes_all_copies = false;
  std::vector<PartExtent> parts;       ///< For kVerifyParts.
  bool is_tentative = false;           ///< For kProbeMount: kArchiveIdentityName is new, and may be withdrawn.
  std::vector<NodeId> excluded_nodes;  ///< Sorted. They neither write nor verify.

  [[nodiscard]] bool excludes(NodeId id) const { return std::ranges::binary_search(excluded_nodes, id); }
  NUDGE_FIELDS(kind, step, includes_all_copies, parts, is_tentative, excluded_nodes)
};

using NodeErrors = std::map<NodeId, std::string>;

struct ArchiveResult {
  std::vector<ArchivePart> parts;
  RecordTally tally;
  NodeErrors errors;
  std::vector<NodeId> readers;     ///< For kProbeMount: the nodes that can open kArchiveIdentityName.
  bool has_lost_identity = false;  ///< For kProbeMount: a node has opened that file before, and now cannot.

  void merge_result(ArchiveResult other);
  NUDGE_FIELDS(parts, tally, errors, readers, has_lost_identity)
};

using ArchiveResultCallback = std::function<void(ArchiveResult)>;

/// Writes at most one part, at a bounded rate while the run goes on, and reads every batch back. Deletes the part
/// after an error or if the epoch ends first.
void write_archive_part(StorageContext& context, const ReplicaStore& store, const ArchiveRequest& request,
                        ArchiveResultCallback callback);
/// Checks every byte of this node's share of `request.parts`, at a bounded rate while the run goes on.
void verify_archive_parts(StorageContext& context, const ArchiveRequest& request, ArchiveResultCallback callback);

}  // namespace nudge
