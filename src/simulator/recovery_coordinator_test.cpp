// Recovery resumes a run only from the records of its last commit.
#include <gmock/gmock.h>

#include "simulator/simulated_cluster.h"
#include "stencil/application.h"
#include "storage/segment_format.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// Commits step 2 on 3 nodes, and stops them. Runs with different values of `seed` have the same node ids,
/// segment names, patches and tokens, but different data.
class StoppedRun {
 public:
  static constexpr std::size_t kNodeCount = 3;

  explicit StoppedRun(std::int64_t seed)
      : application_(stencil::create_application(
            {.seed = seed, .mesh = {.patches_per_node = 16, .patch_cells = 4, .fields = 1}}, 1)),
        cluster_(*application_, {.node_count = kNodeCount}) {
    cluster_.get_options().node.control.settings.final_step = {2};
    cluster_.start_nodes();
    EXPECT_EQ(run_to_final_step(), Step{2});
    for (Machine* machine : cluster_.list_running_machines()) machine->kill();
  }

  /// Returns the last acknowledged step.
  Step resume_run(Step final_step) {
    cluster_.get_options().node.control.settings.final_step = final_step;
    for (std::size_t index = 0; index < kNodeCount; ++index) cluster_.get_simulator().get_machine(index).restart();
    return run_to_final_step();
  }

  [[nodiscard]] auto& get_files(std::size_t index) {
    return cluster_.get_simulator().get_machine(index).get_volume().files;
  }
  [[nodiscard]] SimulatedCluster& get_cluster() { return cluster_; }

 private:
  Step run_to_final_step() {
    cluster_.get_simulator().run_for(120s);
    return cluster_.get_acknowledged_step();
  }

  std::shared_ptr<const Application> application_;
  SimulatedCluster cluster_;
};

bool is_segment_entry(const std::pair<const std::string, SimulatedFile>& file) { return is_segment_name(file.first); }

void replace_segments(StoppedRun& target, StoppedRun& source) {
  for (std::size_t index = 0; index < StoppedRun::kNodeCount; ++index) {
    auto& files = target.get_files(index);
    ASSERT_GT(std::erase_if(files, is_segment_entry), 0);
    std::ranges::copy_if(source.get_files(index), std::inserter(files, files.end()), is_segment_entry);
  }
}

TEST(RecoveryCoordinatorTest, ResumesFromRecordsWithTheCommittedDigest) {
  StoppedRun run(1);
  StoppedRun equal_run(1);
  replace_segments(run, equal_run);
  EXPECT_EQ(run.resume_run({4}), Step{4}) << run.get_cluster().describe_nodes();
}

TEST(RecoveryCoordinatorTest, RefusesIntactRecordsWithAnotherDigest) {
  StoppedRun run(1);
  StoppedRun other_run(2);
  replace_segments(run, other_run);
  EXPECT_EQ(run.resume_run({4}), Step{2});
  EXPECT_THAT(run.get_cluster().find_failure_reason(), testing::HasSubstr("do not have the committed digest"));
}

}  // namespace
}  // namespace nudge
