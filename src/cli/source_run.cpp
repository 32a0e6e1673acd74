#include "cli/source_run.h"

#include "base/history_gap.h"
#include "client/protocol.h"
#include "graph/application_call.h"
#include "graph/application_scope.h"
#include "routing/tile_map.h"
#include "storage/record_tally.h"

namespace nudge {
namespace {

/// The token of an initial patch that has neither split nor merged shows whether it was the last one.
void check_initial_patch_count(const Application& application, const RecordSummary& record) {
  const std::uint64_t patch_count = application.get_initial_patch_count();
  const std::uint64_t index = find_initial_index(application, record.patch);
  const bool is_last = index + 1 >= patch_count;
  if (record.token.low != compute_initial_token(index, is_last ? index + 2 : index + 1).low) return;
  throw_error("--from cannot change the number of initial patches: this input has {}, and the source has {}",
              patch_count, is_last ? "more" : "fewer");
}

void convert_commit(const Continuation& continuation, CommitRecord& commit) {
  if (!continuation.convert_reductions || is_history_gap(commit)) return;
  std::vector<ReductionResult> former_results = std::exchange(commit.reductions, {});
  auto result = former_results.begin();
  for (Step step = commit.previous_step + 1; step <= commit.step; step = step + 1) {
    Continuation::Reductions reductions;
    for (; result != former_results.end() && result->key.step <= step; ++result) {
      reductions[result->key.round] = std::move(result->values);
    }
    for (auto& [round, values] : continuation.convert_reductions(reductions)) {
      commit.reductions.push_back({{step, round}, std::move(values)});
    }
  }
}

/// Also opens the source's own archive if its nodes do not hold the step.
StoredCluster open_source_directories(const SourceOptions& options) {
  StoredCluster stored(options.directories);
  const StoredRun& run = stored.get_run();
  if (stored.has_archive() || !options.step || stored.is_saved_on_nodes({*options.step})) return stored;
  const std::optional<std::filesystem::path> archive_directory = find_run_archive(run.variables, run.identity);
  if (!archive_directory) return stored;
  std::vector<std::filesystem::path> directories = options.directories;
  directories.push_back(*archive_directory);
  return StoredCluster(directories);
}

}  // namespace

SourceRun::SourceRun(const SourceOptions& options) : stored_(open_source_directories(options)) {
  const Step step{options.step.value_or(stored_.get_run().committed_step.value)};
  if (step == Step{}) throw_error("--from {} has no committed step", options.directories.front().string());
  commit_ = stored_.read_commit(step);
  stored_.check_is_saved(step);
  origin_ = {options.directories, step, format_hex(commit_.digest)};
}

void SourceRun::attach_workload(const Workload& workload) {
  application_ = workload.application;
  try {
    if (const std::uint64_t scale = find_scale(get_identity()).value_or(workload.scale); scale != workload.scale) {
      throw_error("it has --scale {}, not {}", scale, workload.scale);
    }
    continuation_ = application_->plan_continuation(extract_configuration(get_identity()));
    read_commits(origin_.step + 1 - std::min(origin_.step.value, kMaxReductionLag), [](const CommitRecord& commit) {
      if (is_history_gap(commit)) throw_error("it lacks the last reductions: {}", describe_history_gap(commit));
      return true;
    });
  } catch (const Error& error) {
    throw_error("cannot continue from {}: {}", describe_run_origin(origin_), error.what());
  }
}

void SourceRun::read_commits(Step first_step, const CommitConsumer& consume_commit) const {
  stored_.read_commits(first_step, [&](CommitRecord commit) {
    convert_commit(continuation_, commit);
    return consume_commit(commit) && commit.step < origin_.step;
  });
}

std::vector<ListedRecord> SourceRun::list_range(const PatchRange& range) {
  const auto step = std::make_shared<const OfflineStep>(stored_.open_step(commit_, range));
  std::vector<ListedRecord> records = step->list_records();
  std::erase_if(records, [&](const ListedRecord& record) {
    return record.summary.patch < range.first || record.summary.patch > range.last;
  });
  for (const ListedRecord& record : records) {
    check_initial_patch_count(*application_, record.summary);
    listed_records_[record.summary.patch] = {record.summary, step};
  }
  return records;
}

std::vector<RecordSummary> SourceRun::list_share(std::optional<PatchRange> share) {
  if (stored_.is_one_node()) share = kAllPatches;
  if (!share) return {};
  std::vector<RecordSummary> records = list_summaries(list_range(*share));
  for (RecordSummary& record : records)
    record.token = compute_continued_token(record.token, record.hash, commit_.digest);
  return records;
}

std::vector<RecordSummary> SourceRun::list_all_records() {
  const std::vector<ListedRecord> records = list_range(kAllPatches);
  check_listing(records, commit_);
  return list_summaries(records);
}

PatchRecord SourceRun::read_record(PatchId patch) const {
  const auto& [summary, step] = listed_records_.at(patch);
  std::optional<PatchRecord> record = step->read_record(summary);
  if (!record) {
    throw_error("patch {} of {} has no intact copy. Add other directories to --from, or start from another --from-step",
                patch, describe_run_origin(origin_));
  }
  return std::move(*record);
}

PatchState SourceRun::convert_record(const PatchRecord& record) const {
  PatchState former(record);
  former.set_token(compute_continued_token(record.token, record.hash, commit_.digest));
  if (!continuation_.convert_patch) return former;
  PatchState patch(record.patch, former.get_token());
  try {
    const ApplicationCall call{"convert_patch", patch};
    const CallScope call_scope(call);
    const ApplicationScope scope;
    continuation_.convert_patch(former, patch);
  } catch (...) {
    rethrow_application_error(fmt::format("the conversion of patch {}", record.patch));
  }
  patch.discard_step_blocks();
  return patch;
}

std::unique_ptr<SourceRun> NodeSource::open_source(const std::optional<RunOrigin>& origin) const {
  SourceOptions options = options_;
  if (origin) options.step = origin->step.value;
  if (origin && options.directories.empty()) options.directories = origin->directories;
  auto source = std::make_unique<SourceRun>(options);
  if (origin && !origin->has_same_state(source->get_origin())) {
    throw_error("{} has the digest {}, but the run started from {}", describe_run_origin(source->get_origin()),
                source->get_origin().digest, origin->digest);
  }
  source->attach_workload(workload_);
  return source;
}

std::optional<ArchivedRun> NodeSource::open_origin(const Variables& variables) {
  const std::optional<RunOrigin> recorded_origin = find_run_origin(variables);
  if (!recorded_origin && options_.directories.empty()) return std::nullopt;
  const std::shared_ptr<const SourceRun> source = open_source(recorded_origin);
  const Step step = source->get_origin().step;
  ArchivedRun run{identity_, step};
  run.variables[kOriginVariable] = format_run_origin(source->get_origin(), source->get_identity(), identity_);
  run.variables[kRetentionVariable] = format_retention_state({.horizon = step, .archived = step, .origin_step = step});
  run.read_commits = [source](Step first_step) {
    std::vector<CommitRecord> commits;
    source->read_commits(first_step, [&](const CommitRecord& commit) {
      commits.push_back(commit);
      return commits.size() < kMaxCommitsPerReply;
    });
    return commits;
  };
  return run;
}

std::vector<RecordSummary> NodeSource::list_records(const RunOrigin& origin, const std::optional<PatchRange>& share) {
  const std::lock_guard lock(mutex_);
  if (!source_) source_ = open_source(origin);
  return source_->list_share(share);
}

PatchState NodeSource::load_patch(PatchId patch) {
  std::unique_lock lock(mutex_);
  const PatchRecord record = source_->read_record(patch);
  lock.unlock();
  return source_->convert_record(record);
}

}  // namespace nudge
