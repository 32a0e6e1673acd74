#include "cli/commands.h"
#include "nudge/main.h"

namespace nudge {

int run_main(int argc, char** argv, const ApplicationFactory& create_application) {
  CommandLine command_line(create_application);
  add_run_command(command_line);
  add_node_command(command_line);
  add_reference_command(command_line);
  add_simulate_command(command_line);
  add_watch_command(command_line);
  add_status_command(command_line);
  add_metrics_command(command_line);
  add_dashboard_command(command_line);
  add_trace_command(command_line);
  add_export_command(command_line);
  add_verify_command(command_line);
  add_recover_command(command_line);
  add_control_commands(command_line);
  return command_line.execute(argc, argv);
}

}  // namespace nudge
