#include "recovery/initial_patches.h"

#include <ranges>

namespace nudge {
namespace {

/// A job for each small patch would keep only 2 workers busy.
constexpr std::size_t kMaxBatchPatchCount = 32;
/// A batch ends at this size, because the memory budget counts a patch only after its job.
constexpr std::uint64_t kMaxBatchBytes = 512 << 10;
/// Only batches that end sooner grow, because a new epoch cannot cancel a job.
constexpr Duration kMaxBatchTime = std::chrono::milliseconds(10);

}  // namespace

void InitialPatches::create_patches(const std::vector<std::uint64_t>& indices, std::uint64_t spare_bytes,
                                    ResultCallback on_result) {
  on_result_ = std::move(on_result);
  report_ = {.spare_bytes = {{context_.messenger.get_self(), spare_bytes}}};
  std::map<std::uint64_t, PatchState> former_patches = std::exchange(patches_, {});
  for (const std::uint64_t index : std::views::reverse(indices)) {
    const auto found = former_patches.find(index);
    found == former_patches.end() ? queued_indices_.push_back(index) : add_patch(index, std::move(found->second));
  }
  start_jobs();
}

void InitialPatches::cancel_creation() {
  ++generation_;
  queued_indices_.clear();
  running_count_ = 0;
}

std::optional<PatchState> InitialPatches::take_patch(std::uint64_t index) {
  auto entry = patches_.extract(index);
  if (entry.empty()) return std::nullopt;
  return std::move(entry.mapped());
}

void InitialPatches::start_jobs() {
  const std::size_t worker_count = context_.platform.executor.get_worker_count();
  for (; running_count_ < worker_count && !queued_indices_.empty(); ++running_count_) {
    const auto batch = std::make_shared<Batch>(Batch{context_.platform.clock.get_time()});
    // The batches shrink towards the end, so that the workers finish together.
    const std::size_t patch_count =
        std::clamp<std::size_t>(queued_indices_.size() / worker_count, 1, max_batch_patch_count_);
    batch->indices.assign(queued_indices_.rbegin(),
                          queued_indices_.rbegin() + static_cast<std::ptrdiff_t>(patch_count));
    queued_indices_.resize(queued_indices_.size() - patch_count);
    dispatcher_.submit_job({[this, batch] { create_batch(*batch); },
                            [this, batch, generation = generation_] {
                              if (generation == generation_) finish_batch(*batch);
                            }});
  }
  if (running_count_ == 0) std::exchange(on_result_, {})(std::exchange(report_, {}));
}

void InitialPatches::create_batch(Batch& batch) const {
  std::uint64_t size_bytes = 0;
  for (const std::uint64_t index : batch.indices) {
    if (size_bytes >= kMaxBatchBytes) return;
    size_bytes += batch.patches.emplace_back(PatchState::create_initial(context_.application, index)).get_size_bytes();
  }
}

void InitialPatches::finish_batch(Batch& batch) {
  --running_count_;
  const bool is_short = context_.platform.clock.get_time() - batch.start_time < kMaxBatchTime;
  max_batch_patch_count_ = is_short ? std::min(2 * batch.patches.size(), kMaxBatchPatchCount) : 1;
  for (std::size_t position = 0; position < batch.patches.size(); ++position)
    add_patch(batch.indices[position], std::move(batch.patches[position]));
  queued_indices_.insert(queued_indices_.end(), batch.indices.rbegin(),
                         batch.indices.rend() - std::ssize(batch.patches));
  start_jobs();
}

void InitialPatches::add_patch(std::uint64_t index, PatchState patch) {
  const std::uint64_t size_bytes = patch.get_size_bytes();
  if (std::uint64_t& spare_bytes = report_.spare_bytes.begin()->second; size_bytes <= spare_bytes) {
    spare_bytes -= size_bytes;
    patches_.emplace(index, std::move(patch));
    return;
  }
  const Application& application = context_.application;
  const bool is_last = index + 1 == application.get_initial_patch_count();
  // Ids that do not increase fail the run when the next patch is created.
  const PatchId last = is_last ? kAllPatches.last : application.get_initial_patch_id(index + 1) - 1;
  report_.patches.push_back({{patch.get_id(), std::max(patch.get_id(), last)}, size_bytes});
}

}  // namespace nudge
