#include <gmock/gmock.h>

#include <mutex>
#include <set>

#include "solvers/testing/test_mesh.h"

namespace nudge::mesh {
namespace {

/// A solve on a mesh that refines one root at the end of step 4, and coarsens it at the end of step 8.
class DiscoveryRecorder final : public Simulation<2> {
 public:
  DiscoveryRecorder(int regrid_interval, bool has_criterion)
      : Simulation({.root_patches = {3, 2}, .patch_cells = 4, .max_level = 1, .regrid_interval = regrid_interval}) {
    const Field solution = add_field("solution");
    set_initializer([](Region&) {});
    add_elliptic_solve("solve", {.solution = solution, .source = 1.0, .a = 1.0});
    if (!has_criterion) return;
    set_refinement_criterion([](const Region& region) {
      const std::uint64_t step = region.get_step().value;
      const bool is_first = region.get_geometry().position == Index{};
      if (step == 4 && is_first) return Refinement::kRefine;
      // Without its siblings, the first child cannot coarsen.
      return step >= 8 || is_first ? Refinement::kCoarsen : Refinement::kKeep;
    });
  }

  void run_task(TaskContext& task) const override {
    if (get_kernel_name(task.get_kernel()) == "discover_gather_tree") {
      const std::lock_guard lock(mutex_);
      steps_.insert(task.get_stage().step.value);
    }
    Simulation::run_task(task);
  }

  [[nodiscard]] std::set<std::uint64_t> list_discovery_steps() const {
    std::ignore = run_simulation(*this, 12);
    return steps_;
  }

 private:
  mutable std::mutex mutex_;
  mutable std::set<std::uint64_t> steps_;
};

TEST(TreeDiscovery, RunsAgainOnlyAfterAChangeOfTheMesh) {
  for (const int regrid_interval : {1, 2}) {
    EXPECT_THAT(DiscoveryRecorder(regrid_interval, true).list_discovery_steps(), testing::ElementsAre(1, 5, 9));
    EXPECT_THAT(DiscoveryRecorder(regrid_interval, false).list_discovery_steps(), testing::ElementsAre(1));
  }
}

}  // namespace
}  // namespace nudge::mesh
