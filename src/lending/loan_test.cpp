// Loans on simulated clusters. All times are virtual.
#include <gmock/gmock.h>

#include "lending/borrower.h"
#include "lending/loan_plan.h"
#include "simulator/degradation.h"
#include "simulator/intercepted_application.h"
#include "simulator/simulation_run.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

/// One patch, so that only loans can spread its work. Its first tasks write alternating bytes of one block. Those of a
/// second kernel then resize a block each, send a message and contribute to a reduction.
class SinglePatchApplication final : public Application {
 public:
  static constexpr std::uint64_t kUpdateCount = 61;
  static constexpr std::uint64_t kSummaryCount = 3;

  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return {}; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return step_count; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t kernel) const override {
    return std::array{"update", "summarize", "collect"}.at(kernel);
  }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return 1; }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t /*index*/) const override { return kPatch; }
  void initialize_patch(PatchEditor& patch) const override { patch.resize_block(0, size_bytes, Lifetime::kPersistent); }
  void build_stage(const StageInfo& /*stage*/, StageBuilder& builder) const override {
    for (std::uint64_t index = 0; index < kUpdateCount; ++index) {
      builder.add_task(kUpdate, index);
      has_serial_updates ? builder.writes(0) : builder.writes_disjoint(0);
    }
    for (BlockId block = 1; block <= kSummaryCount; ++block) {
      builder.add_task(kSummarize, block).reads(0).writes(block).sends(kPatch, block);
      if (has_reductions) builder.contributes(block, ReductionOperator::kSum, Lifetime::kPersistent);
    }
    builder.add_task(kCollect, 0, TaskKind::kCommunication).writes(0);
    for (MessageTag tag = 1; tag <= kSummaryCount; ++tag) builder.receives(kPatch, tag);
  }
  void run_task(TaskContext& task) const override {
    const std::uint64_t argument = task.get_argument();
    if (task.get_kernel() == kCollect) {
      for (MessageTag tag = 1; tag <= kSummaryCount; ++tag) task.write_block(0)[tag] = task.receive(kPatch, tag)[0];
      return;
    }
    charge_simulated_time(task_time);
    if (task.get_kernel() == kUpdate) {
      const auto bytes = view_as<std::uint8_t>(task.write_block(0));
      for (std::uint64_t index = argument; index < bytes.size(); index += kUpdateCount) {
        bytes[index] = static_cast<std::uint8_t>(5 * bytes[index] + index + 1);
      }
      return;
    }
    const std::byte value = task.read_block(0)[size_bytes - argument];
    task.resize_block(static_cast<BlockId>(argument), task.get_stage().step.value, Lifetime::kPersistent).back() =
        value;
    task.send(kPatch, argument, 1)[0] = value;
    if (has_reductions) task.contribute(argument, std::array{static_cast<double>(value)});
  }
  void finish_stage(StageOutcome& outcome) const override { outcome.end_step(); }

  [[nodiscard]] Duration get_serial_step_time() const { return (kUpdateCount + kSummaryCount) * task_time; }

  std::uint64_t step_count = 6;
  std::uint64_t size_bytes = 1003;
  Duration task_time = 5ms;
  bool has_reductions = true;
  bool has_serial_updates = false;

 private:
  enum Kernel : std::uint8_t { kUpdate, kSummarize, kCollect };
  static constexpr PatchId kPatch{1};
};

class LoanTest : public testing::Test, private ClusterObserver {
 protected:
  void start_run() {
    options.cluster.node_count = node_count;
    options.cluster.node.control.settings.final_step = {application.step_count};
    run.reset();
    expected = compute_expected_run(application, Step{application.step_count}, 1);
    run.emplace(application, options);
    run->add_checkers(expected);
    run->get_cluster().add_observer(*this);
    run->start();
  }
  /// Between the acknowledgements of the last two steps.
  [[nodiscard]] Duration get_last_step_time() const { return commit_times.back() - commit_times.rbegin()[1]; }

  SinglePatchApplication application;
  SimulationOptions options;
  std::size_t node_count = 6;
  /// Called after each task that runs on a copy, on another machine than the patch's.
  std::function<void(Machine& thief, TaskContext&)> on_borrowed_task = [](Machine&, TaskContext&) {};
  std::function<void()> on_owner_copy = [] {};  ///< Called after each backup or audit on the patch's machine.
  Machine* owner = nullptr;
  std::size_t borrowed_task_count = 0;
  std::vector<Duration> commit_times;
  ExpectedRun expected;
  std::optional<SimulationRun> run;

 private:
  void on_node_start(Machine& machine, NodeEnvironment& environment) override {
    const auto run_task = [this, &machine](const Application& inner, TaskContext& task) {
      inner.run_task(task);
      if (!is_running_task_copy()) owner = &machine;
      if (is_running_task_copy() && owner == &machine) on_owner_copy();
      if (owner == nullptr || owner == &machine) return;
      ++borrowed_task_count;
      on_borrowed_task(machine, task);
    };
    environment.add_decorator(environment.application,
                              std::make_shared<InterceptedApplication>(*environment.application, run_task));
  }
  void on_acknowledgement(Machine& machine, const CommitRecord& /*commit*/) override {
    commit_times.push_back(machine.get_time());
  }
};

TEST_F(LoanTest, SpreadsTheTasksOfOnePatchWithAndWithoutReductions) {
  for (const bool has_reductions : {true, false}) {
    application.has_reductions = has_reductions;
    start_run();
    run->run_until_finished();
    EXPECT_LT(get_last_step_time(), application.get_serial_step_time() / 4);
  }
}

TEST_F(LoanTest, ThiefRunsTheTasksOfOnePatchOnSeveralWorkers) {
  options.cluster.machine.worker_count = 4;
  std::map<MachineIndex, Duration> end_times;
  std::size_t overlapping_task_count = 0;
  on_borrowed_task = [&](Machine& thief, TaskContext& /*task*/) {
    const Duration end_time = std::exchange(end_times[thief.get_index()], thief.get_time() + application.task_time);
    overlapping_task_count += thief.get_time() < end_time ? 1 : 0;
  };
  start_run();
  run->run_until_finished();
  EXPECT_GT(overlapping_task_count, borrowed_task_count / 2);
}

TEST_F(LoanTest, KeepsTasksThatAreNotWorthTheirBytes) {
  application.size_bytes = 1 << 20;
  application.task_time = 50us;
  // The first step has no measurements yet.
  on_borrowed_task = [](Machine&, TaskContext& task) { EXPECT_EQ(task.get_stage().step, Step{1}); };
  start_run();
  run->run_until_finished();
  EXPECT_LT(borrowed_task_count, SinglePatchApplication::kUpdateCount);
}

TEST_F(LoanTest, KeepsTasksThatAnIdleWorkerStartsAtOnce) {
  application.has_serial_updates = true;
  // The owner measures a slowdown, and the nodes without tasks do not.
  options.cluster.simulator.profile.background_cpu_fraction = 0.3;
  for (const std::size_t worker_count : {1, 4}) {
    options.cluster.machine.worker_count = worker_count;
    owner = nullptr;
    start_run();
    run->run_until_finished();
    const std::uint64_t waiting_task_count = worker_count == 1 ? SinglePatchApplication::kSummaryCount - 1 : 0;
    EXPECT_LE(SimulatedCluster::find_node(*owner)->get_counters().tasks_lent,
              application.step_count * waiting_task_count);
  }
}

TEST_F(LoanTest, FinishesTheStepWhileAThiefIsPaused) {
  Machine* paused_thief = nullptr;
  on_borrowed_task = [&](Machine& thief, TaskContext& task) {
    if (paused_thief == nullptr && task.get_stage().step == Step{3}) (paused_thief = &thief)->pause();
  };
  start_run();
  Simulator& simulator = run->get_cluster().get_simulator();
  simulator.run_until([&] { return paused_thief != nullptr; }, 1min);
  ASSERT_NE(paused_thief, nullptr);
  const Epoch epoch = run->get_cluster().get_newest_view()->get_epoch();
  simulator.run_for(application.get_serial_step_time() / 2);
  EXPECT_GE(SimulatedCluster::find_node(*owner)->get_counters().computed_step, Step{3});
  // Its late results arrive in the same epoch, and must not be applied.
  paused_thief->resume();
  run->run_until_finished();
  EXPECT_EQ(run->get_cluster().get_newest_view()->get_epoch(), epoch);
}

TEST_F(LoanTest, AppliesEachTaskOnceWhicheverSideFails) {
  const std::vector<std::function<void(Machine&, Machine&)>> faults{
      [](Machine& machine, Machine&) { machine.kill(); }, [](Machine& machine, Machine&) { machine.cut_power(); },
      [](Machine& machine, Machine&) { machine.pause(); },
      [](Machine& machine, Machine& peer) { machine.reset_links(peer); }};
  for (std::size_t seed = 0; seed < 10 * faults.size(); ++seed) {
    SCOPED_TRACE(seed);
    options.cluster.simulator.seed = seed;
    options.cluster.machine.worker_count = 1 + seed % 3;
    Machine* failed_machine = owner = nullptr;
    borrowed_task_count = 0;
    on_borrowed_task = [&](Machine& thief, TaskContext&) {
      if (borrowed_task_count != 1 + 3 * seed) return;
      const bool is_owner_failing = seed / faults.size() % 2 == 0;
      failed_machine = is_owner_failing ? owner : &thief;
      faults[seed % faults.size()](*failed_machine, is_owner_failing ? thief : *owner);
    };
    start_run();
    run->run_for(20s);
    ASSERT_NE(failed_machine, nullptr);
    if (failed_machine->is_running() && failed_machine->is_paused()) failed_machine->resume();
    run->run_until_finished();
  }
}

TEST_F(LoanTest, OwnerRunsFewBackupsForLoansThatCrossAnEpochChange) {
  application.task_time = 400ms;
  application.step_count = 4;
  std::size_t backup_count = 0;
  on_owner_copy = [&] { ++backup_count; };
  for (Duration delay{}; delay < 6s; delay += 100ms) {
    owner = nullptr;
    start_run();
    SimulatedCluster& cluster = run->get_cluster();
    Simulator& simulator = cluster.get_simulator();
    ASSERT_TRUE(simulator.run_until([&] { return cluster.get_acknowledged_step() == Step{1}; }, 1min));
    const auto restore_link = degrade_machine(simulator, *owner, {.link_delay = 150ms});
    simulator.run_for(delay);
    backup_count = 0;
    std::vector<Machine*> machines = cluster.list_running_machines();
    std::erase(machines, owner);
    std::erase(machines, &simulator.get_machine(cluster.find_coordinator().value()));
    machines.front()->kill();
    simulator.run_for(500ms);
    restore_link();
    run->run_until_finished();
    EXPECT_LE(backup_count, 3) << "delay " << to_seconds(delay);
  }
}

TEST_F(LoanTest, ForwardsTasksBeyondThePartnersAndSurvivesTheFailureOfSuchAThief) {
  node_count = 30;
  for (const auto inject_fault : {&Machine::kill, &Machine::pause}) {
    Machine* failed_machine = owner = nullptr;
    on_borrowed_task = [&](Machine& thief, TaskContext& task) {
      if (failed_machine != nullptr || task.get_stage().step != Step{3}) return;
      const ViewPointer view = run->get_cluster().get_newest_view();
      const auto get_rank = [&](Machine& machine) {
        return view->find_rank(machine.get_platform().process.get_node_id()).value();
      };
      if (std::ranges::count(PartnerGraph(view).list_partners(get_rank(*owner)), get_rank(thief)) > 0) return;
      std::invoke(inject_fault, failed_machine = &thief);
    };
    start_run();
    run->run_for(20s);
    ASSERT_NE(failed_machine, nullptr);
    if (failed_machine->is_running() && failed_machine->is_paused()) failed_machine->resume();
    run->run_until_finished();
  }
}

TEST_F(LoanTest, NamesATaskThatThrowsOnAThiefAndCommitsTheStepsBefore) {
  on_borrowed_task = [](Machine&, TaskContext& task) {
    if (task.get_stage().step == Step{3}) throw Error("negative density");
  };
  start_run();
  EXPECT_THAT(
      [&] { run->run_until_finished(); },
      ThrowsMessage<Error>(testing::ContainsRegex("task update.[0-9]+. of patch 1 in step 3.*negative density")));
  EXPECT_EQ(run->get_cluster().get_acknowledged_step(), Step{2});
}

TEST_F(LoanTest, TheDefaultSampleFindsHiddenStateWithoutLoans) {
  options.cluster.node.policy = "none";
  application.step_count = 100;
  on_borrowed_task = [](Machine&, TaskContext& task) {
    task.write_block(task.get_kernel() == 0 ? 0 : static_cast<BlockId>(task.get_argument()))[0] ^= std::byte{1};
  };
  start_run();
  EXPECT_THAT([&] { run->run_until_finished(); }, ThrowsMessage<Error>(HasSubstr("is nondeterministic")));
}

TEST_F(LoanTest, TheDefaultSampleRepeatsUnderHalfAPercentOfTheWork) {
  options.cluster.node.policy = "none";
  application.step_count = 200;
  start_run();
  run->run_until_finished();
  EXPECT_GE(borrowed_task_count, 5U);
  EXPECT_LT(2 * borrowed_task_count, expected.compute_task_count / 200);
}

}  // namespace
}  // namespace nudge
