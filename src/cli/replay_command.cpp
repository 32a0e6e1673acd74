// `replay`: runs one saved task alone, on the main thread, for a debugger.
#include "cli/commands.h"
#include "graph/task_replay.h"
#include "supervisor/crash_report.h"

namespace nudge {
namespace {

struct ReplayOptions {
  std::filesystem::path task_path;
  std::filesystem::path workload_path;
  InputOverrides overrides;
};

void bind_options(CLI::App& command, ReplayOptions& options) {
  command.add_option("TASK_FILE", options.task_path, "The failed-task file that a crash report names")
      ->required()
      ->check(CLI::ExistingFile);
  command.add_option("WORKLOAD", options.workload_path,
                     "The application's input file; by default that of the run, in the run's working directory");
  add_override_option(command, options.overrides);
}

ExitCode execute_replay(const ReplayOptions& options, const ApplicationFactory& create_application) {
  const SavedTask saved = read_saved_task(options.task_path);
  WorkloadOptions workload_options{.path = options.workload_path, .overrides = options.overrides};
  workload_options.overrides.insert(saved.overrides.begin(), saved.overrides.end());
  if (options.workload_path.empty()) {
    workload_options.path = saved.workload_path;
    std::error_code ignored_error;  // On another host the paths are relative to the current directory.
    std::filesystem::current_path(saved.working_directory, ignored_error);
  }
  const Workload workload = load_workload(workload_options, saved.scale, create_application);
  const Application& application = *workload.application;
  if (application.get_configuration() != saved.configuration) {
    print_to_stderr("warning: the configuration differs from that of the run: {}\n",
                    describe_identity_difference(saved.configuration, application.get_configuration()));
  }
  if (!saved.backup.is_complete()) {
    print_to_stderr("warning: blocks that the task writes in place may contain its writes up to the fault\n");
  }

  const CrashReporter crash_reporter = create_local_crash_reporter(workload, nullptr);
  auto execution = decode<PatchExecution>(saved.encoded_execution);
  execution.adopt_decoded(application);
  saved.backup.restore_inputs(execution.get_state());
  const std::string description = execution.describe_task(application, saved.task);
  print_to_stderr("running {}\n", description);
  std::ignore = replay_task(application, encode(execution), saved.task, std::byte{0});
  print_to_stderr("the task returned without an error\n");
  return ExitCode::kFinished;
}

}  // namespace

void add_replay_command(CommandLine& command_line) {
  command_line.add_command("replay", "Run one failed task alone, from its saved inputs", bind_options, execute_replay);
}

}  // namespace nudge
