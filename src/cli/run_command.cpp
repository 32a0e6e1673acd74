// `run`: starts a cluster of node processes on this machine and follows the run.
#include "cli/commands.h"
#include "supervisor/local_run.h"

namespace nudge {
namespace {

/// All addresses are in one argument of each node, and Linux limits an argument to 128 KiB.
constexpr std::int64_t kMaxLocalNodeCount = 4096;

void bind_options(CLI::App& command, LocalRunOptions& options) {
  add_run_options(command, options.run);
  add_source_options(command, options.run.source);
  add_recompute_option(command, options.run.recomputation);
  command.get_option("--nodes")->check(require_integer(1, kMaxLocalNodeCount));
  command.add_option("--data-dir", options.directory, "Holds all nodes' directories; an existing run is resumed")
      ->required();
  command.add_option("--dashboard", options.dashboard_path, "Save the dashboard page to this HTML file");
  add_process_options(command, options.process);
}

}  // namespace

void add_run_command(CommandLine& command_line) {
  command_line.add_command("run", "Start or resume a cluster on this machine, and follow the run", bind_options,
                           run_local_cluster);
}

}  // namespace nudge
