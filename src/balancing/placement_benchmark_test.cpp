#include "balancing/placement_benchmark.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include "nudge/mesh.h"
#include "simulator/simulation_run.h"

namespace nudge {
namespace {

TEST(PlacementBenchmarkTest, InitializesNoFurtherNeighborAfterItsTimeout) {
  constexpr int kNodeCount = 3;
  int initializer_call_count = 0;
  mesh::Simulation<3> simulation({.root_patches = {3, 3, 3}, .patch_cells = 2});
  const mesh::Field field = simulation.add_field("value", {.halo_width = 1, .corner_ghosts = true});
  simulation.set_initializer([&](mesh::Region&) {
    ++initializer_call_count;
    charge_simulated_time(std::chrono::milliseconds(100));
  });
  simulation.add_kernel("read", [](mesh::Region&) {}).reads(field);

  SimulationOptions options;
  options.cluster.node_count = kNodeCount;
  options.cluster.node.control.settings.final_step = {1};
  SimulationRun run(simulation, options);
  run.start();
  run.run_until_finished();
  EXPECT_LE(initializer_call_count, 27 + 2 * kNodeCount);
}

TEST(PlacementBenchmarkTest, IsOmittedIfANodeWouldHoldMoreThanItsShare) {
  int initializer_call_count = 0;
  mesh::Simulation<2> simulation({.root_patches = {2, 1}, .patch_cells = 2});
  const mesh::Field field = simulation.add_field("value", {.halo_width = 1});
  simulation.set_initializer([&](mesh::Region&) { ++initializer_call_count; });
  simulation.add_kernel("read", [](mesh::Region&) {}).reads(field);

  SimulationOptions options;
  options.cluster.node_count = 6;
  options.cluster.node.control.settings.final_step = {1};
  SimulationRun run(simulation, options);
  run.start();
  run.run_until_finished();
  EXPECT_EQ(initializer_call_count, 2);
}

TEST(PlacementBenchmarkTest, HoldsNoLargePatchWhileItInitializesAnother) {
  constexpr int kPatchCells = 1024;
  std::vector<std::size_t> heap_bytes;
  mesh::Simulation<2> simulation({.root_patches = {3, 2}, .patch_cells = kPatchCells});
  const mesh::Field field = simulation.add_field("value", {.halo_width = 1});
  simulation.set_initializer([&](mesh::Region&) {
    if (is_running_benchmark()) heap_bytes.push_back(mallinfo2().uordblks + mallinfo2().hblkhd);
  });
  simulation.add_kernel("read", [](mesh::Region&) {}).reads(field);

  SimulationOptions options;
  options.cluster.node_count = 3;
  options.cluster.node.control.settings.final_step = {1};
  SimulationRun run(simulation, options);
  run.start();
  ASSERT_TRUE(
      run.get_cluster().get_simulator().run_until([&] { return heap_bytes.size() > 1; }, std::chrono::minutes(1)));
  EXPECT_LT(std::ranges::max(heap_bytes) - heap_bytes.front(), sizeof(double) * kPatchCells * kPatchCells / 2);
}

}  // namespace
}  // namespace nudge
