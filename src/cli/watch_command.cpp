// `watch`: streams the committed steps.
#include <poll.h>
#include <unistd.h>

#include "cli/commands.h"
#include "client/client_cache.h"
#include "client/operations.h"
#include "invocation/output.h"
#include "invocation/progress.h"

namespace nudge {
namespace {

struct WatchCommandOptions {
  ClusterLocation location;
  std::optional<std::uint64_t> first_step;
  std::string consumer;
  bool needs_acknowledgement = false;
  double timeout_s = WatchOptions().timeout.count();
  std::filesystem::path report_path;
};

void bind_options(CLI::App& command, WatchCommandOptions& options) {
  add_cluster_options(command, options.location);
  command.add_option("--from", options.first_step, "The first step to print")->check(require_integer(1));
  command.add_option("--consumer", options.consumer,
                     "Register under this name, so that retention waits for the reader");
  command.add_flag("--acknowledge", options.needs_acknowledgement,
                   "After each step, wait for a line on stdin; only then does the step count as read");
  command.add_option("--timeout", options.timeout_s, "Seconds to reconnect while no node answers")
      ->check(require_number(0, 1e9));
  command.add_option("--report", options.report_path, "When the run ends, write its measurements to this JSON file");
}

/// Reads one line from stdin, and renews the session while other processes of this client read patches. Returns false
/// if stdin has ended.
bool wait_for_acknowledgement(Cluster& cluster) {
  auto progress_time = get_reader_progress_time();
  for (bool has_input = false;; has_input = true) {
    pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
    while (TEMP_FAILURE_RETRY(::poll(&input, 1, static_cast<int>(kSessionRenewalInterval.count()))) == 0) {
      const auto time = get_reader_progress_time();
      if (std::exchange(progress_time, time) != time) cluster.renew_session();
    }
    char character = 0;
    if (TEMP_FAILURE_RETRY(::read(STDIN_FILENO, &character, 1)) != 1) return has_input;
    if (character == '\n') return true;
  }
}

ExitCode execute_watch(const WatchCommandOptions& options, const ApplicationFactory& /*create_application*/) {
  check_output_path(options.report_path);
  WatchOptions watch{.consumer = options.consumer, .timeout = std::chrono::duration<double>(options.timeout_s)};
  if (options.first_step) watch.first_step = Step{*options.first_step};
  Cluster cluster(options.location);
  ProgressDisplay display;
  const auto print_commit = [&](const CommitRecord& commit) {
    print_step_line(commit.step, format_hex(commit.digest));
    if (options.needs_acknowledgement && !wait_for_acknowledgement(cluster)) {
      throw_error("stdin ended before step {} was acknowledged", commit.step);
    }
    return true;
  };
  const PollResult result =
      watch_commits(cluster, watch, print_commit, [&](const PollResult& poll) { display.show_status(poll.status); });
  if (result.totals && !options.report_path.empty()) {
    write_report_file(options.report_path, *result.totals);
  }
  throw_if_failed(result.status);
  if (!result.totals && !options.report_path.empty()) {
    throw_error("--report needs a cluster that is running until the end of the watch");
  }
  return ExitCode::kFinished;
}

}  // namespace

void add_watch_command(CommandLine& command_line) {
  command_line.add_command("watch", "Stream the committed steps, in order", bind_options, execute_watch);
}

}  // namespace nudge
