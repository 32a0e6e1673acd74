// A PatchHost whose patches a test sets up directly.
#pragma once

#include <algorithm>
#include <map>

#include "stealing/policy.h"

namespace nudge {

/// Every patch has two equal tasks per step, and is in step 2 with one step of history.
class FakePatchHost final : public PatchHost {
 public:
  static constexpr Step kStep{2};
  static constexpr NodeId kSelf{1};

  struct Patch {
    PatchCost cost;
    std::uint64_t size_bytes = 1000;
    bool is_movable = true;
    NodeId home;
    std::vector<NeighborLocation> neighbors;
  };

  Patch& add_patch(PatchId id, double step_seconds) {
    Patch& patch = patches_[id];
    begin_step(id, kStep - 1);
    finish_task(id, 0, step_seconds / 2);
    finish_task(id, 1, step_seconds / 2);
    model_.finish_step(patch.cost);
    begin_step(id, kStep);
    return patch;
  }
  void finish_task(PatchId id, std::size_t task_index, double seconds) {
    model_.finish_task(id, patches_.at(id).cost, task_index, from_seconds(seconds));
  }

  std::vector<LocalPatch> list_patches() override {
    std::vector<LocalPatch> patches;
    patches.reserve(patches_.size());
    for (auto& [id, patch] : patches_) {
      patches.push_back({.id = id,
                         .step = kStep,
                         .is_movable = patch.is_movable,
                         .is_on_border = std::ranges::any_of(
                             patch.neighbors, [](const NeighborLocation& neighbor) { return neighbor.node != kSelf; }),
                         .size_bytes = patch.size_bytes,
                         .cost = &patch.cost});
    }
    return patches;
  }
  std::vector<NeighborLocation> list_neighbors(const LocalPatch& patch) const override {
    return patches_.at(patch.id).neighbors;
  }
  NodeId get_home(PatchId patch) const override { return patches_.at(patch).home; }
  CostModel& get_cost_model() override { return model_; }
  std::size_t get_idle_worker_count() const override { return 0; }
  std::uint64_t count_staged_bytes() const override { return 0; }
  void migrate_patches(const std::vector<LocalPatch>& patches, NodeId /*thief*/, std::uint64_t /*ticket*/) override {
    for (const LocalPatch& patch : patches) patches_.erase(patch.id);
  }
  void set_step_gate(Step /*step*/) override {}

 private:
  void begin_step(PatchId id, Step step) {
    const std::vector<TaskIdentity> tasks{{.argument = 0}, {.argument = 1}};
    model_.begin_step(id, step, patches_.at(id).cost);
    model_.begin_stage(patches_.at(id).cost, tasks);
  }

  std::map<PatchId, Patch> patches_;
  CostModel model_;
};

}  // namespace nudge
