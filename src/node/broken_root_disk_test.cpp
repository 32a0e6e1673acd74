// The root's audit needs old commits, also if its own disk cannot supply them.
#include <gmock/gmock.h>

#include "graph/testing/ring_application.h"
#include "simulator/simulated_cluster.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

TEST(BrokenRootDisk, DoesNotBlockTheAudit) {
  for (const bool is_hung : {true, false}) {
    const RingApplication application({.pair_count = 2});
    ClusterOptions options;
    options.node_count = 5;
    options.link_delay = 10ms;
    options.node.control.settings = {.final_step = Step{1'000'000}, .keep_last = 2, .keep_every = 500};
    SimulatedCluster cluster(application, options);
    Simulator& simulator = cluster.get_simulator();
    cluster.start_nodes();
    Volume& volume = simulator.get_machine(0).get_volume();
    const auto is_history_file = [](const auto& file) { return file.first.starts_with("commits-"); };
    ASSERT_TRUE(simulator.run_until([&] { return std::ranges::count_if(volume.files, is_history_file) > 1; }, 1h));
    simulator.run_for(5s);

    volume.is_hung = is_hung;
    volume.is_failing = true;
    volume.intercept_read = [](const std::string&, std::uint64_t) { return std::make_error_code(std::errc::io_error); };
    simulator.get_machine(4).kill();
    simulator.run_for(60s);
    const std::optional<Redundancy> redundancy =
        SimulatedCluster::find_node(simulator.get_machine(0))->get_storage().get_redundancy();
    EXPECT_EQ(redundancy.value_or(Redundancy{}).min_copies, 3) << "is_hung " << is_hung;
  }
}

}  // namespace
}  // namespace nudge
