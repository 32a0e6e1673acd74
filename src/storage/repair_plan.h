// Compares the copies of one segment, and decides which to complete or create.
#pragma once

#include <map>
#include <vector>

#include "storage/messages.h"
#include "storage/placement.h"

namespace nudge {

/// What one disk holds of a segment.
struct SegmentCopy {
  SegmentId segment;
  std::vector<Extent> intact_extents;
  std::uint64_t needed_end = 0;  ///< Of the last intact batch of a saved step. What follows needs no copies.
  Step last_step;                ///< The newest saved step.
  std::map<Step, std::uint64_t> record_counts;  ///< Of the newest saved steps.
  NUDGE_FIELDS(segment, intact_extents, needed_end, last_step, record_counts)
};

/// Tells a holder to send its intact batches before `end_offset` that `target` lacks.
struct CopySegment {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kCopySegment);
  SegmentId segment;
  NodeId target;
  std::vector<Extent> target_extents;
  std::uint64_t end_offset = 0;
  Step last_step;
  NUDGE_FIELDS(segment, target, target_extents, end_offset, last_step)
};

struct RepairPlan {
  std::uint32_t copy_count = kReplicaCount;          ///< A lower bound for every needed batch, at most 3.
  bool needs_repair = false;                         ///< Fewer than 3 complete copies are on members that stay.
  std::vector<std::pair<Rank, CopySegment>> orders;  ///< With the member that executes each.
};

/// `copies` are by holder, and not empty. The same input gives the same targets, so a later round continues a copy.
[[nodiscard]] RepairPlan plan_repair(const View& view, const PlacementRing& ring,
                                     const std::map<Rank, SegmentCopy>& copies, const std::vector<NodeId>& unwritable);

}  // namespace nudge
