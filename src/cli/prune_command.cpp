// `prune`: deletes earlier kept steps of a running or stopped cluster, and of its archive.
#include "cli/commands.h"
#include "stored_run/prune.h"

namespace nudge {
namespace {

void bind_options(CLI::App& command, PruneOptions& options) {
  add_cluster_options(command, options.location);
  // Here the archive is not just another directory: it also goes with --connect.
  command.remove_option(command.get_option("--data-dir"));
  command.add_option("--data-dir", options.location.directories, "Data directories, running or stopped")
      ->excludes("--connect");
  command.add_option("--archive", options.archive_directory, "The run's archive; required if it has one");
  command.add_option("--keep-last", options.keep_last, "Keep the newest N steps; by default the run's setting")
      ->check(require_integer(1));
  command
      .add_option("--keep-every", options.keep_every,
                  "Keep every Mth step, or none with 0; by default the run's setting")
      ->check(require_integer(0));
  command.add_flag("--delete-outputs", options.deletes_marked_steps,
                   "Also delete the steps that the program has kept with keep_step");
  command.add_flag("--assume-intact", options.assumes_intact_step,
                   "Delete at once although the given directories hold only a part of the newest step");
  command.add_flag("--dry-run", options.is_dry_run, "Only say which steps would be deleted");
}

ExitCode execute_prune(const PruneOptions& options, const ApplicationFactory& /*create_application*/) {
  fmt::print("{}\n", prune_run(options));
  return ExitCode::kFinished;
}

}  // namespace

void add_prune_command(CommandLine& command_line) {
  command_line.add_command("prune", "Delete earlier kept steps that a rule does not select", bind_options,
                           execute_prune);
}

}  // namespace nudge
