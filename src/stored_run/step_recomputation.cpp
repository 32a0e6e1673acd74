#include "stored_run/step_recomputation.h"

#include <deque>
#include <numeric>

#include "base/history_gap.h"
#include "invocation/progress.h"
#include "recovery/initial_data_check.h"
#include "recovery/recomputation.h"
#include "recovery/recomputation_request.h"
#include "reference/reference.h"
#include "stored_run/source_run.h"

namespace nudge {
namespace {

/// Of the commits after `source_step`, up to the first at or after `step`. Only the last keeps its reductions.
std::deque<CommitRecord> read_checked_commits(Cluster& cluster, Step source_step, Step step) {
  std::deque<CommitRecord> commits;
  cluster.read_commits(source_step + 1, [&](CommitRecord commit) {
    if (is_history_gap(commit)) return true;
    const bool is_last = commit.step >= step;
    // The last digest covers the others, which only stop a wrong computation early.
    if (!is_last) commit.reductions = std::vector<ReductionResult>();
    commits.push_back(std::move(commit));
    return !is_last;
  });
  if (commits.empty() || commits.back().step < step) throw_error("the commit of step {} cannot be read", step);
  return commits;
}

void check_is_computable(Cluster& cluster, Step step, const std::optional<RunOrigin>& origin) {
  if (origin && step <= origin->step) {
    throw_error("the run did not compute step {}, as it started from {}; export it from there", step,
                describe_run_origin(origin));
  }
  bool is_committed = false;
  cluster.read_commits(step, [&](const CommitRecord& commit) { return !(is_committed = !is_history_gap(commit)); });
  if (!is_committed) throw_error("step {} cannot be computed again, as the run has no commit at or after it", step);
}

ReferenceStart load_saved_start(Cluster& cluster, Step step) {
  ReferenceStart start{step};
  cluster.read_commits(step + 1 - std::min(step.value, kMaxReductionLag), [&](const CommitRecord& commit) {
    if (is_history_gap(commit)) throw Error(describe_history_gap(commit));
    start.add_reductions(commit);
    return commit.step < step;
  });
  cluster.read_step(step, [&](const PatchRecord& record) { start.patches.emplace_back(record); });
  return start;
}

/// Ascending, up to `last_step`.
std::vector<Step> list_own_saved_steps(Cluster& cluster, Step last_step, const std::optional<RunOrigin>& origin) {
  std::vector<Step> steps;
  for (const SavedStep& saved : cluster.list_saved_steps(last_step)) {
    if (saved.step <= last_step && (!origin || saved.step > origin->step)) steps.push_back(saved.step);
  }
  return steps;
}

/// Throws Error if the command line has another value.
void impose_setting(RunOptions& options, const std::string& name, std::uint64_t& setting, std::uint64_t value) {
  if (!options.settings.named.try_emplace(name).second && setting != value)
    throw_error("--recompute {} needs --{} {}; omit that option", options.recomputation.step.value_or(0), name, value);
  setting = value;
}

/// `saved_steps` are ascending, and precede the step to compute.
ReferenceStart load_newest_start(Cluster& cluster, const Workload& workload, std::vector<Step> saved_steps,
                                 const std::optional<RunOrigin>& origin) {
  for (; !saved_steps.empty(); saved_steps.pop_back()) {
    try {
      return load_saved_start(cluster, saved_steps.back());
    } catch (const Error& error) {
      print_to_stderr("{}cannot start from step {}: {}\n", kWarningPrefix, saved_steps.back(), error.what());
    }
  }
  if (!origin) return {};
  try {
    return open_origin_source({}, origin, workload)->load_reference_start([](const CommitRecord&) {});
  } catch (const Error& error) {
    throw_error("the run has no earlier saved step, and its origin, {}, cannot be read: {}",
                describe_run_origin(origin), error.what());
  }
}

std::vector<PatchRecord> recompute_records(Cluster& cluster, const Workload& workload, Step step,
                                           std::size_t thread_count, ReferenceStart start) {
  if (const auto error = find_initial_data_error(*workload.application, start.step, cluster.get_variables()))
    throw_error("cannot compute step {} from step {}: {}", step, start.step, *error);
  std::deque<CommitRecord> commits = read_checked_commits(cluster, start.step, step);
  cluster.end_session();
  const Step final_step = commits.back().step;
  const Step source_step = start.step;
  std::vector<PatchRecord> result;
  Step computed_step = source_step;
  ProgressDisplay progress;
  const auto check_step = [&](CommitRecord computed, const std::vector<PatchRecord>& records) {
    progress.show_terminal_line(
        [&] { return fmt::format("computing step {} of {}, from step {}", computed.step, final_step, source_step); });
    computed_step = computed.step;
    if (computed.step == step) result = records;
    if (computed.step != commits.front().step) return;
    if (computed.step != final_step) computed.reductions = std::vector<ReductionResult>();
    if (const std::string difference = compare_with_commit(commits.front(), computed); !difference.empty()) {
      throw Error(difference);
    }
    commits.pop_front();
  };
  run_reference(*workload.application,
                {.final_step = final_step,
                 .thread_count = thread_count,
                 .needs_records = [step](Step other) { return other == step; },
                 .on_step = check_step},
                std::move(start));
  if (!commits.empty()) throw Error(describe_early_end(computed_step, final_step));
  return result;
}

}  // namespace

Workload load_run_workload(Cluster& cluster, WorkloadOptions options, const ApplicationFactory& create_application,
                           std::string_view purpose) {
  const RunIdentity identity = cluster.get_run_identity();
  const Variables variables = cluster.get_variables();
  options.cost_scale = 0;
  try {
    Workload workload = load_workload(options, find_scale(identity).value_or(1), create_application);
    std::string difference =
        describe_identity_difference(identity, build_run_identity(*workload.application, workload.scale));
    if (difference.empty()) difference = describe_input_file_difference(identity, variables);
    if (!difference.empty()) throw Error(difference);
    return workload;
  } catch (const Error& error) {
    throw_error("{} needs the run's own program, and its input file as --workload: {}", purpose, error.what());
  }
}

void read_or_recompute_step(Cluster& cluster, const Workload& workload, Step step, std::size_t thread_count,
                            const RecordConsumer& consume_record, const RecordSelection& selection) {
  std::optional<PatchId> last_patch;
  bool is_consuming = false;
  const auto consume_new_record = [&](const PatchRecord& record) {
    if (last_patch && record.patch <= *last_patch) return;
    is_consuming = true;
    consume_record(record);
    is_consuming = false;
    last_patch = record.patch;
  };
  const std::optional<RunOrigin> origin = find_run_origin(cluster.get_variables());
  check_is_computable(cluster, step, origin);
  std::vector<Step> saved_steps = list_own_saved_steps(cluster, step, origin);
  if (!saved_steps.empty() && saved_steps.back() == step) {
    try {
      return cluster.read_step(step, consume_new_record, selection);
    } catch (const Error& error) {
      if (is_consuming) throw;
      print_to_stderr("{}step {} is computed again: {}\n", kWarningPrefix, step, error.what());
    }
    saved_steps.pop_back();
  }
  const std::vector<PatchRecord> records = recompute_records(cluster, workload, step, thread_count,
                                                             load_newest_start(cluster, workload, saved_steps, origin));
  pass_selected_records(records, consume_new_record, selection);
}

void plan_cluster_recomputation(RunOptions& options, const ApplicationFactory& create_application) {
  RecomputationOptions& recomputation = options.recomputation;
  if (!recomputation.step) return;
  const Step step{*recomputation.step};
  SourceOptions& source = options.source;
  if (source.step >= step.value) throw_error("--from-step {} is not before --recompute {}", *source.step, step);
  Cluster cluster({.directories = source.directories});
  options.workload.scale = load_run_workload(cluster, options.workload, create_application, "--recompute").scale;
  const std::optional<RunOrigin> origin = find_run_origin(cluster.get_variables());
  check_is_computable(cluster, step, origin);
  if (const std::vector<Step> steps = list_own_saved_steps(cluster, step - 1, origin); !source.step && !steps.empty())
    source.step = steps.back().value;
  recomputation.source = source;
  if (!source.step) source = origin ? SourceOptions{origin->directories, origin->step.value} : SourceOptions{};

  std::ranges::move(read_checked_commits(cluster, Step{source.step.value_or(0)}, step),
                    std::back_inserter(recomputation.commits));
  recomputation.request = format_recomputation_request(step, recomputation.commits.back());
  const Step final_step = recomputation.commits.back().step;
  // The final step is committed with any interval.
  std::uint64_t interval = step == final_step && recomputation.commits.size() > 1 ? 0 : step.value;
  for (const CommitRecord& commit : recomputation.commits) {
    if (commit.step != final_step) interval = std::gcd(interval, commit.step.value);
  }
  std::uint64_t step_count = options.workload.step_count.value_or(0);
  impose_setting(options, kStepsSetting, step_count, final_step.value);
  options.workload.step_count = step_count;
  impose_setting(options, kCommitIntervalSetting, options.workload.commit_interval, interval);
  if (step != final_step) impose_setting(options, kKeepEverySetting, options.keep_every, step.value);
  if (options.settings.named.try_emplace(kKeepLastSetting).second) options.keep_last = 1;
}

}  // namespace nudge
