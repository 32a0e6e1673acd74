// A simulated run that loses all copies of a record.
#pragma once

#include <gtest/gtest.h>

#include "simulator/testing/lost_records.h"
#include "stencil/application.h"

namespace nudge {

class RecomputationTest : public testing::Test {
 protected:
  RecomputationTest() {
    options_.cluster.node_count = 9;
    get_settings().final_step = {40};
  }

  RunSettings& get_settings() { return options_.cluster.node.control.settings; }
  SimulatedCluster& get_cluster() { return run_->get_cluster(); }
  Simulator& get_simulator() { return get_cluster().get_simulator(); }
  RunStatus get_status() {
    const std::vector<Machine*> machines = get_cluster().list_running_machines();
    return machines.empty() ? RunStatus{} : SimulatedCluster::find_node(*machines[0])->get_control().get_status();
  }
  bool wait_for_reason(const std::string& text) {
    return get_simulator().run_until([&] { return get_status().reason.find(text) != std::string::npos; },
                                     std::chrono::minutes(2));
  }

  void run_to_step(Step step) {
    expected_ = compute_expected_run(*application_, get_settings().final_step, get_settings().commit_interval);
    run_ = std::make_unique<SimulationRun>(*application_, options_);
    run_->add_checkers(expected_);
    run_->start();
    ASSERT_TRUE(get_simulator().run_until([&] { return get_cluster().get_acknowledged_step() >= step; },
                                          std::chrono::minutes(2)));
  }
  void lose_records(Step step) {
    run_to_step(step);
    SeededRandom random(1);
    lost_machines_ = cut_power_of_replica_set(get_cluster(), random);
    ASSERT_EQ(lost_machines_.size(), 3);
  }
  void erase_lost_disks() {
    for (Machine* machine : lost_machines_) {
      run_->record_data_loss(*machine);
      machine->get_volume().files.clear();
    }
  }
  Step wait_for_source_step() {
    EXPECT_TRUE(wait_for_reason("computing lost steps again")) << get_cluster().describe_nodes();
    return find_recomputation(get_cluster()).value_or(Recomputation{.source_step = {999}}).source_step;
  }
  /// Kills all nodes, and starts them as new processes with the present options.
  void resume_run() {
    const std::vector<Machine*> machines = get_cluster().list_running_machines();
    for (Machine* machine : machines) machine->kill();
    for (Machine* machine : machines) get_cluster().start_node(*machine);
  }
  /// The least that the running nodes know.
  Step get_checkpoint_step() {
    Step step{999};
    for (const Machine* machine : get_cluster().list_running_machines())
      step = std::min(step, SimulatedCluster::find_node(*machine)->get_control().get_recovery_point().checkpoint.step);
    return step;
  }
  bool wait_for_checkpoint(Step step) {
    return get_simulator().run_until([&] { return get_checkpoint_step() >= step; }, std::chrono::minutes(2));
  }
  void check_different_result(Step first_different_step);

  std::shared_ptr<const Application> application_ =
      stencil::create_application(stencil::parse_workload("mesh = {patches_per_node = 4, patch_cells = 4, fields = 1}\n"
                                                          "cost = {min_ms = 10.0, max_ms = 20.0}"),
                                  9);
  SimulationOptions options_;
  ExpectedRun expected_;
  std::unique_ptr<SimulationRun> run_;
  std::vector<Machine*> lost_machines_;
};

}  // namespace nudge
