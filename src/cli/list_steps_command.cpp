// `list-steps`: prints the saved steps, and where each is.
#include "cli/commands.h"

namespace nudge {
namespace {

ExitCode execute_list_steps(const ClusterLocation& location, const ApplicationFactory& /*create_application*/) {
  for (const SavedStep& saved : Client(location).list_saved_steps()) {
    fmt::print("{}{}{}\n", saved.step, saved.is_on_nodes ? " nodes" : "", saved.is_archived ? " archive" : "");
  }
  return ExitCode::kFinished;
}

}  // namespace

void add_list_steps_command(CommandLine& command_line) {
  command_line.add_command("list-steps", "List the saved steps, on the nodes and in the archive", add_cluster_options,
                           execute_list_steps);
}

}  // namespace nudge
