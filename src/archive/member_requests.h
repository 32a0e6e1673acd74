// What the root asks of all members of a running cluster, and one member's share of the work on a step's parts.
#pragma once

#include "archive/archive_parts.h"
#include "storage/replica_store.h"

namespace nudge {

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
void write_member_part(StorageContext& context, const ReplicaStore& store, const ArchiveRequest& request,
                       const ArchiveResultCallback& callback);
/// Checks every byte of this node's share of `request.parts`, at a bounded rate while the run goes on.
void verify_member_parts(StorageContext& context, const ArchiveRequest& request, const ArchiveResultCallback& callback);

}  // namespace nudge
