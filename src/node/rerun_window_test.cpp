// The holder of a lost node's records loads only as much as their new owners have taken in.
#include <gtest/gtest.h>

#include "base/simulated_time.h"
#include "simulator/simulation_run.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// The first kLargePatchCount patches, which are those of one node, have nearly all of the state.
class UnevenStateApplication final : public Application {
 public:
  static constexpr std::uint64_t kNodeCount = 6;
  static constexpr std::uint64_t kLargePatchCount = 16;
  static constexpr std::uint64_t kLargePatchBytes = 6 << 20;

  void build_stage(const StageInfo& stage, StageBuilder& builder) const override {
    builder.add_task(0).writes(0, {0, sizeof(double)}).contributes(0, ReductionOperator::kSum, Lifetime::kPersistent);
    if (stage.step > Step{1}) builder.awaits({stage.step - 1});
  }
  void run_task(TaskContext& task) const override {
    view_as<double>(task.write_block(0, {0, sizeof(double)}))[0] += 1;
    charge_simulated_time(20ms);
    task.contribute(0, std::array{1.0});
  }
  void finish_stage(StageOutcome& outcome) const override { outcome.end_step(); }
  void initialize_patch(PatchEditor& patch) const override {
    std::uint64_t value = patch.get_id().value;
    const std::uint64_t size_bytes = value < kLargePatchCount ? kLargePatchBytes : sizeof(double);
    for (std::uint64_t& word : view_as<std::uint64_t>(patch.resize_block(0, size_bytes, Lifetime::kPersistent)))
      word = value = mix_bits(value + 1);
  }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return kNodeCount * kLargePatchCount; }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override { return {index}; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return 8; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t /*kernel*/) const override { return "increment"; }
  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return {}; }
};

TEST(RerunWindow, HolderDoesNotQueueAllLostRecords) {
  const UnevenStateApplication application;
  const Step final_step{application.get_step_count()};
  const ExpectedRun expected = compute_expected_run(application, final_step, 1);
  SimulationOptions options;
  options.cluster.node_count = UnevenStateApplication::kNodeCount;
  options.cluster.node.control.settings = {.final_step = final_step};
  SimulationRun run(application, options);
  run.add_checkers(expected);
  run.start();
  SimulatedCluster& cluster = run.get_cluster();
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return cluster.get_acknowledged_step() >= Step{1}; }, 60s));
  std::vector<Machine*> machines = cluster.list_running_machines();
  Machine* const largest = *std::ranges::max_element(machines, {}, [](Machine* machine) {
    const MachineTraffic& traffic = machine->get_traffic();
    return traffic.at(static_cast<std::size_t>(Protocol::kStorage)).sent_bytes;
  });
  largest->kill();
  std::erase(machines, largest);
  // The disks are then faster than the links.
  for (Machine* machine : machines) machine->get_link_conditions().wire_slowdown = 20;

  std::uint64_t max_queued_bytes = 0;
  std::uint64_t migrated_bytes = 0;
  const auto sample_queues = [&] {
    migrated_bytes = 0;
    for (Machine* sender : machines) {
      std::uint64_t queued_bytes = 0;
      for (Machine* recipient : machines)
        queued_bytes +=
            sender->get_platform().network.get_queued_bytes(recipient->get_platform().process.get_node_id());
      max_queued_bytes = std::max(max_queued_bytes, queued_bytes);
      migrated_bytes += SimulatedCluster::find_node(*sender)->get_counters().migrated_bytes;
    }
    return cluster.get_acknowledged_step() >= Step{6};
  };
  ASSERT_TRUE(cluster.get_simulator().run_until(sample_queues, 120s));
  EXPECT_GE(migrated_bytes, 8 * UnevenStateApplication::kLargePatchBytes);
  EXPECT_LT(max_queued_bytes, 6 * UnevenStateApplication::kLargePatchBytes);
  EXPECT_NO_THROW(run.run_until_finished());
}

}  // namespace
}  // namespace nudge
