#include "simulator/checkers/archive_checker.h"

#include <gmock/gmock.h>

#include "archive/archive_format.h"
#include "simulator/simulation_run.h"
#include "stencil/application.h"

namespace nudge {
namespace {

TEST(ArchiveChecker, ReportsAKeptStepThatOnlyTheNodesHold) {
  const auto application = stencil::create_application(
      stencil::parse_workload("mesh = {patches_per_node = 4, patch_cells = 4, fields = 1}"), 1, 1);
  const ExpectedRun expected = compute_expected_run(*application, {5}, 1);
  SimulationOptions options;
  options.cluster.node_count = 3;
  options.cluster.machine.has_archive = true;
  options.cluster.node.control.settings = {.final_step = {5}, .keep_last = 5, .keep_every = 2};
  SimulationRun run(*application, options);
  run.add_checkers(expected);
  run.start();
  run.run_until_finished();

  ASSERT_EQ(run.get_cluster().get_simulator().get_archive().files.erase(format_manifest_name({2})), 1);
  const ArchiveFaultInjector injector(run.get_cluster(), 0, 0);
  ArchiveChecker checker(run.get_cluster(), expected, injector);
  checker.check_final_state();
  EXPECT_THAT(checker.get_violation(), testing::StartsWith("archive: step 2 is incomplete"));
}

}  // namespace
}  // namespace nudge
