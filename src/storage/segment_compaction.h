// Frees the space of pruned steps that share a segment with saved ones.
#pragma once

#include <functional>
#include <optional>

#include "storage/retention.h"
#include "storage/segment_index.h"

namespace nudge {

/// The size of the batches of pruned steps.
[[nodiscard]] std::uint64_t count_pruned_bytes(const SegmentIndex& segment, const RetentionState& retention);
[[nodiscard]] bool has_saved_step(const SegmentIndex& segment, const RetentionState& retention);

/// The id of the segment that compact_segment writes. It determines that segment's bytes, so the holders of `source`
/// need not coordinate: their results are copies of one segment again.
[[nodiscard]] SegmentId compute_compacted_id(const SegmentIndex& source, const RetentionState& retention,
                                             std::uint64_t salvage_nonce = 0);
/// True if `file_name` is that of a segment with such an id.
[[nodiscard]] bool is_compacted_segment_name(const std::string& file_name);

/// Copies the records of the steps that are not pruned to a new segment on `disk`, and syncs and verifies it. Passes
/// its index, or nothing if a read or a write fails, which may leave a part of the file. `source` is not deleted.
/// With a nonzero `salvage_nonce`, it skips the records with a wrong checksum, and the new id is unique to the nonce.
void compact_segment(Disk& disk, const SegmentIndex& source, const RetentionState& retention,
                     std::uint64_t salvage_nonce, std::function<void(std::optional<SegmentIndex>)> callback);

}  // namespace nudge
