#include "recovery/initial_patches.h"

#include <ranges>

namespace nudge {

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
  for (; running_count_ < worker_count && !queued_indices_.empty(); queued_indices_.pop_back()) {
    ++running_count_;
    const std::uint64_t index = queued_indices_.back();
    const auto patch = std::make_shared<PatchState>();
    dispatcher_.submit_job({[this, patch, index] { *patch = PatchState::create_initial(context_.application, index); },
                            [this, patch, index, generation = generation_] {
                              if (generation != generation_) return;
                              --running_count_;
                              add_patch(index, std::move(*patch));
                              start_jobs();
                            }});
  }
  if (running_count_ == 0) std::exchange(on_result_, {})(std::exchange(report_, {}));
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
