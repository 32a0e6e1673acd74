#include "recovery/missing_patches.h"

#include <fmt/ranges.h>

#include "graph/patch_state.h"
#include "storage/patch_gaps.h"

namespace nudge {
namespace {

constexpr std::size_t kMaxNamedGapCount = 32;

std::string format_gaps(std::vector<PatchGap> gaps, const Application& application) {
  std::ranges::sort(gaps, {}, &PatchGap::begin_index);
  std::vector<std::string> ranges;
  for (auto gap = gaps.begin(); gap != gaps.end(); ++gap) {
    const PatchId first = application.get_initial_patch_id(gap->begin_index);
    while (gap + 1 != gaps.end() && gap[1].begin_index == gap->end_index) ++gap;
    const PatchId last = application.get_initial_patch_id(gap->end_index - 1);
    ranges.push_back(first == last ? fmt::format("{}", first) : fmt::format("{} to {}", first, last));
  }
  if (ranges.size() > kMaxNamedGapCount) {
    ranges[kMaxNamedGapCount] =
        fmt::format("and {} more ranges, which `verify` lists", ranges.size() - kMaxNamedGapCount);
    ranges.resize(kMaxNamedGapCount + 1);
  }
  return fmt::format("{}", fmt::join(ranges, ", "));
}

}  // namespace

std::string format_missing_patches(const RecoveryListing& listing, const Application& application) {
  std::vector<RecordSummary> inputs;
  inputs.reserve(listing.activations.size());
  for (const ActivationSummary& summary : listing.activations) inputs.push_back({summary.id.patch, summary.token});
  std::ranges::sort(inputs, {}, &RecordSummary::patch);
  return format_gaps(find_patch_gaps(inputs, 0, application.get_initial_patch_count()), application);
}

std::string explain_missing_initial_patches(const Application& application) {
  try {
    for (std::uint64_t index = 1; index < application.get_initial_patch_count(); ++index) {
      if (application.get_initial_patch_id(index - 1) < application.get_initial_patch_id(index)) continue;
      std::ignore = PatchState::create_initial(application, index);
    }
  } catch (const Error& error) {
    return error.what();
  }
  return kPatchWithoutTileError;
}

}  // namespace nudge
