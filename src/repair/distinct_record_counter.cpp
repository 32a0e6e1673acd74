#include "repair/distinct_record_counter.h"

#include <algorithm>

#include "storage/join.h"

namespace nudge {
namespace {

/// The writes of new steps wait behind at most this many reads.
constexpr std::size_t kConcurrentReadCount = 8;

}  // namespace

struct DistinctRecordCounter::Listing {
  std::vector<std::pair<SegmentId, BatchLocation>> batches;  ///< Not read yet.
  PatchSets sets;
};

void DistinctRecordCounter::PatchSets::merge_result(const PatchSets& other) {
  is_partial |= other.is_partial;
  for (const auto& [step, other_ids] : other.patches) {
    std::vector<PatchId>& ids = patches[step];
    const auto middle = ids.insert(ids.end(), other_ids.begin(), other_ids.end());
    if (!std::is_sorted(middle, ids.end())) std::sort(middle, ids.end());
    std::ranges::inplace_merge(ids, middle);
    ids.erase(std::ranges::unique(ids).begin(), ids.end());
  }
}

DistinctRecordCounter::DistinctRecordCounter(StorageContext& context, const ReplicaStore& store)
    : context_(context),
      store_(store),
      wave_(context.messenger, context.tree,
            [this](const std::vector<Step>& steps, auto callback) { list_local_patches(steps, std::move(callback)); }) {
}

void DistinctRecordCounter::count_records(std::vector<Step> steps, std::function<void(RecordCounts)> callback) {
  if (steps.empty()) return callback({});
  wave_.send_request(std::move(steps), [callback = std::move(callback)](const PatchSets& sets) {
    RecordCounts result{.is_partial = sets.is_partial};
    for (const auto& [step, ids] : sets.patches) result.counts[step] = ids.size();
    callback(std::move(result));
  });
}

void DistinctRecordCounter::list_local_patches(const std::vector<Step>& steps,
                                               std::function<void(PatchSets)> callback) {
  if (!store_.get_disk_problem().empty()) return callback({});
  const auto listing = std::make_shared<Listing>();
  for (const auto& [id, segment] : store_.get_segments()) {
    for (const BatchLocation& batch : segment.get_batches()) {
      if (batch.record_count > 0 && std::ranges::binary_search(steps, batch.step) &&
          covers_extent(segment.get_intact_extents(), {0, batch.get_end_offset()})) {
        listing->batches.emplace_back(id, batch);
      }
    }
  }
  const auto join = create_join(kConcurrentReadCount,
                                [listing, callback = std::move(callback)] { callback(std::move(listing->sets)); });
  for (std::size_t index = 0; index < kConcurrentReadCount; ++index) read_next_batch(listing, join);
}

void DistinctRecordCounter::read_next_batch(const std::shared_ptr<Listing>& listing,
                                            const std::function<void()>& callback) {
  if (listing->batches.empty()) return callback();
  const SegmentId id = listing->batches.back().first;
  const BatchLocation batch = listing->batches.back().second;
  listing->batches.pop_back();
  const auto add_patches = [=, this](const Buffer& bytes) {
    if (const std::optional<BatchMetadata> metadata = decode_batch_metadata(id, batch, bytes)) {
      for (const StoredRecord& record : metadata->records) listing->sets.patches[batch.step].push_back(record.patch);
    } else {
      listing->sets.is_partial |= !store_.get_disk_problem().empty() || store_.find_segment(id) == nullptr;
    }
    read_next_batch(listing, callback);
  };
  // A slow disk gets as long as it needs, and a hanging one does not stop the audit.
  store_.create_read_function(true)(format_segment_name(id), batch.get_metadata_offset(), batch.metadata_bytes,
                                    context_.bind_to_epoch(add_patches));
}

}  // namespace nudge
