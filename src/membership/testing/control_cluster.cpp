#include "membership/testing/control_cluster.h"

#include <gmock/gmock.h>

#include <cstdlib>

#include "consensus/stored_run.h"
#include "simulator/voter_disks.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// As many steps as an engine may run ahead of the commit.
constexpr std::uint64_t kStepWindow = 8;

SimulatorOptions build_simulator_options(const ControlClusterOptions& options) {
  const bool is_logging = std::getenv("NUDGE_TEST_LOG") != nullptr;
  return {options.seed, options.profile, is_logging ? std::optional(LogLevel::kDebug) : std::nullopt};
}

}  // namespace

ControlNode::ControlNode(ControlCluster& cluster, const Platform& platform, const ControlOptions& options)
    : cluster_(cluster),
      messenger_(platform.clock, platform.network, platform.process),
      control_(create_control_plane(platform, messenger_, options)),
      step_timer_(platform.clock, [this] { propose_next_step(); }) {
  control_->start(*this);
}

void ControlNode::on_view(const ViewPointer& view) {
  cluster_.check_view(*view);
  EXPECT_TRUE(view->find_rank(get_id()).has_value());
  EXPECT_EQ(committed_step_.value_or(Step{}).value, view->get_base_step().value);
  messenger_.begin_epoch(view->get_epoch(), [] {});
  view_ = view;
  committed_step_ = proposed_step_ = view->get_base_step();
  step_timer_.cancel();
  if (view->get_id(0) != get_id()) return;
  control_->report_recovered(view->get_epoch());
  step_timer_.start(Duration::zero());
}

void ControlNode::on_commit(const CommitRecord& commit) {
  cluster_.check_commit(commit);
  EXPECT_EQ(commit.previous_step.value, committed_step_.value_or(commit.previous_step).value);
  committed_step_ = commit.step;
}

/// The digest names the epoch, so that a step that is committed twice is detected.
void ControlNode::propose_next_step() {
  step_timer_.start(cluster_.options_.step_interval);
  if (proposed_step_ >= std::min(committed_step_.value_or(Step{}) + kStepWindow, control_->get_settings().final_step))
    return;
  proposed_step_ = proposed_step_ + 1;
  CommitRecord commit{.step = proposed_step_,
                      .previous_step = proposed_step_ - 1,
                      .digest = {view_->get_epoch().value, get_id().value}};
  if (const std::size_t value_count = cluster_.options_.reduction_bytes / sizeof(double); value_count > 0)
    commit.reductions.push_back({{proposed_step_}, std::vector<double>(value_count)});
  control_->propose_commit(view_->get_epoch(), std::move(commit));
}

ControlCluster::ControlCluster(const ControlClusterOptions& options)
    : options_(options), simulator_(build_simulator_options(options)) {
  for (std::size_t index = 0; index < options.node_count; ++index) simulator_.add_machine();
  node_options_ = {.expected_node_count = static_cast<std::uint32_t>(options.node_count),
                   .run_identity = {{"build", "test"}},
                   .settings = {.final_step = options.final_step}};
  for (MachineIndex index = 0; index < options.seed_count; ++index)
    node_options_.join_addresses.push_back(get_machine(index).get_address());
}

void ControlCluster::start_node(MachineIndex index) {
  Machine& machine = index < simulator_.get_machine_count() ? get_machine(index) : simulator_.add_machine();
  ControlOptions options = node_options_;
  options.name = machine.get_name();
  options.address = machine.get_address();
  options.failure_domain = failure_domains_.contains(index) ? failure_domains_.at(index) : machine.get_name();
  if (machine.is_running()) machine.kill();
  machine.start(
      [this, options](const Platform& platform) { return std::make_shared<ControlNode>(*this, platform, options); });
}

void ControlCluster::start_nodes(const std::vector<MachineIndex>& indexes) {
  for (const MachineIndex index : indexes) start_node(index);
}

void ControlCluster::start_all_nodes() {
  for (MachineIndex index = 0; index < simulator_.get_machine_count(); ++index) start_node(index);
}

void ControlCluster::cut_all_power() {
  for (MachineIndex index = 0; index < simulator_.get_machine_count(); ++index) get_machine(index).cut_power();
}

void ControlCluster::break_link(MachineIndex first_index, MachineIndex second_index) {
  simulator_.get_fabric().block_direction(first_index, second_index);
  simulator_.get_fabric().block_direction(second_index, first_index);
}

bool ControlCluster::recover_if_voters_are_lost() {
  std::vector<Machine*> machines;
  for (MachineIndex index = 0; index < simulator_.get_machine_count(); ++index) {
    if (get_node(index) != nullptr) machines.push_back(&get_machine(index));
  }
  if (!lacks_voter_quorum(machines)) return false;
  EXPECT_LE(list_voter_machines(machines).size(), 2U) << "the disks of 3 voters need no operator";
  simulator_.run_for(60s);
  for (const Machine* machine : machines)
    EXPECT_THAT(get_status(machine->get_index()).reason, testing::HasSubstr("run `nudge recover`"));
  Machine& survivor = **std::ranges::find_if(
      machines, [](const Machine* machine) { return read_stored_run(machine->get_platform().disk).has_value(); });
  run_recover_command(simulator_, survivor);
  start_node(survivor.get_index());
  return true;
}

MachineIndex ControlCluster::find_coordinator(MachineIndex observer) {
  return std::stoul(get_status(observer).coordinator.substr(1));
}

std::vector<MachineIndex> ControlCluster::list_machines(bool is_voter) {
  const ReplicatedState state =
      read_stored_log(get_machine(find_coordinator()).get_platform().disk).state.value_or(ReplicatedState{});
  std::vector<MachineIndex> indexes;
  for (MachineIndex index = 0; index < simulator_.get_machine_count(); ++index) {
    if ((find_server(state.configuration, get_node(index)->get_id()) != nullptr) == is_voter) indexes.push_back(index);
  }
  return indexes;
}

bool ControlCluster::poll_until(const std::function<bool()>& condition, Duration timeout) {
  const Duration deadline = simulator_.get_time() + timeout;
  while (!condition()) {
    if (simulator_.get_time() >= deadline) return false;
    simulator_.run_for(10ms);
  }
  return true;
}

bool ControlCluster::wait_until_epoch(std::size_t member_count, Duration timeout) {
  const auto is_running = [&] {
    std::size_t running_count = 0;
    for (MachineIndex index = 0; index < simulator_.get_machine_count(); ++index) {
      const ControlNode* node = get_node(index);
      if (node == nullptr || !node->get_view() || node->get_view()->get_epoch() != get_latest_epoch()) continue;
      if (node->get_view()->get_size() == member_count && get_status(index).state == RunState::kRunning)
        ++running_count;
    }
    return running_count == member_count;
  };
  return poll_until(is_running, timeout);
}

bool ControlCluster::wait_until_running(std::size_t member_count, Duration timeout) {
  if (!wait_until_epoch(member_count, timeout)) return false;
  const Step step = get_acknowledged_step();
  return poll_until([&] { return get_acknowledged_step() > step; }, timeout);
}

bool ControlCluster::wait_until_state(RunState state, Duration timeout) {
  const auto has_state = [&] {
    for (MachineIndex index = 0; index < simulator_.get_machine_count(); ++index) {
      if (get_node(index) != nullptr && get_status(index).state != state) return false;
    }
    return true;
  };
  return poll_until(has_state, timeout);
}

void ControlCluster::check_view(const View& view) {
  const auto [known, is_new] =
      views_.emplace(view.get_epoch(), ViewSummary{view.get_base_step(), view.get_size(), view.get_id(0)});
  if (testing::Test::HasFailure() || !options_.has_single_history) return;
  EXPECT_GE(view.get_size(), 3U);
  const ViewSummary& summary = known->second;
  EXPECT_TRUE(summary.base_step == view.get_base_step() && summary.size == view.get_size() &&
              summary.first_id == view.get_id(0))
      << "two views of epoch " << view.get_epoch().value;
  const auto next_commit = commits_.upper_bound(view.get_base_step());
  if (next_commit == commits_.end()) return;
  EXPECT_GE(next_commit->second.high, view.get_epoch().value)
      << "the base step omits step " << next_commit->first.value;
}

void ControlCluster::check_commit(const CommitRecord& commit) {
  const auto [known, is_new] = commits_.emplace(commit.step, commit.digest);
  if (testing::Test::HasFailure() || !options_.has_single_history) return;
  EXPECT_TRUE(known->second == commit.digest) << "two commits of step " << commit.step.value;
  if (!is_new) return;
  const auto next_view = views_.upper_bound(Epoch{commit.digest.high});
  if (next_view != views_.end()) {
    EXPECT_GE(next_view->second.base_step.value, commit.step.value) << "a commit after the end of its epoch";
  }
}

}  // namespace nudge
