#include <absl/cleanup/cleanup.h>

#include <cstdio>
#include <cstdlib>
#include <map>
#include <optional>
#include <tuple>

#include "base/input_override_scope.h"
#include "cli/commands.h"
#include "graph/application_scope.h"
#include "importing/netcdf_library.h"
#include "invocation/output.h"
#include "nudge/main.h"
#include "platform/fault_hooks.h"
#include "platform/inherited_state.h"

namespace nudge {

int run_main(int argc, char** argv, const ApplicationFactory& create_application) {
  normalize_inherited_state();
  limit_library_threads();
  disable_hdf5_file_locks();
  const SubcommandOutputScope output_scope;
  const ExitGuard exit_guard;
  suspend_application_traps();
  const absl::Cleanup restore_traps = resume_application_traps;
  const ApplicationFactory create_with_traps = [&create_application](const ApplicationOptions& options) {
    resume_application_traps();
    const absl::Cleanup suspend_traps = suspend_application_traps;
    InputOverrideScope override_scope(options);
    auto application = create_application(options);
    override_scope.refuse_unread_keys();
    override_scope.publish_input_use();
    return application;
  };
  // Some processes create the application twice, and its constants must equal those of the others.
  const ApplicationMode main_mode;
  std::optional<ApplicationMode> run_mode;
  std::map<std::tuple<std::filesystem::path, std::uint64_t, double>, std::shared_ptr<const Application>> applications;
  const ApplicationFactory create_in_main_mode = [&](const ApplicationOptions& options) {
    const auto key = std::tuple(options.workload_path, options.scale, options.cost_scale);
    if (applications.contains(key)) return applications.at(key);
    main_mode.restore_mode();
    auto application = create_with_traps(options);
    if (!run_mode) run_mode.emplace();
    if (!ApplicationMode().has_same_arithmetic(*run_mode)) {
      throw_error(
          "the function that creates the application set another floating-point mode in its first call. "
          "Set the mode in main, or in every call");
    }
    run_mode->restore_mode();
    if (!run_mode->has_same_arithmetic(main_mode)) applications = {{key, application}};
    return application;
  };
  CommandLine command_line(create_in_main_mode);
  add_run_command(command_line);
  add_node_command(command_line);
  add_reference_command(command_line);
  add_replay_command(command_line);
  add_simulate_command(command_line);
  add_watch_command(command_line);
  add_status_command(command_line);
  add_metrics_command(command_line);
  add_dashboard_command(command_line);
  add_trace_command(command_line);
  add_list_steps_command(command_line);
  add_export_command(command_line);
  add_series_command(command_line);
  add_verify_command(command_line);
  add_prune_command(command_line);
  add_recover_command(command_line);
  add_archive_command(command_line);
  add_control_commands(command_line);
  const int exit_code = command_line.execute(argc, argv);
  // For a parent that cannot wait for its children, such as a Python program that ignores SIGCHLD.
  if (std::getenv("NUDGE_PRINT_EXIT_CODE") != nullptr)
    std::fputs(fmt::format("exit code: {}\n", exit_code).c_str(), stderr);
  return exit_code;
}

}  // namespace nudge
