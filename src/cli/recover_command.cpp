// `recover`: lets a run continue from the surviving disks when its voters are lost for good.
#include "cli/commands.h"
#include "client/endpoint_file.h"
#include "invocation/output.h"
#include "platform/linux_disk.h"
#include "stored_run/key_restoration.h"
#include "stored_run/recovery_mark.h"

namespace nudge {
namespace {

struct RecoverOptions {
  std::vector<std::filesystem::path> directories;
};

void bind_options(CLI::App& command, RecoverOptions& options) {
  command.add_option("--data-dir", options.directories, "Surviving data directories, whose nodes are stopped")
      ->required();
}

/// Returns false if one of `directories` keeps its mark.
bool remove_recovery_marks(const std::vector<std::filesystem::path>& directories) {
  bool is_complete = true;
  for (const std::filesystem::path& directory : directories) {
    try {
      remove_recovery_mark(directory);
    } catch (const std::exception& error) {
      print_to_stderr("error: {} may stay marked for recovery: {}\n", directory.string(), error.what());
      is_complete = false;
    }
  }
  return is_complete;
}

ExitCode execute_recover(const RecoverOptions& options, const ApplicationFactory& /*create_application*/) {
  const std::vector<std::filesystem::path> directories = expand_directories(options.directories);
  std::vector<std::filesystem::path> run_directories;
  std::vector<StoredRun> runs;
  for (const std::filesystem::path& directory : directories) {
    std::optional<StoredRun> run = read_stored_run(*open_directory_read_only(directory));
    if (!run) continue;
    if (!runs.empty() && runs.front().run_id != run->run_id)
      throw_error("{} belongs to another run than {}", directory.string(), run_directories.front().string());
    run_directories.push_back(directory);
    runs.push_back(std::move(*run));
  }
  if (run_directories.empty()) throw_error("{} holds no run", options.directories.front().string());
  for (const std::filesystem::path& directory : run_directories) check_recovery_preconditions(directory);
  restore_run_keys(directories);

  std::vector<std::filesystem::path> attempted_directories;
  try {
    const Step committed_step = select_latest_run(runs).committed_step;
    for (std::size_t index = 0; index < runs.size(); ++index) {
      const std::filesystem::path& directory = run_directories[index];
      Step step = runs[index].committed_step;
      // A mark on a stale directory would let the log restart before a node with `committed_step` has joined.
      if (step < committed_step) {
        remove_recovery_mark(directory);
      } else {
        step = mark_for_recovery(attempted_directories.emplace_back(directory)).committed_step;
      }
      fmt::print("{}: commits up to step {}\n", directory.string(), step);
    }
    fmt::print(
        "Start all surviving nodes. They restart the log from the latest one on their disks, and continue after step "
        "{} or later.\n",
        committed_step);
    flush_stdout();
  } catch (const std::exception& error) {
    // One mark on a stale directory suffices to fork the run, and ExitCode::kFailed promises no later effect.
    if (remove_recovery_marks(attempted_directories)) throw;
    print_to_stderr("error: {}\n", error.what());
    return ExitCode::kResumable;
  }
  return ExitCode::kFinished;
}

}  // namespace

void add_recover_command(CommandLine& command_line) {
  command_line.add_command("recover", "Rebuild the log from the surviving disks, after the voters are lost for good",
                           bind_options, execute_recover);
}

}  // namespace nudge
