// `verify`: checks the checksums and counts the copies of every saved step, without a cluster.
#include <algorithm>

#include "cli/commands.h"
#include "client/stored_cluster.h"
#include "storage/segment_format.h"

namespace nudge {
namespace {

struct VerifyOptions {
  std::vector<std::filesystem::path> directories;
};

void bind_options(CLI::App& command, VerifyOptions& options) {
  command.add_option("--data-dir,--archive", options.directories, "Data directories, or an archive")->required();
}

/// Prints one line. Returns false if the step has a corrupt copy or too few copies.
bool print_verification(Step step, const char* location, const StepVerification& result, std::uint32_t required_count) {
  std::string problems;
  if (result.min_copies < required_count) problems += fmt::format(", expected {}", required_count);
  if (result.corrupt_copy_count > 0) problems += fmt::format(", {} corrupt record copies", result.corrupt_copy_count);
  if (!result.loss.empty()) problems += fmt::format(", lost: {}", result.loss);
  fmt::print("step {}: {} copies {}{}\n", step, result.min_copies, location, problems);
  return problems.empty();
}

ExitCode execute_verify(const VerifyOptions& options, const ApplicationFactory& /*create_application*/) {
  StoredCluster stored(options.directories);
  const std::vector<std::string> corrupt_files = stored.list_corrupt_control_files();
  for (const std::string& path : corrupt_files) fmt::print("{}: corrupt control file\n", path);
  std::uint64_t saved_count = 0;
  std::uint64_t damaged_count = 0;
  Step next_step{1};
  const auto verify_commit = [&](const CommitRecord& commit) {
    const std::optional<StepVerification> on_nodes = stored.verify_on_nodes(commit);
    const std::optional<StepVerification> in_archive = stored.verify_in_archive(commit);
    bool is_intact = !on_nodes || print_verification(commit.step, "on nodes", *on_nodes, kReplicaCount);
    is_intact &= !in_archive || print_verification(commit.step, "in the archive", *in_archive, 1);
    saved_count += on_nodes || in_archive ? 1 : 0;
    damaged_count += is_intact ? 0 : 1;
    next_step = commit.step + 1;
    return true;
  };
  while (next_step <= stored.get_run().committed_step) {
    try {
      stored.read_commits(next_step, verify_commit);
    } catch (const Error& error) {
      // A damaged manifest holds the commits up to its own step only.
      const auto damaged_step = std::ranges::lower_bound(stored.get_archived_steps(), next_step);
      if (damaged_step == stored.get_archived_steps().end()) throw;
      fmt::print("step {}: 0 copies in the archive, lost: {}\n", *damaged_step, error.what());
      ++saved_count;
      ++damaged_count;
      next_step = *damaged_step + 1;
    }
  }
  if (damaged_count > 0) {
    throw_error("{} of {} saved steps have corrupt or missing copies. A running cluster repairs them from intact ones",
                damaged_count, saved_count);
  }
  if (!corrupt_files.empty()) {
    throw_error("all {} saved steps are intact, but {} control files are corrupt", saved_count, corrupt_files.size());
  }
  fmt::print("all {} saved steps are intact; the last committed step is {}\n", saved_count,
             stored.get_run().committed_step);
  return ExitCode::kFinished;
}

}  // namespace

void add_verify_command(CommandLine& command_line) {
  command_line.add_command("verify", "Check every saved step, offline", bind_options, execute_verify);
}

}  // namespace nudge
