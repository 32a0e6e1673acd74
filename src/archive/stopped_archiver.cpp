#include "archive/stopped_archiver.h"

#include "archive/archive_files.h"
#include "archive/consumer_positions.h"
#include "storage/join.h"

namespace nudge {
namespace {

bool is_final_state(RunState state) { return state == RunState::kFinished || state == RunState::kFailed; }

}  // namespace

StoppedArchiver::StoppedArchiver(const ArchiveEnvironment& environment, Disk& archive, StoppedNodes nodes,
                                 StoppedArchiverOptions options)
    : environment_(environment),
      nodes_(std::move(nodes)),
      options_(std::move(options)),
      archive_(environment.clock, archive, options_.timeouts.operation),
      source_(environment, archive_, nodes_, std::bind_front(&StoppedArchiver::fail_job, this)),
      writer_(environment, options_.timeouts, archive_, source_, std::bind_front(&StoppedArchiver::fail_job, this)),
      job_timer_(environment.clock, [this] { run_next_job(); }),
      attempt_timer_(environment.clock, [this] { begin_attempt(); }) {
  if (options_.time_limit) archive_.set_deadline(*options_.time_limit);
}

void StoppedArchiver::start(std::function<void(const StoppedArchiveResult&)> callback) {
  on_finished_ = std::move(callback);
  attempt_timer_.start({});
}

void StoppedArchiver::begin_attempt() {
  attempt_ = {};
  source_.clear_read_error();
  if (!needs_archive()) return finish_attempt();
  std::deque<Job>& jobs = attempt_.jobs;
  jobs.push_back({.run = [this] { source_.validate_directory([this] { finish_job(); }); }, .is_precondition = true});
  if (!nodes_.has_all_disks) {
    jobs.push_back({.run = [this] { write_own_record(); }, .is_speculative = true});
    jobs.push_back({.run = [this] { read_new_records(); }, .is_precondition = true});
  }
  jobs.push_back({.run = [this] { plan_jobs(); }, .is_precondition = true});
  run_next_job();
}

bool StoppedArchiver::needs_archive() const {
  const ArchiveSourceState state = source_.get_state();
  // A lagging log may end before the run's first commit, and before its claim of the archive.
  if (state.committed_step != state.retention.origin_step || !nodes_.knows_last_step) return true;
  // Before the run's first commit there may be consumers, or another node may have logged that commit.
  return parse_archive_state(state.variables).is_claimed &&
         (!nodes_.has_all_disks || !list_logged_positions(state.variables).empty());
}

void StoppedArchiver::run_next_job() {
  if (attempt_.jobs.empty()) return finish_attempt();
  try {
    // A copy, because the job may remove itself.
    const std::function<void()> run = attempt_.jobs.front().run;
    run();
  } catch (const Error& error) {
    fail_job({error.what()});
  }
}

void StoppedArchiver::finish_job() {
  attempt_.jobs.pop_front();
  job_timer_.start({});
}

void StoppedArchiver::fail_job(const ArchiveError& error) {
  const Job& job = attempt_.jobs.front();
  ArchiveError failure = error;
  if (const std::optional<Duration> hang_time = archive_.find_hang_time())
    failure.message = fmt::format("it has not answered for {:.0f} s", to_seconds(*hang_time));
  if (job.step != Step{}) failure.message = fmt::format("cannot archive step {}: {}", job.step, failure.message);
  attempt_.has_incomplete_step |= job.step != Step{};
  const bool is_left_to_others = error.kind == ArchiveError::Kind::kMissingRecords && !nodes_.has_all_disks;
  if (job.is_speculative) {
    attempt_.speculative_error = failure.message;
  } else if (!is_left_to_others && (!attempt_.error || (attempt_.error->kind != ArchiveError::Kind::kUnavailable &&
                                                        error.kind == ArchiveError::Kind::kUnavailable))) {
    // An error that may end takes precedence, so that the attempt is repeated.
    attempt_.error = failure;
  }
  if (job.is_precondition) attempt_.jobs.resize(1);
  finish_job();
}

void StoppedArchiver::finish_attempt() {
  if (attempt_.has_new_record) return attempt_timer_.start({});
  std::optional<ArchiveError> error = attempt_.error;
  const bool is_speculative = !error && !attempt_.speculative_error.empty() && !attempt_.has_incomplete_step;
  if (!error && !attempt_.speculative_error.empty()) error = {attempt_.speculative_error};
  if (error && error->kind == ArchiveError::Kind::kUnavailable && options_.should_retry(error->message))
    return attempt_timer_.start(options_.timeouts.retry_interval);
  if (is_speculative) {
    environment_.log_warning(
        fmt::format("the archive has step {}, but may lack this node's records of later steps that other "
                    "nodes have logged: {}",
                    source_.get_status().committed_step, attempt_.speculative_error));
    error.reset();
  }
  on_finished_({StepSet(written_steps_), error, !source_.get_read_error().empty()});
}

void StoppedArchiver::write_own_record() {
  const StopRecordFile file = encode_stop_record(nodes_.run.run_id, source_.create_own_record());
  const std::string name = fmt::format("{}/{}", kStopRecordDirectory, file.name);
  attempt_.own_record_name = file.name;
  const auto on_written = [this, name](std::error_code error) {
    error ? fail_job({describe_write_error(name, error)}) : finish_job();
  };
  archive_.read(name, 0, kMaxManifestBytes, [=, this](std::error_code error, const Buffer& existing) {
    !error&& existing == flatten_chain(file.content) ? finish_job() : archive_.replace(name, file.content, on_written);
  });
}

void StoppedArchiver::read_new_records() {
  const RunId run_id = nodes_.run.run_id;
  list_subdirectory(
      archive_, kStopRecordDirectory, [=, this](const std::string& error, std::vector<std::string> names) {
        std::erase_if(names, [&](const std::string& name) {
          return !is_stop_record_name(name, run_id, nodes_.run.acknowledged_step) || merged_names_.contains(name);
        });
        const auto failure = std::make_shared<std::string>(error);
        // An empty mount point lists no record.
        const auto join = create_join(names.size(), [this, failure] {
          failure->empty() ? source_.validate_directory([this] { finish_job(); }) : fail_job({*failure});
        });
        for (const std::string& name : names) {
          const std::string path = fmt::format("{}/{}", kStopRecordDirectory, name);
          archive_.read(path, 0, kMaxManifestBytes, [=, this](std::error_code read_error, const Buffer& file) {
            if (read_error) {
              *failure = describe_read_error(path, read_error);
            } else if (const std::optional<StopRecord> record = decode_stop_record(run_id, name, file)) {
              source_.merge_record(*record);
              merged_names_.insert(name);
              attempt_.has_new_record = true;
            }
            join();
          });
        }
      });
}

bool StoppedArchiver::is_announced() const {
  return nodes_.has_all_disks || merged_names_.contains(attempt_.own_record_name);
}

void StoppedArchiver::plan_jobs() {
  if (!is_announced() && attempt_.speculative_error.empty())
    attempt_.speculative_error = "the listing lacks this node's stop record";
  attempt_.has_new_record = false;
  kept_steps_ = source_.list_kept_steps();
  find_newest_step(archive_, [this](const NewestStepListing& listing) {
    if (!listing.error.empty()) return fail_job({listing.error});
    // Otherwise the run has left these disks, this log lags, or a node with a later log has just published its step.
    listing.step <= source_.get_status().committed_step ? add_jobs() : add_contribution_job(listing.step);
    // What this attempt writes may be older than a record that appears meanwhile.
    if (!nodes_.has_all_disks) attempt_.jobs.push_back({[this] { read_new_records(); }});
    finish_job();
  });
}

void StoppedArchiver::add_jobs() {
  std::deque<Job>& jobs = attempt_.jobs;
  const auto add_step = [&](Step step) { jobs.push_back({[=, this] { store_step(step); }, step}); };
  const RetentionState& retention = source_.get_state().retention;
  // The job may be killed soon. The next one needs the consumers, and resumes from the newest step.
  if (!has_cluster_completed()) jobs.push_back({[this] { write_consumers(); }});
  std::vector<Step> steps = kept_steps_.list_steps();
  std::erase_if(
      steps, [&](Step step) { return step <= retention.archived && !retention.unreleased_steps.contains(step.value); });
  const auto is_step_of_stop = [&](Step step) {
    return step >= source_.get_acknowledged_step() && retention.end_steps.contains(step.value);
  };
  for (auto step = steps.rbegin(); step != steps.rend(); ++step) {
    if (is_step_of_stop(*step)) add_step(*step);
  }
  std::erase_if(steps, is_step_of_stop);
  add_contribution_job({});
  // Oldest first, because a manifest holds all commits since the previous one that exists.
  std::ranges::for_each(steps, add_step);
  if (is_final_state(source_.get_status().state)) jobs.push_back({[this] { write_outcome(); }});
}

void StoppedArchiver::add_contribution_job(Step archived_step) {
  if (nodes_.has_all_disks || is_final_state(source_.get_status().state)) return;
  attempt_.jobs.push_back({.run = [=, this] { contribute_possible_end_steps(archived_step); }, .is_speculative = true});
}

bool StoppedArchiver::has_cluster_completed() const {
  const ArchiveSourceState state = source_.get_state();
  const ArchiveState archive_state = parse_archive_state(state.variables);
  return is_final_state(source_.get_status().state) && archive_state.completed_epoch != Epoch{} &&
         archive_state.kept_steps.get_last_step() >= state.committed_step;
}

void StoppedArchiver::write_consumers() {
  const ArchiveSourceState state = source_.get_state();
  write_consumer_positions(archive_, state.identity, list_logged_positions(state.variables), state.committed_step,
                           [this](const std::string& error) {
                             // The files may have gone to an empty mount point.
                             error.empty() ? source_.validate_directory([this] { finish_job(); }) : fail_job({error});
                           });
}

void StoppedArchiver::store_step(Step step) {
  if (source_.is_left_to_later_logs(step)) return finish_job();
  // The other nodes would take a step that no record explains for that of another job, and contribute nothing more.
  if (!is_announced()) {
    return writer_.inspect_step(step, InspectionDepth::kSizes, [this](const std::string& defect) {
      defect.empty() ? finish_job() : fail_job({attempt_.speculative_error});
    });
  }
  const bool may_be_corrupt = source_.get_state().retention.unreleased_steps.contains(step.value);
  const InspectionDepth depth = may_be_corrupt ? InspectionDepth::kContents : InspectionDepth::kSizes;
  writer_.store_step(step, kept_steps_, depth, [this, step](bool is_written) {
    if (is_written) written_steps_.insert(step);
    finish_job();
  });
}

/// A node with a longer log may stop at any later time, and then finds these records without this node.
void StoppedArchiver::contribute_possible_end_steps(Step archived_step) {
  auto position = std::next(attempt_.jobs.begin());
  for (const Step step : source_.list_possible_end_steps()) {
    if (step <= archived_step || kept_steps_.contains(step)) continue;
    const auto contribute = [this, step] {
      source_.contribute_records(
          step, [this] { source_.get_read_error().empty() ? finish_job() : fail_job({source_.get_read_error()}); });
    };
    position = std::next(attempt_.jobs.insert(position, {.run = contribute, .is_speculative = true}));
  }
  source_.get_read_error().empty() ? finish_job() : fail_job({source_.get_read_error()});
}

void StoppedArchiver::write_outcome() {
  find_newest_step(archive_, [this](const NewestStepListing& listing) {
    if (!listing.error.empty()) return fail_job({listing.error});
    if (listing.step == Step{} || listing.step != source_.get_status().committed_step) return finish_job();
    writer_.write_outcome(source_.get_status(), [this] { finish_job(); });
  });
}

}  // namespace nudge
