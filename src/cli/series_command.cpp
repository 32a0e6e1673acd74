// `series`: the scalars and persistent reductions of every step as CSV. It reads only the commit history.
#include "cli/commands.h"
#include "client/cluster.h"
#include "invocation/output.h"
#include "stored_run/series_table.h"

namespace nudge {
namespace {

struct SeriesOptions {
  ClusterLocation location;
  std::vector<std::string> names;
  std::uint64_t first_step = 1;
  std::uint64_t last_step = std::numeric_limits<std::uint64_t>::max();
  std::filesystem::path output_path;
};

void bind_options(CLI::App& command, SeriesOptions& options) {
  add_cluster_options(command, options.location);
  command.add_option("--name", options.names, "Only these scalars and reductions, in this order");
  command.add_option("--from", options.first_step, "The first step")->check(require_integer(1));
  command.add_option("--to", options.last_step, "The last step; by default the last committed one")
      ->check(require_integer(1));
  command.add_option("--output", options.output_path, "The CSV file; by default stdout");
}

ExitCode execute_series(const SeriesOptions& options, const ApplicationFactory& /*create_application*/) {
  if (options.first_step > options.last_step) {
    throw_error("--from {} is after --to {}", options.first_step, options.last_step);
  }
  check_output_path(options.output_path);
  Cluster cluster(options.location);
  SeriesTable table({options.first_step}, {options.last_step});
  cluster.read_commits({options.first_step}, [&](const CommitRecord& commit) {
    table.add_commit(commit);
    return commit.step.value < options.last_step;
  });
  const std::string text = table.format_csv(extract_configuration(cluster.get_run_identity()), options.names);
  if (!options.output_path.empty()) {
    write_text_file(options.output_path, text);
  } else if (std::fputs(text.c_str(), stdout) == EOF || std::fflush(stdout) == EOF) {
    throw_error("cannot write the series to stdout: {}", std::generic_category().message(errno));
  }
  return ExitCode::kFinished;
}

}  // namespace

void add_series_command(CommandLine& command_line) {
  command_line.add_command("series", "Print the scalars and reductions of every step as CSV", bind_options,
                           execute_series);
}

}  // namespace nudge
