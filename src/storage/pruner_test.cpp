#include "archive/prune_files.h"
#include "storage/segment_format.h"
#include "storage/testing/matchers.h"
#include "storage/testing/storage_cluster.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// 45 saved steps, of which kRule leaves 20, 40 and 45. Later records refer to unchanged chunks of the first step.
class PrunerTest : public testing::Test {
 protected:
  static constexpr PruneRule kRule{{44}, 20};

  void SetUp() override { ASSERT_TRUE(cluster_.commit_steps(45)); }

  void log_rule() {
    cluster_.update_log([](SharedLog& log) { log.variables.insert(format_prune_variable(kRule)); });
  }

  void restart_nodes() {
    for (std::size_t index = 0; index < 3; ++index) {
      cluster_.get_machine(index).cut_power();
      cluster_.restart_node(index);
    }
    cluster_.start_epoch();
  }

  void expect_pruned_steps() {
    for (const Step step : {Step{1}, Step{21}, Step{44}}) EXPECT_EQ(cluster_.verify_step(step).min_copies, 0);
    for (const Step step : {Step{20}, Step{40}, Step{45}}) {
      EXPECT_GE(cluster_.verify_step(step).min_copies, 3);
      EXPECT_EQ(cluster_.export_from_cluster(step, 0), cluster_.get_expected_export(step));
    }
    EXPECT_TRUE(cluster_.wait_for_min_copies(3));
  }

  StorageCluster cluster_{3, {.patch_count = 3, .static_chunk_count = 2}};
};

TEST_F(PrunerTest, FreesSpaceOnRunningNodes) {
  const std::uint64_t size_bytes = cluster_.count_used_bytes();
  log_rule();
  ASSERT_TRUE(cluster_.commit_steps(2));
  cluster_.get_simulator().run_for(5s);
  expect_pruned_steps();
  EXPECT_LT(cluster_.count_used_bytes(), size_bytes / 4);
  EXPECT_THAT([&] { return cluster_.export_from_cluster({21}, 1); }, throws_error_with("prune"));
}

TEST_F(PrunerTest, PowerLossDuringCompactionLosesNoCopy) {
  log_rule();
  for (Duration delay = 500ms; delay < 530ms; delay += 700us) {
    restart_nodes();
    cluster_.get_simulator().run_for(delay);
    ASSERT_GE(cluster_.verify_step({20}).min_copies, 3);
  }
  cluster_.get_simulator().run_for(100s);
  expect_pruned_steps();
}

TEST_F(PrunerTest, SparesTheVerifiedStepOfARecomputation) {
  log_rule();
  for (std::size_t index = 0; index < 3; ++index) {
    cluster_.restart_node(index);
    cluster_.get_storage(index).begin_recomputation({.commits = {{{45}}}});
    cluster_.get_storage(index).on_checkpoint(cluster_.get_commit({21}));
  }
  cluster_.start_epoch();
  cluster_.get_simulator().run_for(100s);
  EXPECT_EQ(cluster_.verify_step({21}).min_copies, 3);
}

TEST_F(PrunerTest, CorruptCopyIsReplaced) {
  for (auto& [name, file] : cluster_.get_machine(1).get_volume().files) {
    if (!is_segment_name(name)) continue;
    for (std::uint64_t offset = 1000; offset < file.get_size_bytes() * 2 / 3; offset += kBatchAlignmentBytes) {
      file.write(offset, encode(offset));
    }
  }
  log_rule();
  ASSERT_TRUE(cluster_.commit_steps(2));
  cluster_.get_simulator().run_for(200s);
  expect_pruned_steps();
  EXPECT_EQ(cluster_.verify_step({20}).corrupt_copy_count, 0);
}

void expect_steady_copy_count(StorageCluster& cluster) {
  ASSERT_TRUE(cluster.wait_for_min_copies(3));
  const auto lacks_copies = [&] { return cluster.get_redundancy().value_or(Redundancy{}).min_copies < 3; };
  EXPECT_FALSE(cluster.get_simulator().run_until(lacks_copies, 12min));
}

class FullDiskPrunerTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.commit_steps(45));
    former_bytes_ = get_full_volume().get_used_bytes();
    get_full_volume().capacity_bytes = former_bytes_;
    cluster_.update_log([](SharedLog& log) { log.variables.insert(format_prune_variable({{44}, 2})); });
    ASSERT_TRUE(cluster_.commit_steps(2));
    cluster_.get_simulator().run_for(100s);
  }

  Volume& get_full_volume() { return cluster_.get_machine(4).get_volume(); }

  StorageCluster cluster_{5, {.patch_count = 10, .static_chunk_count = 2}};
  std::uint64_t former_bytes_ = 0;
};

TEST_F(FullDiskPrunerTest, RepairRestoresThreeCopies) { EXPECT_TRUE(cluster_.wait_for_min_copies(3)); }

TEST_F(FullDiskPrunerTest, FreesSpaceOnTheFullDisk) {
  EXPECT_LT(get_full_volume().get_used_bytes(), former_bytes_);
  OfflineReader reader({cluster_.list_running_disks().at(4)});
  for (Step step{1}; step < Step{44}; step = step + 2)
    EXPECT_TRUE(reader.list_intact_records(0, step).empty()) << step.value;
  for (Step step{2}; step <= Step{46}; step = step + 2) EXPECT_GE(cluster_.verify_step(step).min_copies, 3);
  expect_steady_copy_count(cluster_);
}

TEST_F(PrunerTest, FullDiskKeepsAndCountsTheThirdCopy) {
  ASSERT_TRUE(cluster_.commit_steps(1));
  restart_nodes();
  Volume& volume = cluster_.get_machine(2).get_volume();
  volume.capacity_bytes = volume.get_used_bytes();
  log_rule();
  cluster_.get_simulator().run_for(100s);
  expect_steady_copy_count(cluster_);
  for (const Step step : {Step{20}, Step{40}, Step{45}}) EXPECT_EQ(cluster_.verify_step(step).min_copies, 3);
}

TEST(FullDiskPruner, KeepsTheOnlyCopyOfItsFailureDomain) {
  StorageCluster cluster(5, {.patch_count = 10});
  cluster.set_failure_domains({"a", "a", "b", "b", "c"});
  cluster.start_epoch();
  ASSERT_TRUE(cluster.commit_steps(45));
  Volume& volume = cluster.get_machine(4).get_volume();
  volume.capacity_bytes = volume.get_used_bytes();
  cluster.update_log([](SharedLog& log) { log.variables.insert(format_prune_variable({{44}, 2})); });
  ASSERT_TRUE(cluster.commit_steps(2));
  cluster.get_simulator().run_for(100s);
  expect_steady_copy_count(cluster);
  EXPECT_EQ(cluster.export_from_disks({cluster.list_running_disks().at(4)}, {20}), cluster.get_expected_export({20}));
}

TEST_F(PrunerTest, MarkThatTheLogHasNotAdoptedIsDiscarded) {
  auto& files = cluster_.get_machine(2).get_volume().files;
  files.try_emplace(format_prune_file_name(kRule));
  restart_nodes();
  cluster_.get_simulator().run_for(100s);
  EXPECT_FALSE(files.contains(format_prune_file_name(kRule)));
  EXPECT_GE(cluster_.verify_step({21}).min_copies, 3);
}

TEST(PruneRules, SpareStepsThatAreComputedAgain) {
  Variables variables{format_prune_variable({{90}})};
  limit_prune_rules({30}, variables);
  EXPECT_TRUE(parse_retention_state(variables).is_pruned({29}));
  EXPECT_FALSE(parse_retention_state(variables).is_pruned({30}));
  EXPECT_FALSE(parse_retention_state(variables).is_pruned({31}));
}

}  // namespace
}  // namespace nudge
