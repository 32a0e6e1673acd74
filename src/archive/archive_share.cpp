#include "archive/archive_share.h"

#include <algorithm>

namespace nudge {

std::vector<BatchSlice> select_share(ArchiveManifest manifest, RecordShare share) {
  std::ranges::stable_sort(manifest.parts, {}, [](const ArchivePart& part) { return part.patches.first; });
  std::uint64_t record_count = 0;
  for (const ArchivePart& part : manifest.parts) {
    for (const BatchLocation& batch : part.batches) record_count += batch.record_count;
  }
  const auto [begin_index, end_index] = share.find_indices(record_count);
  std::vector<BatchSlice> slices;
  std::uint64_t batch_index = 0;  // Of the batch's first record.
  for (const SegmentFile& part : select_parts(manifest, kAllPatches)) {
    for (const BatchLocation& batch : part.batches) {
      const std::uint64_t begin = std::max(begin_index, batch_index);
      const std::uint64_t end = std::min(end_index, batch_index + batch.record_count);
      if (begin < end)
        slices.push_back({{part.name, part.id, part.copy_index, {batch}}, begin - batch_index, end - batch_index});
      batch_index += batch.record_count;
    }
  }
  return slices;
}

}  // namespace nudge
