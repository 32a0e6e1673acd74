// `reference`: computes the run in this process, without scheduler, transport or storage.
#include <sys/resource.h>

#include "base/history_gap.h"
#include "cli/commands.h"
#include "invocation/output.h"
#include "platform/process_tuning.h"
#include "reference/reference.h"
#include "stored_run/source_options.h"
#include "stored_run/step_export.h"
#include "supervisor/crash_report.h"
#include "telemetry/run_totals.h"

namespace nudge {
namespace {

struct ReferenceCommandOptions {
  WorkloadOptions workload;
  SourceOptions source;
  std::size_t thread_count = 1;
  bool check_determinism = false;
  std::uint64_t export_step = 0;
  ExportTarget export_target;
};

void bind_options(CLI::App& command, ReferenceCommandOptions& options) {
  add_workload_options(command, options.workload);
  add_source_options(command, options.source);
  command.add_option("--threads", options.thread_count, "Threads; does not affect the output")
      ->check(require_integer(1, 1024));
  command.add_flag("--check", options.check_determinism,
                   "Repeat each call, and name one that is nondeterministic or writes to an input");
  CLI::Option* output = add_export_options(command, options.export_target);
  output->needs(command.add_option("--export-step", options.export_step, "Write this step as `export` does")
                    ->check(require_integer(0))
                    ->needs(output));
}

void write_report(const ReferenceCommandOptions& options, RunTotals totals) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  totals.usage.peak_rss_bytes_max = static_cast<std::uint64_t>(usage.ru_maxrss) * 1024;
  totals.usage.process_cpu_time = from_seconds(static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  write_report_file(options.workload.report_path, totals);
}

/// Prints the digests up to the origin, as `run` does.
ReferenceStart load_reference_start(SourceRun& source) {
  ReferenceStart start{source.get_origin().step};
  for (const RecordSummary& record : source.list_all_records()) {
    start.patches.push_back(source.convert_record(source.read_record(record.patch)));
  }
  source.read_commits(Step{1}, [&](const CommitRecord& commit) {
    if (!is_history_gap(commit)) print_step_line(commit.step, format_hex(commit.digest));
    std::ranges::copy_if(commit.reductions, std::back_inserter(start.reductions), [&](const ReductionResult& result) {
      return result.key.step + kMaxReductionLag > start.step;
    });
    return true;
  });
  return start;
}

ExitCode execute_reference(const ReferenceCommandOptions& arguments, const ApplicationFactory& create_application) {
  redirect_application_output();
  ReferenceCommandOptions options = arguments;
  const std::unique_ptr<SourceRun> source = options.source.directories.empty()
                                                ? nullptr
                                                : open_source_run(options.source, options.workload, create_application);
  if (source && !options.export_target.path.empty() && Step{options.export_step} <= source->get_origin().step) {
    throw_error("--export-step {} is not after {}; use `export` on the source", options.export_step,
                describe_run_origin(source->get_origin()));
  }
  const Workload workload = load_workload(options.workload, 1, create_application);
  const Step exported_step{options.export_step};
  if (exported_step > workload.final_step ||
      !is_commit_step(exported_step, options.workload.commit_interval, workload.final_step)) {
    throw_error("--export-step {} is not a committed step of a run of {} steps with --commit-interval {}",
                exported_step, workload.final_step, options.workload.commit_interval);
  }
  check_output_path(options.workload.report_path);
  check_export_target(options.export_target);

  retain_freed_memory();
  const CrashReporter crash_reporter = create_local_crash_reporter(workload, &options.workload);
  const auto get_identity = [&] { return build_run_identity(*workload.application, workload.scale); };
  if (exported_step == Step{} && !options.export_target.path.empty()) {
    export_step(options.export_target, exported_step, get_identity,
                std::bind_front(create_initial_records, std::cref(*workload.application)));
  }
  RunTotals totals{.node_count = 1, .worker_count = options.thread_count};
  const TimePoint start_time = std::chrono::steady_clock::now();
  const auto on_step = [&](const CommitRecord& commit, const std::vector<PatchRecord>& records) {
    const Duration elapsed = std::chrono::steady_clock::now() - start_time;
    if (totals.step_count > 0) totals.add_commit_gap(elapsed - totals.wall_time);
    totals.wall_time = elapsed;
    totals.add_commit(commit.step.value - commit.previous_step.value, commit.size_bytes, {});
    if (commit.step == exported_step) {
      const auto read_records = [&](const RecordConsumer& consume_record, const RecordSelection& selection) {
        for (const PatchRecord& record : records) {
          if (selection.includes_patch(record.patch)) consume_record(record);
        }
      };
      export_step(options.export_target, exported_step, get_identity, read_records);
    }
    print_step_line(commit.step, format_hex(commit.digest));
  };
  totals.work += run_reference(*workload.application,
                               {.final_step = workload.final_step,
                                .commit_interval = options.workload.commit_interval,
                                .thread_count = options.thread_count,
                                .check_determinism = options.check_determinism,
                                .needs_records = [&](Step step) { return step == exported_step; },
                                .on_step = on_step},
                               source ? load_reference_start(*source) : ReferenceStart{});
  if (!options.workload.report_path.empty()) write_report(options, totals);
  return ExitCode::kFinished;
}

}  // namespace

void add_reference_command(CommandLine& command_line) {
  command_line.add_command("reference", "Compute the single-node reference", bind_options, execute_reference);
}

}  // namespace nudge
