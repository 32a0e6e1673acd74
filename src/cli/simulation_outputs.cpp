#include "cli/simulation_outputs.h"

#include <algorithm>

#include "cli/commands.h"
#include "cli/trace_output.h"
#include "invocation/output.h"
#include "observability/snapshot.h"

namespace nudge {

void add_simulation_output_options(CLI::App& command, SimulationOutputOptions& options) {
  command.add_option("--dashboard", options.dashboard_path, "Save the dashboard page to this HTML file");
  CLI::Option* trace = command.add_option("--trace", options.trace_path, "Write a trace for Perfetto to this file");
  command.add_option("--trace-from", options.trace_first_step, "The first traced step; by default 1")
      ->check(require_integer(1))
      ->needs(trace);
  command.add_option("--trace-steps", options.trace_step_count, "The number of traced steps; by default 2")
      ->check(require_integer(1))
      ->needs(trace);
  command.add_option("--trace-nodes", options.trace_node_names, "Names, separated by commas; by default all")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->needs(trace);
}

SimulationOutputs::SimulationOutputs(SimulationOutputOptions options, SimulatedCluster& cluster)
    : options_(std::move(options)), cluster_(cluster) {
  check_output_path(options_.dashboard_path);
  check_output_path(options_.trace_path);
  const Step final_step = cluster.get_final_step();
  if (options_.trace_first_step > final_step.value) {
    throw_error("--trace-from is {}, but the run ends at step {}", options_.trace_first_step, final_step);
  }
  cluster.add_observer(*this);
}

void SimulationOutputs::on_view(Machine& machine, const ViewPointer& view) {
  if (!newest_view_ || view->get_epoch() > newest_view_->get_epoch()) newest_view_ = view;
  const std::vector<std::string>& names = options_.trace_node_names;
  if (options_.trace_path.empty() || (!names.empty() && std::ranges::count(names, machine.get_name()) == 0)) return;
  Node& node = *SimulatedCluster::find_node(machine);
  if (!traced_nodes_.insert(node.get_messenger().get_self()).second) return;
  const Step first{options_.trace_first_step};
  node.get_trace_recorder().start_recording({first, first + (options_.trace_step_count - 1)});
}

void SimulationOutputs::write_files(const RunTotals& totals) {
  if (!options_.dashboard_path.empty()) write_dashboard(totals);
  if (!options_.trace_path.empty()) write_trace();
}

void SimulationOutputs::write_dashboard(const RunTotals& totals) {
  const Step step = cluster_.get_acknowledged_step();
  DashboardSnapshot snapshot{.cluster = {.status = {RunState::kFinished, "", step},
                                         .final_step = step,
                                         .member_count = newest_view_->get_size(),
                                         .totals = totals},
                             .is_simulated = true};
  for (const Machine* machine : cluster_.list_running_machines()) {
    NodeTimeline timeline = SimulatedCluster::find_telemetry(*machine)->get_timeline();
    if (!timeline.readings.empty()) snapshot.timelines.push_back(std::move(timeline));
    Node& node = *SimulatedCluster::find_node(*machine);
    if (node.get_messenger().get_self() == newest_view_->get_id(0)) {
      if (const auto redundancy = node.get_storage().get_redundancy())
        snapshot.cluster.min_copies = redundancy->min_copies;
    }
  }
  write_text_file(options_.dashboard_path, format_dashboard_page(build_dashboard_data(snapshot)));
}

void SimulationOutputs::write_trace() {
  const std::vector<Rank> ranks = select_ranks(newest_view_->get_members(), options_.trace_node_names);
  std::map<Rank, NodeTrace> traces;
  for (Machine* machine : cluster_.list_running_machines()) {
    Node& node = *SimulatedCluster::find_node(*machine);
    const std::optional<Rank> rank = newest_view_->find_rank(node.get_messenger().get_self());
    if (!rank || !std::ranges::binary_search(ranks, *rank)) continue;
    traces[*rank] = node.get_trace_recorder().take_trace();
    // Runtime jobs may take no virtual time, and Perfetto would nest those of one instant into a deep stack.
    std::erase_if(traces[*rank].jobs, [](const TracedJob& job) {
      return job.kind != JobKind::kComputeTask && job.end_time == job.start_time;
    });
    // Each machine's clock has its own origin.
    traces[*rank].shift_times(-machine->get_platform().clock.get_time().time_since_epoch());
  }
  write_trace_file(options_.trace_path, newest_view_->get_members(), traces);
}

}  // namespace nudge
