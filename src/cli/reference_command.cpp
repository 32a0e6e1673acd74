// `reference`: computes the run in this process, without scheduler, transport or storage.
#include <absl/strings/str_replace.h>
#include <sys/resource.h>

#include "base/history_gap.h"
#include "base/step_mark.h"
#include "cli/commands.h"
#include "invocation/output.h"
#include "platform/process_tuning.h"
#include "reference/reference.h"
#include "stored_run/series_table.h"
#include "stored_run/source_options.h"
#include "stored_run/step_export.h"
#include "supervisor/crash_report.h"
#include "telemetry/run_totals.h"

namespace nudge {
namespace {

constexpr const char* kStepPlaceholder = "{step}";

struct ReferenceCommandOptions {
  WorkloadOptions workload;
  SourceOptions source;
  std::size_t thread_count = 1;
  bool check_determinism = false;
  std::vector<std::uint64_t> export_steps;
  std::uint64_t export_period = 0;
  bool exports_kept_steps = false;
  ExportTarget export_target;
  std::filesystem::path series_path;

  [[nodiscard]] bool is_exported(Step step) const {
    return std::ranges::count(export_steps, step.value) > 0 ||
           (export_period > 0 && step != Step{} && step.value % export_period == 0);
  }
  [[nodiscard]] ExportTarget get_target(Step step) const {
    ExportTarget target = export_target;
    target.path = absl::StrReplaceAll(target.path.string(), {{kStepPlaceholder, fmt::format("{:06}", step.value)}});
    return target;
  }
};

void bind_options(CLI::App& command, ReferenceCommandOptions& options) {
  add_workload_options(command, options.workload);
  add_source_options(command, options.source);
  command.add_option("--threads", options.thread_count, "Threads; does not affect the output")
      ->check(require_integer(1, 1024));
  command.add_flag("--check", options.check_determinism,
                   "Repeat each call, and name one that is nondeterministic or writes to an input");
  CLI::Option* output = add_export_options(command, options.export_target);
  command.add_option("--export-step", options.export_steps, "Write these steps, separated by commas, as `export` does")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(require_integer(0))
      ->needs(output);
  command.add_option("--export-every", options.export_period, "Write every Mth step")
      ->check(require_integer(1))
      ->needs(output);
  command.add_flag("--export-kept", options.exports_kept_steps, "Write the steps of keep_step and end_run")
      ->needs(output);
  command.add_option("--series", options.series_path, "Write the CSV file of `series`");
  command.parse_complete_callback([&options] {
    const std::string path = options.export_target.path;
    const bool has_several_steps =
        options.export_period > 0 || options.exports_kept_steps || options.export_steps.size() > 1;
    if (!path.empty() && !has_several_steps && options.export_steps.empty()) {
      throw CLI::RequiresError("--output", "--export-step or --export-every, or --export-kept");
    }
    if (has_several_steps && path.find(kStepPlaceholder) == std::string::npos) {
      throw CLI::ValidationError("--output", path + " is one name for several steps; put {step} in it");
    }
  });
}

[[noreturn]] void refuse_export_step(Step step, Step final_step, std::uint64_t commit_interval) {
  throw_error("--export-step {} is not a committed step of a run of {} steps with --commit-interval {}", step,
              final_step, commit_interval);
}

/// Throws Error if the run cannot commit a step to export, or if an output cannot be written.
void check_outputs(const ReferenceCommandOptions& options, const Workload& workload, const SourceRun* source) {
  const std::uint64_t commit_interval = options.workload.commit_interval;
  for (const std::uint64_t step : options.export_steps) {
    if (source != nullptr && Step{step} <= source->get_origin().step) {
      throw_error("--export-step {} is not after {}; use `export` on the source", step,
                  describe_run_origin(source->get_origin()));
    }
    // keep_step and end_run may commit any earlier step.
    if (Step{step} > workload.final_step) refuse_export_step({step}, workload.final_step, commit_interval);
    check_export_target(options.get_target({step}));
  }
  if (const std::uint64_t period = options.export_period; period > 0) {
    const std::uint64_t first_step = ((source != nullptr ? source->get_origin().step.value : 0) / period + 1) * period;
    if (period % commit_interval != 0) {
      throw_error("--export-every {} is not a multiple of --commit-interval {}", period, commit_interval);
    }
    if (first_step > workload.final_step.value) {
      throw_error("--export-every {} selects no step of a run that ends at step {}", period, workload.final_step);
    }
    check_export_target(options.get_target({first_step}));
  }
  if (options.exports_kept_steps) check_export_target(options.get_target(workload.final_step));
  if (std::error_code error; std::filesystem::equivalent(options.series_path, options.workload.path, error)) {
    throw_error("--series would overwrite the input file {}", options.workload.path.string());
  }
  check_output_path(options.series_path);
  check_output_path(options.workload.report_path);
}

void write_report(const ReferenceCommandOptions& options, RunTotals totals) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  totals.usage.peak_rss_bytes_max = static_cast<std::uint64_t>(usage.ru_maxrss) * 1024;
  totals.usage.process_cpu_time = from_seconds(static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  write_report_file(options.workload.report_path, totals);
}

ExitCode execute_reference(const ReferenceCommandOptions& arguments, const ApplicationFactory& create_application) {
  redirect_application_output();
  ReferenceCommandOptions options = arguments;
  const std::unique_ptr<SourceRun> source = options.source.directories.empty()
                                                ? nullptr
                                                : open_source_run(options.source, options.workload, create_application);
  const Workload workload = load_workload(options.workload, 1, create_application);
  check_outputs(options, workload, source.get());
  if (!source) std::ignore = workload.application->check_initial_data({});
  print_application_warnings(workload);

  retain_freed_memory();
  SeriesTable series;
  // The steps before a failure are the ones to inspect.
  const auto write_series = [&, configuration = workload.application->get_configuration()] {
    if (!options.series_path.empty()) write_text_file(options.series_path, series.format_csv(configuration));
  };
  const CrashReporter crash_reporter = create_local_crash_reporter(workload, &options.workload, write_series);
  const std::function<RunIdentity()> get_identity = [&, identity = std::optional<RunIdentity>()]() mutable {
    return identity ? *identity : identity.emplace(build_run_identity(*workload.application, workload.scale));
  };
  if (options.is_exported(Step{})) {
    export_step(options.get_target(Step{}), Step{}, get_identity,
                std::bind_front(create_initial_records, std::cref(*workload.application)));
  }
  const auto report_source_commit = [&](const CommitRecord& commit) {
    if (!options.series_path.empty()) series.add_commit(commit);
    if (!is_history_gap(commit)) print_step_line(commit.step, format_hex(commit.digest));
  };
  const auto on_step_end = [&](const CommitRecord& results, bool is_committed) {
    if (!options.series_path.empty()) series.add_commit(results);
    if (!is_committed && options.is_exported(results.step))
      refuse_export_step(results.step, workload.final_step, options.workload.commit_interval);
  };
  RunTotals totals{.node_count = 1, .worker_count = options.thread_count};
  const TimePoint start_time = std::chrono::steady_clock::now();
  Step last_step;
  const auto on_step = [&](const CommitRecord& commit, const std::vector<PatchRecord>& records) {
    const Duration elapsed = std::chrono::steady_clock::now() - start_time;
    if (totals.step_count > 0) totals.add_commit_gap(elapsed - totals.wall_time);
    totals.wall_time = elapsed;
    totals.add_commit(commit.step.value - commit.previous_step.value, commit.size_bytes, {});
    last_step = commit.step;
    if (options.is_exported(commit.step) || (options.exports_kept_steps && find_step_mark(commit) != StepMark::kNone)) {
      export_step(options.get_target(commit.step), commit.step, get_identity,
                  std::bind_front(pass_selected_records, std::cref(records)));
    }
    print_step_line(commit.step, format_hex(commit.digest));
  };
  try {
    totals.work += run_reference(*workload.application,
                                 {.final_step = workload.final_step,
                                  .commit_interval = options.workload.commit_interval,
                                  .thread_count = options.thread_count,
                                  .check_determinism = options.check_determinism,
                                  .needs_records = [&](Step step) { return options.is_exported(step); },
                                  .needs_kept_records = options.exports_kept_steps,
                                  .on_step = on_step,
                                  .on_step_end = on_step_end},
                                 source ? source->load_reference_start(report_source_commit) : ReferenceStart{});
  } catch (...) {
    write_series();
    throw;
  }
  write_series();
  if (!options.workload.report_path.empty()) write_report(options, totals);
  for (const std::uint64_t step : options.export_steps) {
    if (Step{step} > last_step) throw_error("--export-step {} is after the end_run of step {}", step, last_step);
  }
  return ExitCode::kFinished;
}

}  // namespace

void add_reference_command(CommandLine& command_line) {
  command_line.add_command("reference", "Compute the single-node reference", bind_options, execute_reference);
}

}  // namespace nudge
