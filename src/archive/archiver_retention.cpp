// The methods of Archiver that keep steps on the nodes, and release them.
#include <algorithm>
#include <nlohmann/json.hpp>

#include "archive/archiver.h"
#include "consensus/stored_settings.h"

namespace nudge {
namespace {

/// Those of the unreleased steps that had been released before a recomputation, and maybe further steps.
using RevokedSteps = std::set<std::uint64_t>;
constexpr Variable<RevokedSteps> kRevokedStepsVariable{
    "storage/revoked_steps",
    {[](const RevokedSteps& steps) { return nlohmann::json(steps).dump(); },
     [](const std::string& text) { return nlohmann::json::parse(text).get<RevokedSteps>(); }}};

}  // namespace

bool Archiver::is_kept(Step step) const {
  const RetentionState& retention = context_.retention.get_target_state();
  // A resume from the archive starts with a released step.
  const bool is_last_step = step == context_.committed_step && (progress_.end_time || step == progress_.released_step);
  return is_last_step || progress_.unreleased_steps.contains(step.value) ? !retention.is_pruned(step)
                                                                         : retention.is_kept(step);
}

bool Archiver::is_released(Step step) const {
  return step <= progress_.released_step && !progress_.unreleased_steps.contains(step.value);
}

Step Archiver::find_newest_released_step() const {
  Step step = state_.kept_steps.find_floor(progress_.released_step);
  while (step != Step{} && (context_.retention.get_target_state().is_pruned(step) || !is_released(step)))
    step = state_.kept_steps.find_floor(step - 1);
  return step;
}

void Archiver::amend_retention(RetentionState& state) {
  if (context_.archive == nullptr) return;
  // A new consumer may have moved the horizon back. The step is read back again when the horizon passes it.
  progress_.released_step = std::min(progress_.released_step, state.horizon);
  state.archived = std::max(state.archived, progress_.released_step);
  state.unreleased_steps = progress_.unreleased_steps;
  if (progress_.end_time) state.end_steps.insert(context_.committed_step.value);
  if (progress_.timed_step != Step{}) state.end_steps.insert(progress_.timed_step.value);
  state.end_steps.erase(state.end_steps.begin(), state.end_steps.upper_bound(state.archived.value));
}

bool Archiver::keep_step_by_time() {
  const RetentionState& retention = context_.retention.get_logged_state();
  // The holders would refuse to read the step if later commits passed it before that entry.
  if (progress_.timed_step > retention.archived && !retention.end_steps.contains(progress_.timed_step.value))
    return true;
  if (progress_.timed_step != Step{}) progress_.logged_timed_step = std::exchange(progress_.timed_step, {});
  const double interval_s =
      parse_archive_interval_s(kSettingVariables[kArchiveIntervalSetting].get_value(context_.control.get_variables()));
  const TimePoint now = context_.platform.clock.get_time();
  if (interval_s == 0 || progress_.end_time || context_.is_recomputing()) return false;
  if (last_keep_time_ && now - *last_keep_time_ < from_seconds(interval_s)) return false;
  const Step step = context_.committed_step;
  if (step <= std::max(progress_.scanned_step, retention.archived) || !context_.retention.is_saved(step)) return false;
  // A slow or failing archive must not make more steps stay on the nodes, whose directories may be in RAM.
  if (has_backlog()) return false;
  progress_.timed_step = step;
  last_keep_time_ = now;
  on_retention_change_();
  return true;
}

bool Archiver::has_backlog() const {
  for (Step step = progress_.scanned_step + 1; step <= context_.committed_step; ++step.value) {
    if (is_kept(step)) return true;
  }
  const auto is_complete = [this](Step step) { return !progress_.incomplete_steps.contains(step); };
  return std::ranges::any_of(progress_.unchecked_steps, is_complete) || !is_complete(progress_.logged_timed_step) ||
         select_released_step() != Step{};
}

Step Archiver::select_released_step() const {
  const auto is_due = [this](Step step) {
    // Recovery starts from the durable step, and the next records refer to its chunks.
    return step <= context_.retention.get_target_state().horizon && step < context_.durable_step &&
           !progress_.unchecked_steps.contains(step) && !progress_.incomplete_steps.contains(step);
  };
  for (const std::uint64_t value : progress_.unreleased_steps) {
    if (Step{value} <= progress_.released_step && is_due({value})) return {value};
  }
  Step step = state_.kept_steps.find_successor(progress_.released_step);
  // Its records may be lost for good.
  while (progress_.incomplete_steps.contains(step)) step = state_.kept_steps.find_successor(step);
  return is_due(step) ? step : Step{};
}

void Archiver::release_step(Step step) {
  inspect_step(step, InspectionDepth::kContents, [=, this](const std::string& defect) {
    validate_directory([=, this] {
      if (!defect.empty() && is_kept(step)) {
        context_.log(LogLevel::kWarning, "writing step {} to the archive again: {}", step, defect);
        progress_.unchecked_steps.insert(step);
        progress_.damaged_step = step;
        progress_.is_release_suspended = true;
      } else if (!validator_.is_unconfirmed()) {
        // The incomplete steps that this one has passed stay on the nodes.
        for (const auto& [incomplete_step, error] : progress_.incomplete_steps) {
          if (incomplete_step > progress_.released_step && incomplete_step < step)
            progress_.unreleased_steps.insert(incomplete_step.value);
        }
        progress_.unreleased_steps.erase(step.value);
        progress_.released_step = std::max(progress_.released_step, step);
        on_retention_change_();
      }
      finish_job();
    });
  });
}

void Archiver::revoke_recomputed_releases() {
  RevokedSteps revoked_steps = kRevokedStepsVariable.get_value(context_.control.get_variables());
  std::erase_if(revoked_steps, [this](std::uint64_t value) { return !progress_.unreleased_steps.contains(value); });
  for (Step step = context_.durable_step; (step = state_.kept_steps.find_successor(step)) != Step{};) {
    if (context_.retention.get_target_state().is_pruned(step)) continue;
    if (progress_.unreleased_steps.insert(step.value).second) revoked_steps.insert(step.value);
  }
  if (!revoked_steps.empty())
    context_.control.submit_variable(kRevokedStepsVariable.create_command(revoked_steps, context_.view->get_epoch()));
  // The entry precedes the epoch's first checkpoint, after which the nodes would delete such a step.
  on_retention_change_();
}

bool Archiver::restore_release(Step step) {
  // During a recovery or a pause, the nodes that have stored the step again may be about to return.
  const bool are_members_settled =
      context_.has_run_ended() || context_.control.get_status().state == RunState::kRunning;
  if (context_.is_recomputing() || !are_members_settled ||
      !kRevokedStepsVariable.get_value(context_.control.get_variables()).contains(step.value) ||
      progress_.unreleased_steps.erase(step.value) == 0) {
    return false;
  }
  progress_.unchecked_steps.erase(step);
  progress_.incomplete_steps.erase(step);
  progress_.lost_steps.insert(step);
  state_.lost_steps = StepSet(progress_.lost_steps);
  on_retention_change_();
  return true;
}

void Archiver::check_unreleased_steps() {
  for (const std::uint64_t value : progress_.unreleased_steps) {
    if (state_.kept_steps.contains(Step{value})) progress_.unchecked_steps.insert(Step{value});
  }
}

}  // namespace nudge
