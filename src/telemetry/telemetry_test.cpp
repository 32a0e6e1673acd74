#include "telemetry/telemetry.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"
#include "telemetry/report.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

struct TelemetryNode {
  explicit TelemetryNode(const Platform& platform)
      : messenger(platform.clock, platform.network, platform.process),
        telemetry(
            {platform, messenger, [this]() -> const NodeCounters& { return counters; }, [this] { return status; }}) {}

  Messenger messenger;
  NodeCounters counters;
  RunStatus status{RunState::kRunning};
  Telemetry telemetry;
};

/// Stands in for the control plane.
class TelemetryTest : public testing::Test {
 protected:
  static constexpr std::size_t kNodeCount = 40;

  TelemetryTest() {
    for (std::size_t index = 0; index < kNodeCount; ++index) {
      simulator_.add_machine().start(
          [](const Platform& platform) { return std::make_shared<TelemetryNode>(platform); });
    }
    begin_epoch();
  }

  void for_each_node(const std::function<void(TelemetryNode&, Machine&)>& action) {
    for (MachineIndex index = 0; index < kNodeCount; ++index) {
      Machine& machine = simulator_.get_machine(index);
      if (machine.is_running()) action(*machine.get_program<TelemetryNode>(), machine);
    }
  }

  /// Runs `action` on the event loop of each running node.
  void post_to_nodes(const std::function<void(TelemetryNode&)>& action) {
    for_each_node([&](TelemetryNode& node, Machine& machine) {
      machine.get_platform().clock.start_timer({}, [action, &node] { action(node); });
    });
    simulator_.run_for(10ms);
  }

  void begin_epoch() {
    std::vector<Member> members;
    for_each_node([&](TelemetryNode& node, Machine& machine) {
      members.push_back(
          {.id = node.messenger.get_self(), .name = machine.get_name(), .address = machine.get_address()});
    });
    epoch_ = epoch_ + 1;
    const auto view = std::make_shared<View>(epoch_, step_, members);
    post_to_nodes([view](TelemetryNode& node) {
      node.messenger.set_address_resolver([view](NodeId id) -> std::optional<Address> {
        const std::optional<Rank> rank = view->find_rank(id);
        return rank ? std::optional(view->get_members()[*rank].address) : std::nullopt;
      });
      node.messenger.begin_epoch(view->get_epoch(), [&] { node.telemetry.on_view(view); });
    });
  }

  /// One acknowledgement, a second after the previous one. Each node counts one migration.
  void commit_steps(std::uint64_t step_count) {
    simulator_.run_for(990ms);
    post_to_nodes([first = step_, step_count](TelemetryNode& node) {
      ++node.counters.migrations;
      for (Step step = first; step < first + step_count; step = step + 1) {
        node.telemetry.on_commit({.step = step + 1, .previous_step = step, .work = {100, 10s}});
      }
    });
    step_ = step_ + step_count;
  }

  /// Returns the report of each running node.
  std::vector<Json> finish_run() {
    post_to_nodes([](TelemetryNode& node) {
      node.status.state = RunState::kFinished;
      node.telemetry.on_status_change();
    });
    simulator_.run_for(5s);
    std::vector<Json> reports;
    for_each_node([&](TelemetryNode& node, Machine&) {
      EXPECT_TRUE(node.telemetry.is_final());
      reports.push_back(build_report(node.telemetry.get_totals()));
    });
    return reports;
  }

  Simulator simulator_;
  Epoch epoch_;
  Step step_;
};

TEST_F(TelemetryTest, EveryNodeHasTheClusterTotals) {
  for (const std::uint64_t step_count : {1, 3, 3, 1}) commit_steps(step_count);
  for (const Json& report : finish_run()) {
    EXPECT_EQ(report["steps_committed"], 8);
    EXPECT_EQ(report["tasks_applied"], 800);
    EXPECT_EQ(report["migrations"], 4 * kNodeCount);
    EXPECT_NEAR(report["wall_s"], 4.0, 0.005);
    EXPECT_NEAR(report["lost_fraction"], 0.5, 0.005);
    EXPECT_NEAR(report["commit_gap_s_median"], 1.0, 0.005) << "a batch of steps counts once";
  }
}

TEST_F(TelemetryTest, RestartedRootAndInnerNodeInheritTheTotals) {
  commit_steps(1);
  simulator_.run_for(4s);
  for (const MachineIndex index : {0, 1, 16}) simulator_.get_machine(index).restart();
  begin_epoch();
  commit_steps(1);
  for (const Json& report : finish_run()) {
    EXPECT_EQ(report["tasks_applied"], 200);
    EXPECT_EQ(report["migrations"], 2 * kNodeCount);
    EXPECT_NEAR(report["wall_s"], 6.01, 0.005);
    EXPECT_NEAR(report["commit_gap_s_max"], 5.01, 0.015);
  }
}

TEST_F(TelemetryTest, NodeThatSeesAnEpochBeforeTheEndDoublesNoTotals) {
  commit_steps(2);
  TelemetryNode* late_node = simulator_.get_machine(5).get_program<TelemetryNode>();
  post_to_nodes([late_node](TelemetryNode& node) {
    if (&node == late_node) return;
    node.status.state = RunState::kFinished;
    node.telemetry.on_status_change();
  });
  begin_epoch();
  for (const Json& report : finish_run()) {
    EXPECT_EQ(report["steps_committed"], 2);
    EXPECT_EQ(report["tasks_applied"], 200);
  }
}

TEST_F(TelemetryTest, DeathAtTheEndDoesNotBlockTheReport) {
  commit_steps(2);
  simulator_.get_machine(17).cut_power();
  for (const Json& report : finish_run()) {
    EXPECT_EQ(report["tasks_applied"], 200);
    EXPECT_GE(report["migrations"], kNodeCount - 1);
  }
}

TEST_F(TelemetryTest, FreezeOfAllNodesCountsAsAbsence) {
  commit_steps(1);
  for_each_node([](TelemetryNode&, Machine& machine) { machine.pause(); });
  simulator_.run_for(10s);
  for (MachineIndex index = 0; index < kNodeCount; ++index) simulator_.get_machine(index).resume();
  commit_steps(1);
  for_each_node([](TelemetryNode& node, Machine&) {
    const MemberHistory members = node.telemetry.get_totals().members;
    EXPECT_NEAR(to_seconds(members.elapsed_time) - members.worker_time_s / members.worker_count, 10, 1.1);
  });
}

TEST(ReportTest, RemoteHaloFractionCoversTheLastTenthInBoundedMemory) {
  RunTotals totals;
  for (int step = 1; step <= 20000; ++step) totals.add_commit(1, 0, {0, {}, 100, step > 18000 ? 20U : 90U});
  EXPECT_LE(totals.halo_samples.size(), 256U);
  EXPECT_NEAR(build_report(totals)["remote_halo_fraction"], 0.2, 0.04);
}

TEST(ReportTest, TotalsOf64000WorkersDoNotOverflowIn30Days) {
  constexpr std::int64_t kWorkerCount = 64'000;
  constexpr int kHourCount = 30 * 24;
  constexpr std::uint64_t kBytesPerHour = kWorkerCount * 3600 * 1'000'000'000;
  const NodeCounters hour_counters{.idle_times = {.halo_wait = kWorkerCount * 12min},
                                   .migrated_bytes = kBytesPerHour,
                                   .stored_bytes = kBytesPerHour};
  RunTotals hour{.wall_time = 1h,
                 .worker_count = kWorkerCount,
                 .usage = {.counters = subtract_counters(hour_counters, {}), .process_cpu_time = kWorkerCount * 48min}};
  hour.add_commit(3600, kBytesPerHour, {1, kWorkerCount * 45min, kBytesPerHour, kBytesPerHour / 4});
  EXPECT_TRUE(build_report(hour)["stored_bytes"].is_number_integer());
  RunTotals totals;
  for (int index = 0; index < kHourCount; ++index) totals += hour;

  const Json report = build_report(decode<RunTotals>(encode(totals)));
  EXPECT_NEAR(report["task_cpu_s"], 0.75 * kWorkerCount * kHourCount * 3600, 1);
  EXPECT_NEAR(report["process_cpu_s"], 0.8 * kWorkerCount * kHourCount * 3600, 1);
  EXPECT_NEAR(report["lost_fraction"], 0.25, 1e-9);
  EXPECT_NEAR(report["idle_fraction"], 0.2, 1e-9);
  EXPECT_NEAR(report["remote_halo_fraction"], 0.25, 1e-9);
  for (const char* key : {"committed_bytes", "stored_bytes", "migrated_bytes"}) {
    EXPECT_NEAR(report[key].get<double>() / static_cast<double>(kBytesPerHour), kHourCount, 1e-6) << key;
  }
}

TEST(ReportTest, RuntimeThreadsOfAnIdleWorkerCountAsOverhead) {
  RunTotals totals{.wall_time = 10s, .worker_count = 1};
  totals.add_commit(1, 0, {1, 6s});
  totals.usage.counters.idle_times.storage = 4s;
  totals.usage.process_cpu_time = 9s;
  const Json report = build_report(totals);
  EXPECT_NEAR(report["idle_fraction"], 0.1, 1e-9);
  EXPECT_NEAR(report["overhead_fraction"], 0.3, 1e-9);
  EXPECT_EQ(report["is_storage_bottleneck"], true);
}

TEST(Report, ReplicationAloneCanBeTheStorageBottleneck) {
  RunTotals totals{.wall_time = 10s, .worker_count = 2};
  totals.usage.replication_cpu_time = 500ms;
  EXPECT_EQ(build_report(totals)["is_storage_bottleneck"], false);
  totals.usage.replication_cpu_time = 2s;
  EXPECT_NEAR(build_report(totals)["replication_cpu_fraction"], 0.1, 1e-9);
  EXPECT_EQ(build_report(totals)["is_storage_bottleneck"], true);
}

}  // namespace
}  // namespace nudge
