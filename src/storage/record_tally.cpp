#include "storage/record_tally.h"

#include <fmt/ranges.h>
#include <numeric>

#include "storage/patch_gaps.h"

namespace nudge {
namespace {

std::string format_gap(const PatchGap& gap) {
  if (!gap.next_patch) {
    if (!gap.previous_patch) return "0 and later";
    return fmt::format("{} and later (ids above {})", gap.begin_index, *gap.previous_patch);
  }
  std::string text = fmt::format("{}", gap.begin_index);
  if (gap.end_index > gap.begin_index + 1) text += fmt::format(" to {}", gap.end_index - 1);
  if (!gap.previous_patch) return fmt::format("{} (ids below {})", text, *gap.next_patch);
  return fmt::format("{} (ids between {} and {})", text, *gap.previous_patch, *gap.next_patch);
}

}  // namespace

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

std::string describe_missing_count(const CommitRecord& commit, std::uint64_t listed_count) {
  return fmt::format("step {} is incomplete: {} of its {} records are on no available disk", commit.step,
                     commit.patch_count - listed_count, commit.patch_count);
}

std::string describe_loss(const CommitRecord& commit, const std::vector<RecordSummary>& listing,
                          const std::vector<PatchId>& corrupt_patches) {
  const std::string corruption = fmt::format("available copy is intact for patch {}", fmt::join(corrupt_patches, ", "));
  if (listing.size() < commit.patch_count) {
    std::vector<std::string> gaps;
    std::ranges::transform(find_patch_gaps(listing, 0, commit.patch_count), std::back_inserter(gaps), format_gap);
    return fmt::format("{}. They are, or descend from, the initial patches {}{}",
                       describe_missing_count(commit, listing.size()), fmt::join(gaps, ", "),
                       corrupt_patches.empty() ? "" : ". No " + corruption);
  }
  if (!corrupt_patches.empty()) return fmt::format("step {} is incomplete: no {}", commit.step, corruption);
  return fmt::format("step {} is incomplete: its {} stored records do not sum to the committed digest {} of {} records",
                     commit.step, listing.size(), format_hex(commit.digest), commit.patch_count);
}

std::vector<RecordSummary> list_summaries(const std::vector<ListedRecord>& records) {
  std::vector<RecordSummary> summaries(records.size());
  std::ranges::transform(records, summaries.begin(), &ListedRecord::summary);
  return summaries;
}

}  // namespace nudge
