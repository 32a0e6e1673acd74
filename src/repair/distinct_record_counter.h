// Counts the distinct records of steps whose segments also hold the duplicates that a failure has left.
#pragma once

#include <map>
#include <vector>

#include "collective/tree_request.h"
#include "storage/replica_store.h"

namespace nudge {

/// The members with a working disk read the steps' metadata, and the tree merges the patch ids.
class DistinctRecordCounter {
 public:
  struct RecordCounts {
    std::map<Step, std::uint64_t> counts;
    bool is_partial = false;  ///< A disk has stalled or failed during the count, or a segment was replaced.
  };

  DistinctRecordCounter(StorageContext& context, const ReplicaStore& store);

  /// On the root, one call at a time. `steps` are sorted. A new epoch ends the call without a result.
  void count_records(std::vector<Step> steps, std::function<void(RecordCounts)> callback);

 private:
  struct PatchSets {
    std::map<Step, std::vector<PatchId>> patches;  ///< Sorted and distinct after merge_result.
    bool is_partial = false;
    void merge_result(const PatchSets& other);
    NUDGE_FIELDS(patches, is_partial)
  };
  struct Listing;

  void list_local_patches(const std::vector<Step>& steps, std::function<void(PatchSets)> callback);
  /// Reads the remaining batches of `listing` one after another, and then calls `callback`.
  void read_next_batch(const std::shared_ptr<Listing>& listing, const std::function<void()>& callback);

  StorageContext& context_;
  const ReplicaStore& store_;
  TreeRequest<std::vector<Step>, PatchSets, create_traits(StorageMessage::kListingRequest)> wave_;
};

}  // namespace nudge
