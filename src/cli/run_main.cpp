#include "cli/commands.h"
#include "nudge/main.h"

namespace nudge {

int run_main(int argc, char** argv, const ApplicationFactory& create_application) {
  CommandLine command_line(create_application);
  add_reference_command(command_line);
  return command_line.execute(argc, argv);
}

}  // namespace nudge
