// What a node that is about to exit does for its clients.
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

TEST(ClientExitTest, PollAfterTheAnnouncementOfAStopIsAnsweredBeforeTheExit) {
  const RingApplication application({.step_count = 1000});
  SimulationOptions options;
  options.cluster.node_count = 3;
  options.cluster.node.control.settings = {.final_step = Step{1000}};
  SimulationRun run(application, options);
  run.start();
  SimulatedCluster& cluster = run.get_cluster();
  Simulator& simulator = cluster.get_simulator();
  ASSERT_TRUE(simulator.run_until([&] { return cluster.list_running_machines().size() == 3; }, 1s));
  Machine& machine = simulator.get_machine(0);
  Machine& client_machine = simulator.get_machine(1);
  Node& node = *SimulatedCluster::find_node(machine);
  ClientService service(machine.get_platform(), node, *SimulatedCluster::find_telemetry(machine), {}, {});
  ASSERT_TRUE(simulator.run_until([&] { return cluster.get_acknowledged_step() > Step{}; }, 1min));
  simulator.get_machine(2).kill();
  simulator.run_for(15s);
  ASSERT_EQ(node.get_control().get_status().state, RunState::kPaused);

  machine.get_platform().clock.start_timer({}, [&] { EXPECT_TRUE(service.announce_stop("the reason")); });
  simulator.run_for(10ms);
  std::string stop_reason;
  Messenger& messenger = SimulatedCluster::find_node(client_machine)->get_messenger();
  messenger.subscribe<CommitsReply>([&](NodeId, const CommitsReply& reply) { stop_reason = reply.stop_reason; });
  client_machine.get_platform().clock.start_timer({}, [&] {
    messenger.send(node.get_messenger().get_self(), CommitsRequest{.first_step = cluster.get_acknowledged_step() + 1});
  });
  // At --max-pause, the node exits 500 ms after the announcement.
  simulator.run_for(400ms);
  EXPECT_EQ(stop_reason, "the reason");
}

}  // namespace
}  // namespace nudge
