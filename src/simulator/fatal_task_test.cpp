// Tasks that end the process that runs them. All times are virtual.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "lending/borrower.h"
#include "simulator/checkers/expected_run.h"
#include "simulator/intercepted_application.h"
#include "simulator/simulated_cluster.h"
#include "simulator/voter_disks.h"
#include "stencil/application.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr Step kFatalStep{4};
constexpr Step kLastStepOfRun{24};

struct FatalTaskOptions {
  /// Unless it is zero, one more node fails after the task has ended that many.
  std::size_t failure_death_count = 0;
  /// The first execution ends its node only when the second one begins.
  bool awaits_backup = false;
  /// The task is fatal only on nodes that have borrowed it.
  bool spares_owners = false;
  /// Runs first, and gets the machines that the task has ended so far.
  std::function<void(SimulatedCluster&, const std::vector<Machine*>&)> inject_faults;
};

class FatalTaskRun final : ClusterObserver {
 public:
  using TaskPredicate = std::function<bool(const TaskContext&)>;

  FatalTaskRun(const std::string& policy, std::uint64_t seed, TaskPredicate is_fatal, FatalTaskOptions options = {})
      : is_fatal_(std::move(is_fatal)),
        options_(std::move(options)),
        cluster_(*application_, create_options(policy, seed)) {
    cluster_.add_observer(*this);
    cluster_.start_nodes();
    if (options_.failure_death_count > 0) cut_power_after(options_.failure_death_count, seed);
    if (options_.inject_faults) options_.inject_faults(cluster_, ended_machines_);
    for (int second = 0; second < 100 && !has_ended(); ++second) cluster_.get_simulator().run_for(1s);
  }

  [[nodiscard]] SimulatedCluster& get_cluster() { return cluster_; }
  [[nodiscard]] std::size_t count_dead_nodes() { return kNodeCount - cluster_.list_running_machines().size(); }

 private:
  static constexpr std::size_t kNodeCount = 16;

  static ClusterOptions create_options(const std::string& policy, std::uint64_t seed) {
    ClusterOptions options{.simulator = {.seed = seed}, .node_count = kNodeCount, .speed_ratio = 3};
    options.machine.worker_count = 1 + seed % 2;
    options.node.policy = policy;
    options.node.control.settings = {.final_step = kLastStepOfRun, .keep_last = 2};
    return options;
  }

  void cut_power_after(std::size_t death_count, std::uint64_t seed) {
    Simulator& simulator = cluster_.get_simulator();
    simulator.run_for(1s);
    ASSERT_TRUE(simulator.run_until([&] { return count_dead_nodes() >= death_count; }, 60s));
    const std::vector<Machine*> machines = cluster_.list_running_machines();
    machines[seed * 5 % machines.size()]->cut_power();
  }

  bool has_ended() {
    return cluster_.get_acknowledged_step() == kLastStepOfRun || !cluster_.find_failure_reason().empty();
  }

  void on_node_start(Machine& machine, NodeEnvironment& environment) override {
    const auto run_task = [this, &machine](const Application& inner, TaskContext& task) {
      const TaskKey key = get_task_key(task);
      if (!is_running_task_copy() && key.step >= kFatalStep) owners_[key.patch].insert(&machine);
      if (is_fatal_(task) && !(options_.spares_owners && owners_[key.patch].contains(&machine))) {
        if (std::exchange(options_.awaits_backup, false)) {
          (waiting_machine_ = &machine)->pause();
        } else {
          if (waiting_machine_ != nullptr) waiting_machine_->kill();
          ended_machines_.emplace_back(&machine)->kill();
        }
      }
      inner.run_task(task);
    };
    environment.add_decorator(environment.application,
                              std::make_shared<InterceptedApplication>(*environment.application, run_task));
  }

  TaskPredicate is_fatal_;
  FatalTaskOptions options_;
  std::map<PatchId, std::set<const Machine*>> owners_;
  Machine* waiting_machine_ = nullptr;
  std::vector<Machine*> ended_machines_;
  std::shared_ptr<const Application> application_ =
      stencil::create_application(stencil::parse_workload("mesh = {patches_per_node = 4, patch_cells = 4, fields = 1}\n"
                                                          "cost = {min_ms = 2.0, max_ms = 20.0}"),
                                  kNodeCount);
  SimulatedCluster cluster_;
};

/// Selects the first task of kFatalStep, or the first that runs on a copy of its patch.
class TaskSelector {
 public:
  explicit TaskSelector(bool selects_copy) : selects_copy_(selects_copy) {}

  /// True for the selected task, in kFatalStep and in the later steps.
  bool is_selected(const TaskContext& task) {
    TaskKey key = get_task_key(task);
    if (!key_ && key.step == kFatalStep && (!selects_copy_ || is_running_task_copy())) key_ = key;
    key.step = std::min(key.step, kFatalStep);
    return key == key_;
  }
  [[nodiscard]] PatchId get_patch() const { return key_.value().patch; }

 private:
  bool selects_copy_;
  std::optional<TaskKey> key_;
};

TEST(FatalTask, IsNamedAndEndsAtMostFourNodes) {
  for (const auto& [policy, starts_on_thief] :
       {std::pair("none", false), {kDefaultPolicyName, false}, {kDefaultPolicyName, true}, {"shuffle", true}}) {
    for (std::uint64_t seed = 0; seed < 4; ++seed) {
      SCOPED_TRACE(fmt::format("policy {}, starts on a thief {}, seed {}", policy, starts_on_thief, seed));
      TaskSelector selector(starts_on_thief);
      FatalTaskRun run(policy, seed, std::bind_front(&TaskSelector::is_selected, &selector));
      EXPECT_LE(run.count_dead_nodes(), 4U);
      EXPECT_EQ(run.get_cluster().get_acknowledged_step(), kFatalStep - 1);
      EXPECT_THAT(
          run.get_cluster().find_failure_reason(),
          testing::ContainsRegex(fmt::format("task .* of patch {} in step {}.* was running when its node was lost",
                                             selector.get_patch(), kFatalStep)));
    }
  }
}

/// One disk has syncs of `sync_time_ms` from step 1 on, so the steps before kFatalStep are committed between the
/// losses.
std::size_t count_dead_nodes_with_slow_disk(std::uint64_t seed, double sync_time_ms) {
  const auto slow_down_disks = [&](SimulatedCluster& cluster, const std::vector<Machine*>& /*ended_machines*/) {
    ASSERT_TRUE(cluster.get_simulator().run_until([&] { return cluster.get_acknowledged_step() >= Step{1}; }, 10s));
    const std::vector<Machine*> machines = cluster.list_running_machines();
    for (Machine* machine : machines) machine->get_volume().slowdown = static_cast<double>(1 + 10 * (seed % 5));
    machines[seed % machines.size()]->get_volume().slowdown = sync_time_ms;
  };
  TaskSelector selector(false);
  return FatalTaskRun("none", seed, std::bind_front(&TaskSelector::is_selected, &selector),
                      {.inject_faults = slow_down_disks})
      .count_dead_nodes();
}

TEST(FatalTask, EndsAtMostFourNodesAlthoughEarlierStepsAreCommittedMeanwhile) {
  for (const auto& [seed, sync_time_ms] : {std::pair(62, 400), {97, 160}, {107, 360}})
    EXPECT_LE(count_dead_nodes_with_slow_disk(seed, sync_time_ms), 4U) << seed;
}

TEST(FatalTask, EndsAtMostFourNodesAlthoughTheLogIsSlow) { EXPECT_LE(count_dead_nodes_with_slow_disk(31, 720), 4U); }

/// Expected to fail: see the known issues in README.md.
TEST(FatalTask, EndsAtMostFourNodesAlthoughItRunsAsABackup) {
  std::size_t max_dead_count = 0;
  for (const bool awaits_backup : {false, true}) {
    TaskSelector selector(true);
    FatalTaskRun run("shuffle", 2, std::bind_front(&TaskSelector::is_selected, &selector),
                     {.awaits_backup = awaits_backup});
    max_dead_count = std::max(max_dead_count, run.count_dead_nodes());
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(max_dead_count, 4U), "max_dead_count");
}

TEST(FatalTask, IsNamedAlthoughAnotherNodeFailsMeanwhile) {
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    TaskSelector selector(false);
    FatalTaskRun run(kDefaultPolicyName, seed, std::bind_front(&TaskSelector::is_selected, &selector),
                     {.failure_death_count = 1 + seed % 3});
    EXPECT_LE(run.count_dead_nodes(), 5U) << seed;
    const std::string outcome = run.get_cluster().find_failure_reason();
    EXPECT_THAT(outcome, testing::HasSubstr("was running when its node was lost"))
        << seed << run.get_cluster().describe_nodes();
  }
}

TEST(FatalTask, LossOfANodeThatHasReturnedIsNotBlamedOnItsFormerTask) {
  constexpr std::size_t kLossCount = 4;
  TaskSelector selector(false);
  std::size_t loss_count = 0;
  const auto is_fatal = [&](const TaskContext& task) {
    return selector.is_selected(task) && loss_count++ < kLossCount;
  };
  const auto inject_faults = [&](SimulatedCluster& cluster, const std::vector<Machine*>& ended_machines) {
    Simulator& simulator = cluster.get_simulator();
    ASSERT_TRUE(simulator.run_until([&] { return ended_machines.size() == kLossCount; }, 60s));
    // The task is delayed meanwhile.
    simulator.run_for(3s);
    const std::size_t member_count = cluster.get_newest_view()->get_size();
    cluster.start_node(*ended_machines.back());
    ASSERT_TRUE(simulator.run_until([&] { return cluster.get_newest_view()->get_size() > member_count; }, 10s));
    simulator.run_for(1s);
    ended_machines.back()->kill();
  };
  FatalTaskRun run("none", 0, is_fatal, {.inject_faults = inject_faults});
  EXPECT_EQ(run.get_cluster().find_failure_reason(), "");
  EXPECT_EQ(run.get_cluster().get_acknowledged_step(), kLastStepOfRun);
}

/// Expected to fail: see the known issues in README.md. The fifth execution would succeed.
TEST(FatalTask, CorrectTaskIsNotBlamedForNodesThatStayAbsent) {
  TaskSelector selector(false);
  std::size_t loss_count = 0;
  FatalTaskRun run("none", 0, [&](const TaskContext& task) { return selector.is_selected(task) && loss_count++ < 4; });
  const std::string failure_reason = run.get_cluster().find_failure_reason();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failure_reason, ""), "was running when its node was lost");
}

TEST(FatalTask, TaskThatEndsOnlyItsThievesIsNoLongerLent) {
  for (const std::uint64_t seed : {0, 1, 2, 3, 246, 288}) {
    TaskSelector selector(true);
    FatalTaskRun run(kDefaultPolicyName, seed, std::bind_front(&TaskSelector::is_selected, &selector),
                     {.spares_owners = true});
    EXPECT_GE(run.count_dead_nodes(), 1U) << seed;
    EXPECT_LE(run.count_dead_nodes(), 2U) << seed;
    EXPECT_EQ(run.get_cluster().get_acknowledged_step(), kLastStepOfRun) << seed;
  }
}

/// The policy moves the patch after every step.
TEST(FatalTask, TaskThatEndsOnlyItsThievesIsNoLongerLentAfterItsPatchMoves) {
  TaskSelector selector(true);
  FatalTaskRun run("shuffle", 0, std::bind_front(&TaskSelector::is_selected, &selector), {.spares_owners = true});
  EXPECT_LE(run.count_dead_nodes(), 2U);
}

/// Expected to fail: see the known issues in README.md.
TEST(FatalTask, TaskThatEndsOnlyItsThievesEndsTwoNodesInEveryOrderOfMoves) {
  std::size_t max_dead_count = 0;
  // Which seeds fail depends on the timing. About 1 in 20 does.
  for (std::uint64_t seed = 45; seed < 245 && max_dead_count <= 2; ++seed) {
    TaskSelector selector(true);
    FatalTaskRun run("shuffle", seed, std::bind_front(&TaskSelector::is_selected, &selector), {.spares_owners = true});
    max_dead_count = run.count_dead_nodes();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(max_dead_count, 2U), "max_dead_count");
}

/// True for the tasks of the first 4 patches that begin kFatalStep.
FatalTaskRun::TaskPredicate select_four_patches() {
  return [patches = std::set<PatchId>()](const TaskContext& task) mutable {
    if (task.get_stage().step != kFatalStep) return false;
    if (patches.size() < 4) patches.insert(task.get_stage().patch);
    return patches.contains(task.get_stage().patch);
  };
}

/// Expected to fail: see the known issues in README.md.
TEST(FatalTask, TasksOfSeveralPatchesFailTheRun) {
  std::size_t unnamed_count = 0;
  // In the seeds 15 and 24, the losses also take all copies of a record, and the nodes restart to compute it again.
  for (const std::uint64_t seed : {0, 1, 2, 6, 7, 15, 24}) {
    FatalTaskRun run(kDefaultPolicyName, seed, select_four_patches());
    unnamed_count += run.get_cluster().find_failure_reason().find("SIGKILL") == std::string::npos ? 1 : 0;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unnamed_count, 0U), "unnamed_count");
}

/// Expected to fail: see the known issues in README.md. About 1 seed of 3 loses the quorum.
TEST(FatalTask, TasksOfSeveralPatchesLeaveAQuorumWhicheverNodesOwnThem) {
  std::size_t lost_quorum_count = 0;
  for (std::uint64_t seed = 4; seed < 104 && lost_quorum_count == 0; ++seed) {
    FatalTaskRun run(kDefaultPolicyName, seed, select_four_patches());
    lost_quorum_count += lacks_voter_quorum(run.get_cluster().list_running_machines()) ? 1 : 0;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost_quorum_count, 0U), "lost_quorum_count");
}

/// Expected to fail: see the known issues in README.md.
TEST(FatalTask, KernelThatEndsEveryThiefEndsAtMostFourNodes) {
  FatalTaskRun run(kDefaultPolicyName, 0, [](const TaskContext& /*task*/) { return is_running_task_copy(); });
  const std::size_t dead_count = run.count_dead_nodes();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(dead_count, 4U), "dead_count");
}

}  // namespace
}  // namespace nudge
