#include "archive/archiver.h"

#include <algorithm>

#include "consensus/resume_point.h"

namespace nudge {
namespace {

/// Each failure selects another delegate.
constexpr std::uint32_t kMinFinalAttemptCount = 3;
constexpr std::size_t kScannedCommitsPerRead = 4096;

std::string describe_unarchived_steps(const std::set<Step>& steps, const std::string& error) {
  if (steps.empty()) return "the --archive directory is unusable: " + error;
  const StepSet later_steps(std::vector(std::next(steps.begin()), steps.end()));
  return fmt::format("cannot archive step {}: {}. It stays on the nodes' disks{}", *steps.begin(), error,
                     later_steps.is_empty() ? "" : ", with " + later_steps.format_steps());
}

/// Each up to its first step number or cause.
std::vector<std::string> list_warning_prefixes(std::vector<std::string> warnings) {
  for (std::string& warning : warnings) warning = warning.substr(0, warning.find_first_of(":0123456789"));
  return warnings;
}

}  // namespace

std::string describe_final_audit_timeout() {
  return "--wall-time ended before the final audit of the --archive directory had checked every kept step. The final "
         "step is archived. Repeat the command with a longer --wall-time, or use `verify --archive`";
}

Archiver::Archiver(StorageContext& context, const ReplicaStore& store, const ArchiveTimeouts& timeouts,
                   std::function<void()> on_retention_change)
    : context_(context),
      timeouts_(timeouts),
      on_retention_change_(std::move(on_retention_change)),
      mounts_(context, store),
      validator_(context, mounts_, state_, std::bind_front(&Archiver::fail_job, this)),
      source_(context, mounts_, std::bind_front(&Archiver::validate_directory, this),
              std::bind_front(&Archiver::fail_job, this)),
      writer_(create_archive_environment(context.platform), timeouts_, mounts_.get_disk(), source_,
              std::bind_front(&Archiver::fail_job, this)),
      probe_timer_(context.platform.clock, [this] {
        progress_.is_probe_due = true;
        progress_.awaits_retry = false;
        start_next_job();
      }) {}

void Archiver::on_view() {
  if (first_epoch_ == Epoch{}) {
    first_epoch_ = context_.view->get_epoch();
    is_repair_invocation_ = context_.committed_step >= context_.control.get_settings().final_step;
    const RetentionState& retention = context_.retention.get_target_state();
    if (context_.committed_step <= retention.archived || retention.is_kept(context_.committed_step))
      last_keep_time_ = context_.platform.clock.get_time();
  }
  mounts_.on_view();
  consumers_.on_view();
  probe_timer_.cancel();
  const Progress former = std::exchange(progress_, {});
  // The new epoch may have voided the entry of that step.
  if (former.timed_step != Step{}) last_keep_time_.reset();
  if (!context_.is_root()) return;
  const Variables& variables = context_.control.get_variables();
  if (context_.control.get_status().state != RunState::kFailed && kArchiveFailureVariable.is_set(variables)) {
    context_.control.submit_variable(kArchiveFailureVariable.create_erase_command(context_.view->get_epoch()));
  }
  state_ = published_state_ = parse_archive_state(variables);
  const std::vector<Step> lost_steps = state_.lost_steps.list_steps();
  progress_.lost_steps = {lost_steps.begin(), lost_steps.end()};
  // Withdraws the failures of an earlier invocation.
  if (context_.archive == nullptr) return publish_state();
  progress_.released_step = context_.retention.get_target_state().archived;
  state_.kept_steps.erase_after(progress_.released_step);
  // The retention state is logged separately, and release 0.1 logged nothing else.
  progress_.scanned_step = state_.kept_steps.get_last_step();
  progress_.unreleased_steps = context_.retention.get_target_state().unreleased_steps;
  if (context_.is_recomputing()) revoke_recomputed_releases();
  check_unreleased_steps();
  // Otherwise the final audit would never end if it takes longer than an epoch.
  const bool has_defect = !former.unchecked_steps.empty() || !former.incomplete_steps.empty() ||
                          !former.lost_steps.empty() || !lost_steps.empty();
  if (former.is_final_audit && !has_defect && context_.has_run_ended() &&
      former.scanned_step == context_.committed_step) {
    progress_.is_final_audit = true;
    progress_.final_audit_start_time = former.final_audit_start_time;
    progress_.audited_step = former.audited_step;
    progress_.audit_step_count = former.audit_step_count;
  }
  start_next_job();
}

bool Archiver::is_settled() const {
  if (!context_.view || context_.archive == nullptr) return true;
  if (context_.committed_step == context_.retention.get_logged_state().origin_step) return true;
  const Variables& variables = context_.control.get_variables();
  if (context_.control.get_status().state == RunState::kFailed && kArchiveFailureVariable.is_set(variables))
    return true;
  const ArchiveState state = parse_archive_state(variables);
  const RetentionState& retention = context_.retention.get_logged_state();
  const Step last_step = context_.committed_step;
  return state.completed_epoch >= first_epoch_ && state.kept_steps.get_last_step() >= last_step &&
         (retention.archived >= last_step || retention.end_steps.contains(last_step.value));
}

void Archiver::start_next_job() {
  consumers_.follow_log();
  if (!context_.is_root() || context_.archive == nullptr || progress_.is_busy) return;
  if (context_.has_run_ended() && !progress_.end_time) note_end_of_run();
  if (progress_.awaits_retry || keep_step_by_time()) return;
  Step& scanned_step = progress_.scanned_step;
  while (scanned_step < context_.committed_step && !is_kept(scanned_step + 1)) ++scanned_step.value;

  const std::set<Step>& unchecked_steps = progress_.unchecked_steps;
  const Step oldest_step = select_released_step();
  const bool is_release_due = oldest_step != Step{} && !progress_.is_release_suspended && !validator_.is_unconfirmed();
  progress_.is_busy = true;
  if (scanned_step < context_.committed_step) return select_kept_steps();
  if (progress_.is_probe_due) return probe_directory();
  if (!progress_.end_time && !std::exchange(progress_.has_recorded_start, true) && is_resumed()) return record_start();
  if (progress_.end_time && !unchecked_steps.empty()) return store_step(select_unchecked_step());
  if (is_release_due) return release_step(oldest_step);
  if (!unchecked_steps.empty() && !std::exchange(progress_.is_audit_due, false))
    return store_step(select_unchecked_step());
  if (has_final_audit_timed_out()) return abandon_archive(describe_final_audit_timeout());
  if (progress_.audit_step_count > 0 || !unchecked_steps.empty()) return audit_steps();
  if (progress_.end_time && progress_.incomplete_steps.empty() &&
      state_.completed_epoch != context_.view->get_epoch()) {
    if (context_.committed_step < context_.control.get_settings().final_step) return complete_archive();
    return progress_.is_final_audit ? verify_final_step([this] { finish_final_audit(); }) : start_final_audit();
  }
  if (!progress_.error.empty()) {
    clear_error();
    publish_state();
  }
  progress_.is_busy = false;
}

std::optional<std::string> Archiver::describe_unarchived_work() const {
  const Step step = context_.archive == nullptr ? Step{} : state_.kept_steps.find_floor(state_.stored_step);
  if (step >= context_.committed_step) return std::nullopt;
  if (step == Step{}) {
    return fmt::format("all {} committed steps, because {}", context_.committed_step,
                       context_.archive == nullptr ? "the run has no --archive" : "the archive has no step yet");
  }
  return fmt::format("the {} steps after step {}, the newest in the archive",
                     context_.committed_step.value - step.value, step);
}

bool Archiver::has_overdue_step() const {
  if (progress_.unchecked_steps.empty()) return false;
  const auto selection = progress_.selection_times.lower_bound(*progress_.unchecked_steps.begin());
  return selection != progress_.selection_times.end() &&
         context_.platform.clock.get_time() - selection->second >= timeouts_.backlog_warning_delay;
}

Step Archiver::select_unchecked_step() const {
  // After the end, the batch job may be killed soon, and the next one resumes from the newest step. The others
  // follow oldest first, because a manifest holds all commits since the previous one that exists. Failures
  // alternate the order, so that one step that the archive refuses does not block the others.
  const bool prefers_newest = progress_.end_time && *progress_.unchecked_steps.rbegin() > progress_.resume_step;
  const bool selects_newest = prefers_newest != (progress_.failure_count % 2 == 1);
  return selects_newest ? *progress_.unchecked_steps.rbegin() : *progress_.unchecked_steps.begin();
}

void Archiver::note_end_of_run() {
  progress_.end_time = context_.platform.clock.get_time();
  progress_.failure_count = 0;
  progress_.is_probe_due = true;
  progress_.awaits_retry = false;
  // The nodes' disks may not outlive the invocation, so all their kept steps are selected and checked again.
  progress_.scanned_step = std::min(progress_.scanned_step, progress_.released_step);
  check_unreleased_steps();
  for (const Step step : is_repair_invocation_ ? state_.kept_steps.list_steps() : std::vector<Step>{}) {
    // A former --keep-last may hold a step beyond its release.
    if (is_released(step) && context_.retention.is_saved(step)) progress_.unchecked_steps.insert(step);
  }
  on_retention_change_();
}

void Archiver::select_kept_steps() {
  writer_.read_commits(progress_.scanned_step + 1, kScannedCommitsPerRead,
                       [this](const std::vector<CommitRecord>& commits) {
                         for (const CommitRecord& commit : commits) {
                           progress_.scanned_step = std::min(commit.step, context_.committed_step);
                           if (commit.step > context_.committed_step || !is_kept(commit.step)) continue;
                           state_.kept_steps.append_step(commit.step);
                           state_.completed_epoch = {};
                           if (commit.step == context_.committed_step)
                             last_keep_time_ = context_.platform.clock.get_time();
                           if (!is_released(commit.step)) progress_.unchecked_steps.insert(commit.step);
                         }
                         progress_.selection_times.emplace(progress_.scanned_step, context_.platform.clock.get_time());
                         finish_job();
                       });
}

void Archiver::probe_directory() {
  // If the timer expired during a slow probe, only probes would follow.
  probe_timer_.cancel();
  progress_.is_probe_due = progress_.is_release_suspended = false;
  for (const auto& [step, error] : progress_.incomplete_steps) progress_.unchecked_steps.insert(step);
  validator_.claim_directory(find_newest_released_step(), [this] {
    if (context_.platform.clock.get_time() >= progress_.next_audit_time) {
      progress_.audit_step_count = std::max(progress_.audit_step_count, kAuditedStepsPerProbe);
      progress_.is_audit_due = true;
    }
    consumers_.set_validated(true);
    schedule_probe(Duration::max());
    finish_job();
  });
}

bool Archiver::is_resumed() const {
  return find_resume_point(context_.control.get_variables()).value_or(ResumePoint{}).committed_step >
         context_.retention.get_target_state().origin_step;
}

void Archiver::record_start() {
  writer_.write_outcome({RunState::kRunning}, [this] { finish_job(); });
}

void Archiver::store_step(Step step) {
  progress_.current_step = step;
  const auto on_stored = [this, step](bool is_written) {
    if (is_written) context_.log(LogLevel::kInfo, "archived step {}", step);
    progress_.unchecked_steps.erase(step);
    progress_.incomplete_steps.erase(step);
    if (progress_.lost_steps.erase(step) > 0) state_.lost_steps = StepSet(progress_.lost_steps);
    auto& times = progress_.selection_times;
    times.erase(times.begin(), progress_.unchecked_steps.empty()
                                   ? times.end()
                                   : times.lower_bound(*progress_.unchecked_steps.begin()));
    if (progress_.end_time) progress_.resume_step = std::max(progress_.resume_step, step);
    if (progress_.incomplete_steps.empty()) {
      const std::set<Step>& steps = progress_.unchecked_steps;
      state_.stored_step =
          std::max(state_.stored_step, steps.empty() ? state_.kept_steps.get_last_step() : *steps.begin() - 1);
    }
    clear_error();
    finish_job();
  };
  // No release may follow that would read these steps back.
  const bool is_last_check = progress_.end_time && (step == context_.committed_step || is_repair_invocation_ ||
                                                    progress_.unreleased_steps.contains(step.value));
  const InspectionDepth depth =
      is_last_check || step == progress_.damaged_step ? InspectionDepth::kContents : InspectionDepth::kSizes;
  writer_.store_step(step, state_.kept_steps, depth, on_stored);
}

void Archiver::finish_final_audit() {
  const bool has_loss = progress_.lost_steps.upper_bound(state_.former_archive_step) != progress_.lost_steps.end();
  if (!has_loss || ++progress_.final_audit_count >= kMinFinalAttemptCount) return complete_archive();
  // The cause may be a transient read error, or the delegate's mount.
  progress_.is_final_audit = false;
  progress_.awaits_retry = true;
  mounts_.rotate_delegate();
  schedule_probe(timeouts_.retry_interval);
  finish_job();
}

void Archiver::complete_archive() {
  validate_directory([this] {
    consumers_.sync_positions([this](const std::string& error) {
      if (!error.empty()) return fail_job({error});
      writer_.write_outcome(context_.control.get_status(), [this] {
        state_.completed_epoch = context_.view->get_epoch();
        clear_error();
        finish_job();
      });
    });
  });
}

void Archiver::inspect_step(Step step, InspectionDepth depth, const DefectCallback& callback) {
  validate_directory([=, this] { writer_.inspect_step(step, depth, callback); });
}

void Archiver::validate_directory(const std::function<void()>& callback) {
  validator_.validate_directory(find_newest_released_step(), callback);
}

void Archiver::schedule_probe(Duration max_delay) {
  probe_timer_.start(std::min(timeouts_.get_probe_interval(context_.view->get_members().size()), max_delay));
}

void Archiver::clear_error() {
  progress_.error.clear();
  progress_.failure_count = 0;
}

void Archiver::finish_job() {
  publish_state();
  progress_.is_busy = false;
  // The members of a completed epoch exit, and answer no request.
  if (state_.completed_epoch == context_.view->get_epoch()) return probe_timer_.cancel();
  start_next_job();
}

void Archiver::fail_job(const ArchiveError& error) {
  if (error.kind == ArchiveError::Kind::kForeignRun) return abandon_archive(error.message);
  const TimePoint now = context_.platform.clock.get_time();
  const bool lacks_records = error.kind == ArchiveError::Kind::kMissingRecords;
  const Duration min_retry_time = lacks_records ? timeouts_.missing_records_retry_time : timeouts_.min_final_retry_time;
  bool is_final = progress_.end_time && now >= *progress_.end_time + min_retry_time;
  if (lacks_records && restore_release(progress_.current_step)) return finish_job();
  if (lacks_records) {
    progress_.incomplete_steps[progress_.current_step] = error.message;
    progress_.unchecked_steps.erase(progress_.current_step);
    const bool may_recover =
        !mounts_.get_failures().empty() || (context_.control.get_recovery_point().recomputation &&
                                            context_.control.get_status().state == RunState::kFinished);
    is_final &= progress_.unchecked_steps.empty() && (!may_recover || now >= retry_deadline_);
    // The other steps come first, however long this attempt has taken.
    progress_.is_probe_due = false;
    schedule_probe(progress_.end_time && progress_.unchecked_steps.empty() ? timeouts_.retry_interval
                                                                           : Duration::max());
  } else {
    progress_.error = error.message;
    progress_.awaits_retry = true;
    is_final &= ++progress_.failure_count >= kMinFinalAttemptCount && now >= retry_deadline_;
    mounts_.rotate_delegate();
    schedule_probe(timeouts_.retry_interval * (progress_.end_time ? 1 : progress_.failure_count));
  }
  // Even if the run has ended after the time limit, a second delegate and the other steps are tried.
  is_final |= progress_.end_time && now >= std::max(time_limit_, *progress_.end_time + timeouts_.retry_interval) &&
              (!lacks_records || progress_.unchecked_steps.empty());
  is_final ? abandon_archive(list_failures().front()) : finish_job();
}

void Archiver::abandon_archive(const std::string& reason) {
  consumers_.set_validated(false);
  // No job follows in this epoch. A run that has failed already keeps its reason.
  context_.log(LogLevel::kError, "{}", reason);
  context_.control.report_archive_failure(reason);
  context_.control.submit_variable(kArchiveFailureVariable.create_command({}, context_.view->get_epoch()));
}

std::vector<std::string> Archiver::list_failures() const {
  std::vector<std::string> failures;
  if (!progress_.error.empty())
    failures.push_back(describe_unarchived_steps(progress_.unchecked_steps, progress_.error));
  if (!progress_.incomplete_steps.empty()) {
    std::set<Step> steps;
    for (const auto& [step, error] : progress_.incomplete_steps) steps.insert(step);
    failures.push_back(describe_unarchived_steps(steps, progress_.incomplete_steps.begin()->second));
  }
  if (progress_.error.empty() && !mounts_.get_failures().empty()) {
    const bool has_writer = mounts_.get_failures().size() < context_.view->get_members().size();
    failures.push_back(describe_unarchived_steps({}, mounts_.describe_errors(mounts_.get_failures())) +
                       (has_writer ? ". The other nodes write the archive from their copies" : ""));
  }
  if (progress_.error.empty() && progress_.incomplete_steps.empty() && has_overdue_step()) {
    failures.push_back(fmt::format("the archive is slow: step {} has waited on the nodes' disks for over {} s",
                                   *progress_.unchecked_steps.begin(), to_seconds(timeouts_.backlog_warning_delay)));
  }
  if (validator_.is_unconfirmed()) failures.push_back(describe_unconfirmed_archive());
  return failures;
}

void Archiver::publish_state() {
  state_.failures = list_failures();
  if (state_ == published_state_) return;
  const TimePoint now = context_.platform.clock.get_time();
  const std::vector<std::string> warnings = list_archive_warnings(state_);
  if (list_warning_prefixes(warnings) != logged_prefixes_ || now >= warning_time_ + timeouts_.warning_interval) {
    for (const std::string& warning : warnings) context_.log(LogLevel::kWarning, "{}", warning);
    logged_prefixes_ = list_warning_prefixes(warnings);
    warning_time_ = now;
  }
  published_state_ = state_;
  context_.control.submit_variable(kArchiveVariable.create_command(state_, context_.view->get_epoch()));
}

}  // namespace nudge
