// `archive`: completes the archive from the directories of killed nodes, or tells whether it is complete.
#include "cli/commands.h"
#include "client/endpoint_file.h"
#include "stored_run/archive_directory.h"

namespace nudge {
namespace {

struct ArchiveOptions {
  std::vector<std::filesystem::path> data_directories;
  std::filesystem::path archive_directory;
  bool is_check = false;
};

void bind_options(CLI::App& command, ArchiveOptions& options) {
  command.add_option("--data-dir", options.data_directories, "Data directories, whose nodes are stopped")->required();
  command.add_option("--archive", options.archive_directory, "The archive of their run")->required();
  command.add_flag("--check", options.is_check, "Write nothing");
}

ExitCode execute_archive(const ArchiveOptions& options, const ApplicationFactory& /*create_application*/) {
  // This also refuses the directories of different runs before anything is written.
  StepSet steps = list_pending_steps(options.archive_directory, options.data_directories);
  // The log of a node that is no voter may end before a step of which it has records, and which the others need.
  if (!options.is_check) {
    for (const std::filesystem::path& directory : expand_directories(options.data_directories))
      archive_killed_node(options.archive_directory, directory);
    steps = list_pending_steps(options.archive_directory, options.data_directories);
  }
  if (steps.is_empty()) return ExitCode::kFinished;
  fmt::print("the archive lacks {}\n", steps.format_steps());
  return ExitCode::kResumable;
}

}  // namespace

void add_archive_command(CommandLine& command_line) {
  command_line.add_command("archive", "Write to the archive what it lacks of stopped nodes' directories", bind_options,
                           execute_archive);
}

}  // namespace nudge
