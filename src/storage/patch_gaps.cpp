#include "storage/patch_gaps.h"

#include <absl/container/flat_hash_map.h>

#include <map>

namespace nudge {
namespace {

/// Bounds the search from each record of an incomplete initial patch.
constexpr std::size_t kMaxDescendantCount = 4096;

struct InitialPatch {
  std::uint64_t index;
  bool is_last;
};

/// The token of the last initial patch follows another rule, and the count is unknown, so each index has two tokens.
/// The keys are their low words, which compute_continued_token preserves.
absl::flat_hash_map<std::uint64_t, InitialPatch> index_initial_tokens(std::uint64_t begin_index,
                                                                      std::uint64_t end_index) {
  absl::flat_hash_map<std::uint64_t, InitialPatch> patches;
  for (std::uint64_t index = begin_index; index < end_index; ++index) {
    patches.emplace(compute_initial_token(index, index + 1).low, InitialPatch{index, true});
    patches.emplace(compute_initial_token(index, index + 2).low, InitialPatch{index, false});
  }
  return patches;
}

}  // namespace

std::vector<PatchGap> find_patch_gaps(std::span<const RecordSummary> records, std::uint64_t begin_index,
                                      std::uint64_t end_index) {
  const absl::flat_hash_map<std::uint64_t, InitialPatch> initial_patches = index_initial_tokens(begin_index, end_index);
  std::map<std::uint64_t, PatchRange> complete_ranges;  // By index.
  for (std::size_t first = 0; first < records.size(); ++first) {
    std::uint64_t token_sum = 0;
    for (std::size_t last = first; last < std::min(records.size(), first + kMaxDescendantCount); ++last) {
      const auto found = initial_patches.find(token_sum += records[last].token.low);
      if (found == initial_patches.end()) continue;
      complete_ranges[found->second.index] = {records[first].patch, records[last].patch};
      if (found->second.is_last) end_index = found->second.index + 1;
      first = last;
      break;
    }
  }

  std::vector<PatchGap> gaps;
  PatchGap gap{.begin_index = begin_index};
  for (const auto& [index, range] : complete_ranges) {
    if (index > gap.begin_index) gaps.push_back({gap.begin_index, index, gap.previous_patch, range.first});
    gap = {.begin_index = index + 1, .end_index = end_index, .previous_patch = range.last};
  }
  if (gap.begin_index < end_index) gaps.push_back({gap.begin_index, end_index, gap.previous_patch});
  return gaps;
}

}  // namespace nudge
