// `stop`, `drain` and `remove-consumer`: requests to a running cluster.
#include "cli/commands.h"

namespace nudge {
namespace {

struct RequestOptions {
  ClusterLocation location;
  std::string name;
};

void bind_cluster(CLI::App& command, RequestOptions& options) {
  add_cluster_options(command, options.location);
  // Otherwise `--data-dir DIR NAME` would take NAME for a second directory.
  command.get_option("--data-dir")->allow_extra_args(false);
}

void bind_cluster_and_name(CLI::App& command, RequestOptions& options) {
  bind_cluster(command, options);
  command.add_option("NAME", options.name)->required();
}

ExitCode execute_stop(const RequestOptions& options, const ApplicationFactory& /*create_application*/) {
  print_to_stderr("stopped at step {}\n", Client(options.location).stop_run());
  return ExitCode::kFinished;
}

ExitCode execute_drain(const RequestOptions& options, const ApplicationFactory& /*create_application*/) {
  Client(options.location).drain_node(options.name);
  print_to_stderr("{} is drained and has left the cluster\n", options.name);
  return ExitCode::kFinished;
}

ExitCode execute_remove_consumer(const RequestOptions& options, const ApplicationFactory& /*create_application*/) {
  Client(options.location).remove_consumer(options.name);
  return ExitCode::kFinished;
}

}  // namespace

void add_control_commands(CommandLine& command_line) {
  command_line.add_command("stop", "End the run at a committed step", bind_cluster, execute_stop);
  command_line.add_command("drain", "Move the patches and copies off a node, given by name or address",
                           bind_cluster_and_name, execute_drain);
  command_line.add_command("remove-consumer", "Stop keeping steps for a registered consumer", bind_cluster_and_name,
                           execute_remove_consumer);
}

}  // namespace nudge
