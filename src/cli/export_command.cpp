// `export`: writes one step to a file or a plotfile directory.
#include "cli/commands.h"
#include "consensus/run_origin.h"
#include "invocation/output.h"
#include "platform/process_tuning.h"
#include "recovery/initial_data_check.h"
#include "stored_run/step_recomputation.h"

namespace nudge {
namespace {

struct ExportOptions {
  ClusterLocation location;
  std::uint64_t step = 0;
  ExportTarget target;
  WorkloadOptions workload;
  bool may_recompute = false;
  std::size_t thread_count = count_allowed_cores();
};

void bind_options(CLI::App& command, ExportOptions& options) {
  add_cluster_options(command, options.location);
  command.add_option("--step", options.step, "The step to export; 0 is the initial state")
      ->required()
      ->check(require_integer(0));
  CLI::Option* recompute = command.add_flag("--recompute", options.may_recompute,
                                            "If the step is not saved, compute it from the newest earlier one");
  command.add_option("--workload", options.workload.path, "The run's input file, for step 0 and --recompute");
  add_override_option(command, options.workload.overrides);
  command.add_option("--threads", options.thread_count, "Threads of --recompute; by default one per core")
      ->check(require_integer(1, 1024))
      ->needs(recompute);
  add_export_options(command, options.target)->required();
  add_shard_option(command, options.target.shard);
}

ExitCode execute_export(const ExportOptions& options, const ApplicationFactory& create_application) {
  redirect_application_output();
  retain_freed_memory();
  Cluster cluster(options.location);
  const Step step{options.step};
  std::optional<Workload> workload;
  if (step == Step{}) {
    if (const std::optional<RunOrigin> origin = find_run_origin(cluster.get_variables())) {
      throw_error("the run has no step 0, as it started from {}", describe_run_origin(origin));
    }
    workload = load_run_workload(cluster, options.workload, create_application, "step 0 is computed again, so it");
    if (const auto error = find_initial_data_error(*workload->application, step, cluster.get_variables()))
      throw_error("cannot compute step 0: {}", *error);
  } else if (options.may_recompute) {
    workload = load_run_workload(cluster, options.workload, create_application, "--recompute");
  }
  const auto read_records = [&](const RecordConsumer& consume_record, const RecordSelection& selection) {
    if (!workload) return cluster.read_step(step, consume_record, selection);
    if (step == Step{}) return create_initial_records(*workload->application, consume_record, selection);
    read_or_recompute_step(cluster, *workload, step, options.thread_count, consume_record, selection);
  };
  export_step(
      options.target, step, [&] { return cluster.get_run_identity(); }, read_records);
  return ExitCode::kFinished;
}

}  // namespace

void add_export_command(CommandLine& command_line) {
  command_line.add_command("export", "Write a step to a file", bind_options, execute_export);
}

}  // namespace nudge
