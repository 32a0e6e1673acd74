// Seeded random faults, then a healed phase that must make progress. ControlCluster checks safety throughout.
// NUDGE_TEST_SEEDS=FIRST:COUNT runs other seeds.
#include <gtest/gtest.h>

#include <cstdlib>
#include <set>

#include "membership/testing/control_cluster.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

class ControlFaultInjector {
 public:
  ControlFaultInjector(ControlCluster& cluster, std::uint64_t seed)
      : cluster_(cluster), random_(seed), count_(cluster.get_simulator().get_machine_count()) {}

  std::uint64_t draw_index(std::uint64_t bound) { return random_.draw_index(bound); }

  void inject_fault() {
    const MachineIndex index = draw_index(count_);
    const MachineIndex other = (index + 1 + draw_index(count_ - 1)) % count_;
    Machine& machine = cluster_.get_machine(index);
    Fabric& fabric = cluster_.get_simulator().get_fabric();
    const std::uint64_t kind = draw_index(16);
    cluster_.get_simulator().log(LogLevel::kInfo, machine.get_time(), machine.get_name(),
                                 fmt::format("fault {}, with machine {}", kind, other));
    switch (kind) {
      case 0:
        return machine.kill();
      case 1:
        return machine.cut_power();
      case 2:
        return cluster_.start_node(index);
      case 3:
        return machine.pause();
      case 4:
        return machine.reset_links(cluster_.get_machine(other));
      case 5:
        return fabric.block_direction(index, other);
      case 6:
        return fabric.partition({index, other});
      case 7:
        return machine.jump_clock(draw_index(5000) * 1ms);
      case 8:
        machine.get_volume().is_failing = true;
        return;
      case 9:
        machine.get_volume().slowdown = static_cast<double>(1 + draw_index(2000));
        return;
      case 10:
        machine.get_link_conditions() = {.delay = draw_index(200) * 1ms, .jitter = 50ms, .loss_probability = 0.02};
        return;
      case 11:
        return replace_disk(index);
      case 12:
        return restart_cluster();
      case 13:
        backups_[index] = machine.get_volume().files;
        return;
      default:
        return heal_cluster();
    }
  }

  void heal_cluster() {
    cluster_.get_simulator().get_fabric().heal_partition();
    for (MachineIndex index = 0; index < count_; ++index) {
      Machine& machine = cluster_.get_machine(index);
      machine.get_volume().is_failing = false;
      machine.get_volume().slowdown = 1;
      machine.get_link_conditions() = {};
      EXPECT_FALSE(machine.get_exit_status()) << machine.get_exit_status().value_or(ExitStatus{}).reason;
      if (machine.is_paused()) machine.resume();
      if (!machine.is_running()) cluster_.start_node(index);
    }
  }

 private:
  /// With an empty or a stale one. The promises cover two such disks.
  void replace_disk(MachineIndex index) {
    if (cluster_.get_acknowledged_step() == Step{} || (replaced_.size() == 2 && !replaced_.contains(index))) return;
    replaced_.insert(index);
    cluster_.get_machine(index).cut_power();
    cluster_.get_machine(index).get_volume().files = backups_[index];
    cluster_.start_node(index);
  }

  void restart_cluster() {
    cluster_.cut_all_power();
    cluster_.start_all_nodes();
  }

  ControlCluster& cluster_;
  SeededRandom random_;
  std::size_t count_;
  std::set<MachineIndex> replaced_;
  std::map<MachineIndex, std::map<std::string, SimulatedFile>> backups_;
};

void run_seed(std::uint64_t seed) {
  constexpr std::size_t kNodeCounts[] = {3, 4, 5, 6, 7, 9, 16};
  constexpr Duration kMaxFaultGaps[] = {10ms, 100ms, 1s, 5s, 12s};
  const std::size_t node_count = kNodeCounts[seed % std::size(kNodeCounts)];
  // The short interval makes the log compact and the history span several files.
  ControlCluster cluster({.node_count = node_count, .seed = seed, .step_interval = seed % 20 == 0 ? 3ms : 50ms});
  ControlFaultInjector faults(cluster, seed);
  cluster.start_all_nodes();
  for (int fault_index = 0; fault_index < 25; ++fault_index) {
    const Duration max_gap = kMaxFaultGaps[faults.draw_index(std::size(kMaxFaultGaps))];
    cluster.get_simulator().run_for(Duration(faults.draw_index(max_gap.count())));
    faults.inject_fault();
  }
  faults.heal_cluster();
  cluster.get_simulator().run_for(8s);
  cluster.recover_if_voters_are_lost();
  if (cluster.wait_until_running(node_count, 60s)) return;
  for (MachineIndex index = 0; index < node_count; ++index) {
    ADD_FAILURE() << "node " << index << ": "
                  << (cluster.get_node(index) != nullptr ? cluster.get_status(index).reason : "exited");
  }
}

TEST(RandomFaultTest, KeepsEveryCommitAndRunsAgainOnceHealed) {
  const char* variable = std::getenv("NUDGE_TEST_SEEDS");
  const std::string range = variable != nullptr ? variable : "0:150";
  const std::uint64_t first_seed = std::stoull(range);
  const std::uint64_t seed_count = std::stoull(range.substr(range.find(':') + 1));
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    run_seed(seed);
  }
}

}  // namespace
}  // namespace nudge
