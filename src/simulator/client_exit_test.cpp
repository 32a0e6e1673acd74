// After the end of a run, a node waits for the readers of other members only while those are members.
#include <gtest/gtest.h>

#include "client/client_service.h"
#include "graph/testing/ring_application.h"
#include "simulator/simulation_run.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

TEST(ClientExitTest, RemovalOfTheNodeOfAReaderEndsTheWait) {
  const RingApplication application({.step_count = 20});
  SimulationOptions options;
  options.cluster.node_count = 6;
  options.cluster.node.control.settings = {.final_step = Step{20}};
  SimulationRun run(application, options);
  run.start();
  SimulatedCluster& cluster = run.get_cluster();
  Simulator& simulator = cluster.get_simulator();
  ASSERT_TRUE(simulator.run_until([&] { return cluster.list_running_machines().size() == 6; }, 1s));
  Machine& machine = simulator.get_machine(0);
  Machine& reader_machine = simulator.get_machine(5);
  Node& node = *SimulatedCluster::find_node(machine);
  ClientService service(machine.get_platform(), node, *SimulatedCluster::find_telemetry(machine), {}, {});
  const auto run_on_node = [&](std::function<void()> action) {
    machine.get_platform().clock.start_timer({}, std::move(action));
  };
  ASSERT_TRUE(simulator.run_until([&] { return cluster.get_acknowledged_step() > Step{}; }, 1min));
  const std::string key = fmt::format("client/reader_node/{:x}", reader_machine.get_platform().process.get_node_id());
  run_on_node([&] { node.get_control().set_variable(key, "true"); });
  ASSERT_TRUE(simulator.run_until([&] { return node.get_control().get_variables().contains(key); }, 1min));

  reader_machine.pause();
  bool has_wait_ended = false;
  run_on_node([&] { service.wait_for_clients(std::nullopt, [&] { has_wait_ended = true; }); });
  simulator.run_for(500ms);
  EXPECT_FALSE(has_wait_ended);
  // The eviction takes about 2 s, and the session timeout is 10 s.
  EXPECT_TRUE(simulator.run_until([&] { return has_wait_ended; }, 5s));
}

}  // namespace
}  // namespace nudge
