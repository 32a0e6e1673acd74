// Sums over a set of records, which show whether the set is a whole step.
#pragma once

#include <string>
#include <vector>

#include "storage/step_catalog.h"

namespace nudge {

struct RecordTally {
  Token token_sum;
  Hash128 digest;
  std::uint64_t record_count = 0;
  std::uint64_t size_bytes = 0;

  void add_record(const ListedRecord& record);
  RecordTally& operator+=(const RecordTally& other);
  [[nodiscard]] bool matches_commit(const CommitRecord& commit) const {
    return token_sum == kTotalToken && digest == commit.digest && record_count == commit.patch_count;
  }
  NUDGE_FIELDS(token_sum, digest, record_count, size_bytes)
};

[[nodiscard]] ListedRecord summarize_record(const PatchRecord& record);

/// Says what the step lacks, given the number of its `listed` records, of which `corrupt_patches` have no intact copy.
[[nodiscard]] std::string describe_loss(const CommitRecord& commit, std::uint64_t listed_count,
                                        const std::vector<PatchId>& corrupt_patches);

}  // namespace nudge
