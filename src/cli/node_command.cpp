// `node`: one node, which forms a cluster with the nodes of --join or joins their running cluster.
#include "cli/commands.h"
#include "supervisor/node_process.h"

namespace nudge {
namespace {

void bind_options(CLI::App& command, NodeConfig& config) {
  add_run_options(command, config.run);
  add_source_options(command, config.run.source);
  add_recompute_option(command, config.run.recomputation);
  command.get_option("--nodes")->description("The number of nodes to wait for; by default the length of --join");
  command.get_option("--workers")->each([&config](const std::string&) { config.has_worker_count = true; });
  command.add_option("--default-scale", config.default_scale, "The --scale of a new run; a resume ignores it")
      ->check(require_integer(1));
  CLI::Option* listen = command.add_option("--listen", config.listen_address, "HOST:PORT; not needed under srun");
  listen->needs(command.add_option("--join", config.join_addresses, "HOST:PORT of some nodes, separated by commas")
                    ->delimiter(',')
                    ->allow_extra_args(false)
                    ->needs(listen));
  command.add_option("--advertise", config.advertised_address, "HOST:PORT at which other nodes reach this one");
  command.add_option("--data-dir", config.data_directory, "This node's own directory")->required();
  command.add_option("--secret-file", config.secret_file, "The cluster's secret")->required();
  command.add_option("--name", config.name, "By default the address");
  command.add_option("--failure-domain", config.failure_domain, "RACK/HOST or HOST; by default the host name");
  command.add_flag("--drain", config.is_draining, "Hand this directory's copies to the other nodes, then exit");
  command.add_flag("--new-run", config.is_new_run, "No directory holds a run, so a majority of --nodes may found one");
  command.add_flag("--restart", config.restarts_after_death, "Start this node again if its process is killed or hangs");
  command.add_option("--hang-timeout", config.hang_timeout_s, "Seconds after which --restart kills a hung node")
      ->check(require_number(2, 1e9))
      ->needs("--restart");
  command.add_flag("--in-local-cluster", config.is_in_local_cluster)->group("");
  command.add_option("--call-table-descriptor", config.call_table_descriptor)->group("");
  add_process_options(command, config.process);
  command.add_option("--first-core", config.first_core, "The index of the first core for --pin")
      ->check(require_integer(0))
      ->needs("--pin");
}

}  // namespace

void add_node_command(CommandLine& command_line) {
  command_line.add_command("node", "Run one node, on a real machine or to join a running cluster", bind_options,
                           run_node_process);
}

}  // namespace nudge
