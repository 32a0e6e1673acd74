#include "storage/record_tally.h"

#include <numeric>

namespace nudge {

void RecordTally::add_record(const ListedRecord& record) {
  *this += {record.summary.token, record.summary.hash, 1, record.size_bytes};
}

RecordTally& RecordTally::operator+=(const RecordTally& other) {
  token_sum += other.token_sum;
  digest += other.digest;
  record_count += other.record_count;
  size_bytes += other.size_bytes;
  return *this;
}

ListedRecord summarize_record(const PatchRecord& record) {
  return {{record.patch, record.token, record.hash}, std::reduce(record.block_sizes.begin(), record.block_sizes.end())};
}

std::string describe_loss(const CommitRecord& commit, std::uint64_t listed_count,
                          const std::vector<PatchId>& corrupt_patches) {
  std::vector<std::string> causes;
  if (listed_count < commit.patch_count) {
    causes.push_back(fmt::format("{} of its {} records are on no available disk", commit.patch_count - listed_count,
                                 commit.patch_count));
  }
  if (!corrupt_patches.empty()) {
    causes.push_back(fmt::format("no available copy is intact for patch {}", fmt::join(corrupt_patches, ", ")));
  }
  if (causes.empty()) {
    causes.push_back(fmt::format("its {} stored records do not sum to the committed digest {} of {} records",
                                 listed_count, format_hex(commit.digest), commit.patch_count));
  }
  return fmt::format("step {} is incomplete: {}", commit.step, fmt::join(causes, ", and "));
}

}  // namespace nudge
