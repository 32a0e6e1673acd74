// `export`: writes one saved step to a file or a plotfile directory.
#include "cli/commands.h"
#include "client/cluster.h"
#include "consensus/run_origin.h"
#include "invocation/output.h"
#include "stored_run/step_export.h"

namespace nudge {
namespace {

struct ExportOptions {
  ClusterLocation location;
  std::uint64_t step = 0;
  ExportTarget target;
  std::filesystem::path workload_path;
};

void bind_options(CLI::App& command, ExportOptions& options) {
  add_cluster_options(command, options.location);
  command.add_option("--step", options.step, "The step to export; 0 is the initial state")
      ->required()
      ->check(require_integer(0));
  command.add_option("--workload", options.workload_path, "The run's input file, from which step 0 is computed");
  add_export_options(command, options.target)->required();
}

/// Throws Error unless this program and input are those of the run.
Workload load_run_workload(const std::filesystem::path& path, const RunIdentity& identity, const Variables& variables,
                           const ApplicationFactory& create_application) {
  try {
    Workload workload = load_workload({.path = path}, find_scale(identity).value_or(1), create_application);
    std::string difference =
        describe_identity_difference(identity, build_run_identity(*workload.application, workload.scale));
    if (difference.empty()) difference = describe_input_file_difference(identity, variables);
    if (!difference.empty()) throw Error(difference);
    return workload;
  } catch (const Error& error) {
    throw_error("step 0 is computed again, so it needs the run's own program, and its input file as --workload: {}",
                error.what());
  }
}

ExitCode execute_export(const ExportOptions& options, const ApplicationFactory& create_application) {
  redirect_application_output();
  Cluster cluster(options.location);
  const Step step{options.step};
  const auto read_records = [&](const RecordConsumer& consume_record, const RecordSelection& selection) {
    if (step != Step{}) return cluster.read_step(step, consume_record, selection);
    if (const std::optional<RunOrigin> origin = find_run_origin(cluster.get_variables())) {
      throw_error("the run has no step 0, as it started from {}", describe_run_origin(origin));
    }
    const Workload workload = load_run_workload(options.workload_path, cluster.get_run_identity(),
                                                cluster.get_variables(), create_application);
    create_initial_records(*workload.application, consume_record, selection);
  };
  export_step(
      options.target, step, [&] { return cluster.get_run_identity(); }, read_records);
  return ExitCode::kFinished;
}

}  // namespace

void add_export_command(CommandLine& command_line) {
  command_line.add_command("export", "Write a saved step to a file", bind_options, execute_export);
}

}  // namespace nudge
