// Compares the copies of one segment, and decides which to complete or create.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "storage/messages.h"
#include "storage/placement.h"

namespace nudge {

/// Of some records of one step.
struct RecordSum {
  std::uint64_t record_count = 0;
  std::uint64_t digest = 0;  ///< See BatchLocation::digest.

  RecordSum& operator+=(const RecordSum& other) {
    record_count += other.record_count;
    digest += other.digest;
    return *this;
  }
  friend auto operator<=>(const RecordSum&, const RecordSum&) = default;
  NUDGE_FIELDS(record_count, digest)
};

/// The segment that a compaction would write, if its disk had the space.
struct BlockedCompaction {
  SegmentId output;
  std::uint64_t record_count = 0;  ///< Of the saved steps.
  NUDGE_FIELDS(output, record_count)
};

/// What one disk holds of a segment.
struct SegmentCopy {
  SegmentId segment;
  std::vector<Extent> intact_extents;
  bool is_from_repair = false;   ///< The writer did not choose this disk.
  std::uint64_t needed_end = 0;  ///< Of the last intact batch of a saved step. What follows needs no copies.
  Step last_step;                ///< The newest saved step.
  /// Of the steps that the round counts. Ends at the first missing or corrupt batch, to which later ones may refer.
  std::map<Step, RecordSum> record_sums;
  bool is_available =
      true;  ///< False on a stalled or failed disk. It is then no copy, and the last choice as a source.
  std::uint64_t record_count = 0;  ///< Of all saved steps, up to the first missing or corrupt batch.
  std::optional<BlockedCompaction> blocked_compaction;
  NUDGE_FIELDS(segment, intact_extents, is_from_repair, needed_end, last_step, record_sums, is_available, record_count,
               blocked_compaction)
};

/// What a copy adds to its segment, in ascending order of urgency.
enum class RepairPriority : std::uint8_t { kSurplusCopy, kFailureDomain, kThirdCopy, kSecondCopy };

/// Tells a holder to send its intact batches before `end_offset` that `target` lacks.
struct CopySegment {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kCopySegment);
  SegmentId segment;
  NodeId target;
  std::vector<Extent> target_extents;
  std::uint64_t end_offset = 0;
  Step last_step;
  RepairPriority priority = RepairPriority::kSurplusCopy;
  NUDGE_FIELDS(segment, target, target_extents, end_offset, last_step, priority)
};

/// Tells a holder to delete `segment`, because `output`, the result of its compaction, has 3 copies.
struct DeleteCompactedSegment {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kDeleteCompactedSegment);
  SegmentId segment;
  SegmentId output;
  NUDGE_FIELDS(segment, output)
};

struct RepairPlan {
  std::uint32_t copy_count = kReplicaCount;    ///< A lower bound for every needed batch, at most 3.
  std::uint32_t domain_count = kReplicaCount;  ///< The same for the failure domains of those copies.
  /// There are orders, or fewer than 3 complete copies are on members that stay.
  bool needs_repair = false;
  /// Unless it is 0, only stalled or failed disks hold some batches up to this step. The fields above omit those
  /// batches, whose records another segment may have too.
  Step last_unavailable_step;
  std::uint64_t missing_bytes = 0;                   ///< What the orders' targets lack.
  std::vector<std::pair<Rank, CopySegment>> orders;  ///< With the member that executes each.
  std::vector<std::pair<Rank, DeleteCompactedSegment>> deletions;
};

/// Plans 3 complete copies in as many failure domains as possible, and completes any other copy. `copies` are by
/// holder, and not empty. The same input gives the same targets, so a later round continues a copy.
[[nodiscard]] RepairPlan plan_repair(const View& view, const PlacementRing& ring,
                                     const std::map<Rank, SegmentCopy>& copies, const std::vector<NodeId>& unwritable);

using CopiesBySegment = std::map<SegmentId, std::map<Rank, SegmentCopy>>;

/// Removes the copies with a blocked compaction whose whole output is on a working disk. Returns them by that output.
[[nodiscard]] CopiesBySegment extract_uncompacted_copies(CopiesBySegment& copies_by_segment);

/// As plan_repair, for the output of a compaction. The `uncompacted_copies` count as copies of it, and are deleted once
/// that lowers neither the copy count nor the failure domain count.
[[nodiscard]] RepairPlan plan_compacted_repair(const View& view, const PlacementRing& ring,
                                               std::map<Rank, SegmentCopy> copies,
                                               const std::map<Rank, SegmentCopy>& uncompacted_copies,
                                               const std::vector<NodeId>& unwritable);

}  // namespace nudge
