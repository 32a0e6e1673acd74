#include "repair/distinct_record_counter.h"

#include <algorithm>

#include "storage/join.h"

namespace nudge {
namespace {

/// A member then answers with what it has read, so that a hanging disk does not stop the audit.
constexpr Duration kMetadataReadTimeout = std::chrono::seconds(5);

}  // namespace

void DistinctRecordCounter::PatchSets::merge_result(const PatchSets& other) {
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
    RecordCounts counts;
    for (const auto& [step, ids] : sets.patches) counts[step] = ids.size();
    callback(std::move(counts));
  });
}

void DistinctRecordCounter::list_local_patches(const std::vector<Step>& steps,
                                               std::function<void(PatchSets)> callback) {
  if (!store_.get_disk_problem().empty()) return callback({});
  std::vector<std::pair<SegmentId, BatchLocation>> batches;
  for (const auto& [id, segment] : store_.get_segments()) {
    for (const BatchLocation& batch : segment.get_batches()) {
      if (batch.record_count > 0 && std::ranges::binary_search(steps, batch.step) &&
          covers_extent(segment.get_intact_extents(), {0, batch.get_end_offset()})) {
        batches.emplace_back(id, batch);
      }
    }
  }
  struct Listing {
    std::function<void(PatchSets)> callback;
    PatchSets sets;
  };
  const auto listing = std::make_shared<Listing>(Listing{std::move(callback)});
  const auto finish_listing = [listing] {
    if (listing->callback) std::exchange(listing->callback, {})(std::exchange(listing->sets, {}));
  };
  context_.platform.clock.start_timer(kMetadataReadTimeout, finish_listing);
  const auto join = create_join(batches.size(), finish_listing);
  const ReadFunction read = store_.create_read_function();
  for (const auto& [id, batch] : batches) {
    read(format_segment_name(id), batch.get_metadata_offset(), batch.metadata_bytes,
         [listing, join, id = id, batch = batch](const Buffer& bytes) {
           const BatchMetadata metadata = decode_batch_metadata(id, batch, bytes).value_or(BatchMetadata{});
           for (const StoredRecord& record : metadata.records)
             listing->sets.patches[batch.step].push_back(record.patch);
           join();
         });
  }
}

}  // namespace nudge
