// `export`: writes one saved step to a file or a plotfile directory.
#include "cli/commands.h"
#include "cli/step_export.h"
#include "client/cluster.h"

namespace nudge {
namespace {

struct ExportOptions {
  ClusterLocation location;
  std::uint64_t step = 0;
  ExportTarget target;
};

void bind_options(CLI::App& command, ExportOptions& options) {
  add_cluster_options(command, options.location);
  command.add_option("--step", options.step, "The step to export")->required()->check(require_integer(1));
  add_export_options(command, options.target)->required();
}

ExitCode execute_export(const ExportOptions& options, const ApplicationFactory& /*create_application*/) {
  Cluster cluster(options.location);
  const Step step{options.step};
  export_step(
      options.target, step, [&] { return cluster.get_run_identity(); },
      [&](const RecordConsumer& consume_record) { cluster.read_step(step, consume_record); });
  return ExitCode::kFinished;
}

}  // namespace

void add_export_command(CommandLine& command_line) {
  command_line.add_command("export", "Write a saved step to a file", bind_options, execute_export);
}

}  // namespace nudge
