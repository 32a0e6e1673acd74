// The dashboard page and the trace of `simulate`.
#pragma once

#include <CLI/App.hpp>
#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "simulator/simulated_cluster.h"

namespace nudge {

struct SimulationOutputOptions {
  std::filesystem::path dashboard_path;
  std::filesystem::path trace_path;
  std::uint64_t trace_first_step = 1;
  std::uint64_t trace_step_count = 2;
  std::vector<std::string> trace_node_names;
};

void add_simulation_output_options(CLI::App& command, SimulationOutputOptions& options);

class SimulationOutputs final : public ClusterObserver {
 public:
  /// Adds itself to the observers of `cluster`, which has not started. Throws Error if the options are unusable.
  SimulationOutputs(SimulationOutputOptions options, SimulatedCluster& cluster);

  /// After the run. `totals` are from SimulationRun::collect_totals.
  void write_files(const RunTotals& totals);

  void on_view(Machine& machine, const ViewPointer& view) override;

 private:
  void write_dashboard(const RunTotals& totals);
  void write_trace();

  SimulationOutputOptions options_;
  SimulatedCluster& cluster_;
  ViewPointer newest_view_;
  std::set<NodeId> traced_nodes_;
};

}  // namespace nudge
