// Tasks that end the process that runs them. All times are virtual.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "lending/borrower.h"
#include "simulator/checkers/expected_run.h"
#include "simulator/intercepted_application.h"
#include "simulator/simulated_cluster.h"
#include "stencil/application.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr Step kFatalStep{4};
constexpr Step kLastStepOfRun{24};

class FatalTaskRun final : ClusterObserver {
 public:
  using TaskPredicate = std::function<bool(const TaskContext&)>;

  /// With `failure_death_count`, one more node fails after the task has ended that many. With `awaits_backup`, the
  /// first execution ends its node only when the second one begins.
  FatalTaskRun(const std::string& policy, std::uint64_t seed, TaskPredicate is_fatal,
               std::size_t failure_death_count = 0, bool awaits_backup = false)
      : is_fatal_(std::move(is_fatal)),
        awaits_backup_(awaits_backup),
        cluster_(*application_, create_options(policy, seed)) {
    cluster_.add_observer(*this);
    cluster_.start_nodes();
    if (failure_death_count > 0) cut_power_after(failure_death_count, seed);
    for (int second = 0; second < 100 && !has_ended(); ++second) cluster_.get_simulator().run_for(1s);
  }

  [[nodiscard]] SimulatedCluster& get_cluster() { return cluster_; }
  [[nodiscard]] std::size_t count_dead_nodes() { return kNodeCount - cluster_.list_running_machines().size(); }
  /// True if a backup ended the owner before the loss of the thief was known, so that both left in one epoch.
  [[nodiscard]] bool has_lost_owner_with_thief() const { return has_double_loss_ && copy_death_count_ >= 2; }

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

  void on_view(Machine& /*machine*/, const ViewPointer& view) override {
    has_double_loss_ |= view->get_epoch() == Epoch{2} && view->get_size() == kNodeCount - 2;
  }

  void on_node_start(Machine& machine, NodeEnvironment& environment) override {
    const auto run_task = [this, &machine](const Application& inner, TaskContext& task) {
      if (is_fatal_(task)) {
        copy_death_count_ += is_running_task_copy() ? 1 : 0;
        if (std::exchange(awaits_backup_, false)) {
          (waiting_machine_ = &machine)->pause();
        } else {
          if (waiting_machine_ != nullptr) waiting_machine_->kill();
          machine.kill();
        }
      }
      inner.run_task(task);
    };
    environment.add_decorator(environment.application,
                              std::make_shared<InterceptedApplication>(*environment.application, run_task));
  }

  TaskPredicate is_fatal_;
  bool awaits_backup_;
  Machine* waiting_machine_ = nullptr;
  std::size_t copy_death_count_ = 0;
  bool has_double_loss_ = false;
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

TEST(FatalTask, IsNamedAndEndsAtMostFourNodesAndABackup) {
  for (const auto& [policy, starts_on_thief] :
       {std::pair("none", false), {kDefaultPolicyName, false}, {kDefaultPolicyName, true}, {"shuffle", true}}) {
    for (std::uint64_t seed = 0; seed < 4; ++seed) {
      SCOPED_TRACE(fmt::format("policy {}, starts on a thief {}, seed {}", policy, starts_on_thief, seed));
      TaskSelector selector(starts_on_thief);
      FatalTaskRun run(policy, seed, std::bind_front(&TaskSelector::is_selected, &selector));
      EXPECT_LE(run.count_dead_nodes(), run.has_lost_owner_with_thief() ? 5U : 4U);
      EXPECT_EQ(run.get_cluster().get_acknowledged_step(), kFatalStep - 1);
      EXPECT_THAT(
          run.get_cluster().find_failure_reason(),
          testing::ContainsRegex(fmt::format("task .* of patch {} in step {}.* was running when its node was lost",
                                             selector.get_patch(), kFatalStep)));
    }
  }
}

/// Expected to fail: see docs/known-issues.md.
TEST(FatalTask, EndsAtMostFourNodesAlthoughItRunsAsABackup) {
  std::size_t max_dead_count = 0;
  for (const bool awaits_backup : {false, true}) {
    TaskSelector selector(true);
    FatalTaskRun run("shuffle", 2, std::bind_front(&TaskSelector::is_selected, &selector), 0, awaits_backup);
    max_dead_count = std::max(max_dead_count, run.count_dead_nodes());
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(max_dead_count, 4U), "max_dead_count");
}

TEST(FatalTask, IsNamedAlthoughAnotherNodeFailsMeanwhile) {
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    TaskSelector selector(false);
    FatalTaskRun run(kDefaultPolicyName, seed, std::bind_front(&TaskSelector::is_selected, &selector), 1 + seed % 3);
    EXPECT_LE(run.count_dead_nodes(), 5U) << seed;
    const std::string outcome = run.get_cluster().find_failure_reason();
    EXPECT_THAT(outcome, testing::HasSubstr("was running when its node was lost"))
        << seed << run.get_cluster().describe_nodes();
  }
}

TEST(FatalTask, TaskThatEndsOnlyItsThievesIsNoLongerLent) {
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    TaskSelector selector(true);
    FatalTaskRun run(kDefaultPolicyName, seed,
                     [&](const TaskContext& task) { return selector.is_selected(task) && is_running_task_copy(); });
    EXPECT_THAT(run.count_dead_nodes(), testing::AnyOf(1U, 2U)) << seed;
    EXPECT_EQ(run.get_cluster().get_acknowledged_step(), kLastStepOfRun) << seed;
  }
}

}  // namespace
}  // namespace nudge
