#include "stored_run/source_run.h"

#include <charconv>

#include "base/history_gap.h"
#include "client/protocol.h"
#include "graph/application_call.h"
#include "graph/application_scope.h"
#include "recovery/initial_data_check.h"
#include "routing/tile_map.h"
#include "storage/record_tally.h"

namespace nudge {
namespace {

std::string describe_initial_patch_change(const Application& application, std::string_view source_count) {
  return fmt::format("--from cannot change the number of initial patches: this input has {}, and the source has {}",
                     application.get_initial_patch_count(), source_count);
}

/// True if `application` has the patch count of `first_commit` at its step. A source does not record the merges and
/// spawns before that commit, so this computes its steps again. False if they fail or exceed the limits.
bool reproduces_patch_count(const Application& application, const CommitRecord& first_commit) {
  constexpr double kMaxSizeBytes = 1 << 30;
  constexpr std::chrono::seconds kMaxTaskCpuTime{60};
  if (is_history_gap(first_commit)) return false;
  const double cost_factor = std::max(
      1.0, static_cast<double>(application.get_initial_patch_count()) / static_cast<double>(first_commit.patch_count));
  if (cost_factor * static_cast<double>(first_commit.size_bytes) > kMaxSizeBytes ||
      cost_factor * first_commit.work.task_cpu_time > kMaxTaskCpuTime) {
    return false;
  }
  std::uint64_t patch_count = 0;
  const auto record_patch_count = [&](const CommitRecord& commit, const std::vector<PatchRecord>&) {
    patch_count = commit.patch_count;
  };
  try {
    run_reference(
        application,
        {.final_step = first_commit.step, .commit_interval = first_commit.step.value, .on_step = record_patch_count});
  } catch (const Error&) {
    return false;
  }
  return patch_count == first_commit.patch_count;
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
      commit.reductions.push_back({{step, round}, values});
    }
  }
}

/// The inverse of format_hex.
Hash128 parse_digest(std::string_view text) {
  Hash128 digest;
  const char* middle = text.data() + text.size() / 2;
  std::from_chars(text.data(), middle, digest.high, 16);
  std::from_chars(middle, text.data() + text.size(), digest.low, 16);
  return digest;
}

/// False also if this host cannot read `origin.archive_directory`.
bool has_archived_origin(const RunOrigin& origin) {
  if (std::error_code error; !std::filesystem::is_directory(origin.archive_directory, error)) return false;
  try {
    const StoredCluster archive({origin.archive_directory});
    archive.check_is_saved(origin.step);
    return format_hex(archive.read_commit(origin.step).digest) == origin.digest;
  } catch (const std::exception&) {
    return false;
  }
}

/// The source of a node without --from. `origin.directories` may be on the local disk of another host.
std::optional<std::vector<std::filesystem::path>> find_recorded_source(const RunOrigin& origin) {
  if (find_stored_identity(origin.directories)) return origin.directories;
  if (has_archived_origin(origin)) return std::vector{origin.archive_directory};
  return std::nullopt;
}

std::unique_ptr<StoredCluster> open_source_directories(const SourceOptions& options) {
  return std::make_unique<StoredCluster>(options.directories,
                                         options.step ? std::optional(Step{*options.step}) : std::nullopt);
}

}  // namespace

SourceRun::SourceRun(const SourceOptions& options, const std::string& recorded_digest)
    : stored_(open_source_directories(options)), is_one_node_(stored_->is_one_node()) {
  const Step step{options.step.value_or(stored_->get_run().committed_step.value)};
  if (step == Step{}) throw_error("--from {} has no committed step", options.directories.front().string());
  origin_.directories = options.directories;
  origin_.step = step;
  add_own_archive(options, step);
  commit_.step = step;
  if (is_one_node_ && !has_commit()) {
    commit_.digest = parse_digest(recorded_digest);
    origin_.digest = recorded_digest;
    return;
  }
  try {
    commit_ = stored_->read_commit(step);
    check_step_is_saved();
  } catch (const Error& error) {
    if (!is_one_node_ || !options.step) throw;
    // Throws for a corrupt commit, which concerns only this node.
    stored_->read_commits(step, [](const CommitRecord&) { return false; });
    throw UnsavedOriginError(error.what());
  }
  origin_.digest = format_hex(commit_.digest);
}

/// Unless the nodes hold `step`. The directory of one node may be stale, and list a step that the others have deleted.
void SourceRun::add_own_archive(const SourceOptions& options, Step step) {
  const StoredRun& run = stored_->get_run();
  const bool is_on_nodes = stored_->is_saved_on_nodes(step);
  if (stored_->has_archive() || (is_on_nodes && !is_one_node_)) return;
  try {
    const std::optional<std::filesystem::path> archive_directory = find_run_archive(run.variables, run.identity);
    if (!archive_directory) return;
    std::vector<std::filesystem::path> directories = options.directories;
    directories.push_back(*archive_directory);
    stored_ = std::make_unique<StoredCluster>(directories);
    origin_.archive_directory = *archive_directory;
  } catch (const Error&) {
    if (!is_one_node_ || (!is_on_nodes && step <= run.committed_step)) throw;
  }
}

void SourceRun::attach_workload(const Workload& workload) {
  application_ = workload.application;
  try {
    if (const std::uint64_t scale = find_scale(get_identity()).value_or(workload.scale); scale != workload.scale) {
      throw_error("it has --scale {}, not {}", scale, workload.scale);
    }
    continuation_ = application_->plan_continuation(extract_configuration(get_identity()));
    if (const auto error = find_initial_data_error(*application_, origin_.step, stored_->get_run().variables))
      throw Error(*error);
    const auto count = get_identity().find(kInitialPatchCountKey);
    if (count != get_identity().end() && count->second != std::to_string(application_->get_initial_patch_count()))
      throw Error(describe_initial_patch_change(*application_, count->second));
    if (!has_commit()) return;
    read_commits(origin_.step + 1 - std::min(origin_.step.value, kMaxReductionLag), [](const CommitRecord& commit) {
      if (is_history_gap(commit)) throw_error("it lacks the last reductions: {}", describe_history_gap(commit));
      return true;
    });
  } catch (const Error& error) {
    throw_error("cannot continue from {}: {}", describe_run_origin(origin_), error.what());
  }
}

void SourceRun::read_commits(Step first_step, const CommitConsumer& consume_commit) const {
  stored_->read_commits(first_step, [&](CommitRecord commit) {
    convert_commit(continuation_, commit);
    return consume_commit(commit) && commit.step < origin_.step;
  });
}

/// The token of an initial patch that has neither split nor merged shows whether it was the last one.
void SourceRun::check_initial_token(const RecordSummary& record) {
  const std::uint64_t index = find_initial_index(*application_, record.patch);
  const bool is_last = index + 1 >= application_->get_initial_patch_count();
  if (record.token.low != compute_initial_token(index, is_last ? index + 2 : index + 1).low) return;
  if (is_last) throw Error(describe_initial_patch_change(*application_, "more"));
  // A patch into which all later ones have merged has the token of a last one too.
  if (!has_commit() || is_merge_accepted_) return;
  const bool has_same_configuration = extract_configuration(get_identity()) == application_->get_configuration();
  bool may_have_merged = has_same_configuration;
  stored_->read_commits(Step{1}, [&](const CommitRecord& first_commit) {
    if (first_commit.step == Step{1} && first_commit.patch_count == index + 1) may_have_merged = false;
    may_have_merged |= first_commit.patch_count == application_->get_initial_patch_count();
    may_have_merged = may_have_merged || reproduces_patch_count(*application_, first_commit);
    return false;
  });
  if (!may_have_merged) throw Error(describe_initial_patch_change(*application_, "fewer"));
  is_merge_accepted_ = true;
}

void SourceRun::check_step_is_saved() const {
  if (!is_one_node_ || commit_.step <= stored_->get_node_step()) stored_->check_is_saved(commit_.step);
}

bool SourceRun::reopen_if_changed() {
  if (!deletion_detector_ || !deletion_detector_->needs_reread()) return false;
  former_clusters_.push_back(std::exchange(stored_, std::make_unique<StoredCluster>(stored_->get_directories())));
  check_step_is_saved();
  return true;
}

std::vector<ListedRecord> SourceRun::list_range(const PatchRange& range) {
  if (!deletion_detector_) deletion_detector_.emplace(stored_->get_directories());
  std::shared_ptr<const OfflineStep> step;
  do {
    step = std::make_shared<const OfflineStep>(stored_->open_step(commit_, range));
  } while (reopen_if_changed());
  std::vector<ListedRecord> records = step->list_records();
  std::erase_if(records, [&](const ListedRecord& record) {
    return !is_one_node_ && (record.summary.patch < range.first || record.summary.patch > range.last);
  });
  for (const ListedRecord& record : records) {
    if (!get_identity().contains(kInitialPatchCountKey)) check_initial_token(record.summary);
    listed_records_[record.summary.patch] = {record.summary, step};
  }
  return records;
}

std::vector<RecordSummary> SourceRun::list_share(std::optional<PatchRange> share) {
  if (!share && !is_one_node_) return {};
  std::vector<RecordSummary> records = list_summaries(list_range(share.value_or(kAllPatches)));
  for (RecordSummary& record : records)
    record.token = compute_continued_token(record.token, record.hash, commit_.digest);
  return records;
}

std::vector<RecordSummary> SourceRun::list_all_records() {
  const std::vector<ListedRecord> records = list_range(kAllPatches);
  check_listing(records, commit_);
  return list_summaries(records);
}

PatchRecord SourceRun::read_record(PatchId patch) {
  const RecordSummary summary = listed_records_.at(patch).first;
  std::optional<PatchRecord> record = listed_records_.at(patch).second->read_record(summary);
  // The first repetition is unconditional, since the listing may be older than stored_.
  for (bool is_first = true; !record && (is_first || reopen_if_changed()); is_first = false) {
    std::ignore = list_range({listed_records_.begin()->first, listed_records_.rbegin()->first});
    record = listed_records_.at(patch).second->read_record(summary);
  }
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

ReferenceStart SourceRun::load_reference_start(const std::function<void(const CommitRecord&)>& consume_commit) {
  check_has_commit();
  ReferenceStart start{origin_.step};
  for (const RecordSummary& record : list_all_records())
    start.patches.push_back(convert_record(read_record(record.patch)));
  read_commits(Step{1}, [&](const CommitRecord& commit) {
    consume_commit(commit);
    start.add_reductions(commit);
    return true;
  });
  return start;
}

std::unique_ptr<SourceRun> open_origin_source(SourceOptions options, const std::optional<RunOrigin>& origin,
                                              const Workload& workload) {
  if (origin) options.step = origin->step.value;
  if (origin && options.directories.empty()) {
    options.directories = find_recorded_source(*origin).value_or(origin->directories);
  }
  auto source = std::make_unique<SourceRun>(options, origin ? origin->digest : "");
  if (origin && !origin->has_same_state(source->get_origin())) {
    throw_error("{} has the digest {}, but the run started from {}", describe_run_origin(source->get_origin()),
                source->get_origin().digest, origin->digest);
  }
  source->attach_workload(workload);
  return source;
}

std::optional<ArchivedRun> NodeSource::open_origin(const Variables& variables) {
  const std::optional<RunOrigin> recorded_origin = find_run_origin(variables);
  if (!recorded_origin && options_.directories.empty()) return std::nullopt;
  const std::shared_ptr<const SourceRun> source = open_origin_source(options_, recorded_origin, workload_);
  source->check_has_commit();
  const Step step = source->get_origin().step;
  ArchivedRun run{identity_, step};
  RunOrigin origin = source->get_origin();
  origin.differences = format_identity_differences(source->get_identity(), identity_);
  kOriginVariable.set_value(run.variables, origin);
  kRetentionVariable.set_value(run.variables, {.horizon = step, .archived = step, .origin_step = step});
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
  if (!source_ && options_.directories.empty() && !find_recorded_source(origin)) return {};
  if (!source_) source_ = open_origin_source(options_, origin, workload_);
  can_list_shares_ = source_->can_list_shares();
  return source_->list_share(share);
}

PatchState NodeSource::load_patch(PatchId patch) {
  std::unique_lock lock(mutex_);
  const PatchRecord record = source_->read_record(patch);
  lock.unlock();
  return source_->convert_record(record);
}

}  // namespace nudge
