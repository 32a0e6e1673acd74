// `recover`: lets a run continue from the surviving disks when its voters are lost for good.
#include "cli/commands.h"
#include "cli/key_restoration.h"
#include "cli/recovery_mark.h"
#include "client/endpoint_file.h"
#include "platform/linux_disk.h"

namespace nudge {
namespace {

struct RecoverOptions {
  std::vector<std::filesystem::path> directories;
};

void bind_options(CLI::App& command, RecoverOptions& options) {
  command.add_option("--data-dir", options.directories, "Surviving data directories, whose nodes are stopped")
      ->required();
}

ExitCode execute_recover(const RecoverOptions& options, const ApplicationFactory& /*create_application*/) {
  std::optional<Step> committed_step;
  const std::vector<std::filesystem::path> directories = expand_directories(options.directories);
  restore_run_keys(directories);
  for (const std::filesystem::path& directory : directories) {
    if (!read_stored_run(*open_directory_read_only(directory))) continue;
    const Step step = mark_for_recovery(directory).committed_step;
    fmt::print("{}: commits up to step {}\n", directory.string(), step);
    committed_step = std::max(step, committed_step.value_or(step));
  }
  if (!committed_step) throw_error("{} holds no run", options.directories.front().string());
  fmt::print(
      "Start all surviving nodes. They restart the log from the latest one on their disks, and continue after step {} "
      "or later.\n",
      *committed_step);
  return ExitCode::kFinished;
}

}  // namespace

void add_recover_command(CommandLine& command_line) {
  command_line.add_command("recover", "Rebuild the log from the surviving disks, after the voters are lost for good",
                           bind_options, execute_recover);
}

}  // namespace nudge
