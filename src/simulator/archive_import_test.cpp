// A resume from the archive copies the commit history in the background.
#include <gtest/gtest.h>

#include "archive/archive_format.h"
#include "repair/history_audit.h"
#include "simulator/simulation_run.h"
#include "stencil/application.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

class ArchiveImport : public testing::Test {
 protected:
  void create_run(const RunSettings& settings) {
    SimulationOptions options;
    options.cluster.node_count = 3;
    options.cluster.machine.has_archive = true;
    options.cluster.node.control.settings = settings;
    run_.reset();
    run_ = std::make_unique<SimulationRun>(*application_, options);
  }

  /// Empties the archive just after a resume from it. Returns its former files.
  auto interrupt_import() {
    create_run({.final_step = {200}, .keep_every = 2});
    run_->start();
    run_->run_until_finished();
    auto files = get_simulator().get_archive().files;
    create_run({.final_step = {1'000'000}, .commit_interval = 1'000'000});
    get_simulator().get_archive().files = std::move(files);
    run_->start();
    while (!run_->get_cluster().get_newest_view()) get_simulator().run_for(1ms);
    files = std::exchange(get_simulator().get_archive().files, {});
    get_simulator().run_for(2s);
    return files;
  }

  void restart_nodes(bool deletes_commit_files = false) {
    const std::vector<Machine*> machines = run_->get_cluster().list_running_machines();
    for (Machine* machine : machines) {
      machine->cut_power();
      std::erase_if(machine->get_volume().files,
                    [=](const auto& entry) { return deletes_commit_files && entry.first.starts_with("commits-"); });
    }
    for (Machine* machine : machines) run_->get_cluster().start_node(*machine);
  }

  bool wait_for_lost_commits() {
    for (int second = 0; second < 60; ++second) {
      get_simulator().run_for(1s);
      if (kLostCommitsVariable.is_set(get_control().get_variables())) return true;
    }
    return false;
  }

  bool has_absent_commit_warning() {
    return std::ranges::any_of(run_->get_cluster().list_running_machines(), [](const Machine* machine) {
      const Redundancy redundancy =
          SimulatedCluster::find_node(*machine)->get_storage().get_redundancy().value_or(Redundancy{});
      return !redundancy.warnings.empty() && redundancy.warnings.front().starts_with("no member has an intact commit");
    });
  }

  Simulator& get_simulator() { return run_->get_cluster().get_simulator(); }
  ControlPlane& get_control() { return SimulatedCluster::find_node(get_simulator().get_machine(0))->get_control(); }

  std::shared_ptr<const Application> application_ = stencil::create_application(
      stencil::parse_workload("mesh = {patches_per_node = 4, patch_cells = 4, fields = 1}"), 1, 1);
  std::unique_ptr<SimulationRun> run_;
};

TEST_F(ArchiveImport, CommitsOfAnUnmountedArchiveAreNotReportedAsLost) {
  for (const bool restarts_nodes : {false, true}) {
    SCOPED_TRACE(restarts_nodes);
    auto files = interrupt_import();
    if (restarts_nodes) restart_nodes();
    ASSERT_FALSE(wait_for_lost_commits());
    ASSERT_FALSE(get_control().get_history_health().is_complete());
    EXPECT_TRUE(has_absent_commit_warning());
    get_simulator().get_archive().files = std::move(files);
    get_simulator().run_for(30s);
    EXPECT_FALSE(has_absent_commit_warning());
    EXPECT_TRUE(get_control().get_history_health().is_complete());
  }
}

TEST_F(ArchiveImport, ConfirmedEmptyArchiveHidesNoLostCommit) {
  for (const bool restarts_nodes : {false, true}) {
    SCOPED_TRACE(restarts_nodes);
    interrupt_import();
    auto& files = get_simulator().get_archive().files;
    restarts_nodes ? restart_nodes() : void(files.try_emplace(kArchiveIdentityName));
    ASSERT_FALSE(wait_for_lost_commits());
    ASSERT_EQ(files.erase(kUnconfirmedArchiveName), 1U);
    EXPECT_TRUE(wait_for_lost_commits());
  }
}

TEST_F(ArchiveImport, ArchiveBeforeItsFirstStepHidesNoLostCommit) {
  for (const bool is_mounted : {false, true}) {
    SCOPED_TRACE(is_mounted);
    create_run({.final_step = {1'000'000}, .keep_every = 1'000'000});
    run_->start();
    while (run_->get_cluster().get_acknowledged_step() < Step{500}) get_simulator().run_for(100ms);
    // The next log starts without these commits.
    restart_nodes();
    get_simulator().run_for(5s);
    if (!is_mounted) get_simulator().get_archive().files.clear();
    restart_nodes(true);
    EXPECT_TRUE(wait_for_lost_commits());
  }
}

}  // namespace
}  // namespace nudge
