#include "storage/retention.h"

#include <algorithm>
#include <charconv>
#include <limits>
#include <nlohmann/json.hpp>

namespace nudge {
namespace {

std::uint64_t find_period(const RetentionState& state, Step step) {
  const auto next = state.periods.upper_bound(step.value);
  return next == state.periods.begin() ? 0 : std::prev(next)->second;
}

/// A value that is not a number counts as step 0, which holds back all deletion.
Step find_last_consumed_step(const Variables& variables) {
  Step minimum{std::numeric_limits<std::uint64_t>::max()};
  for (auto entry = variables.lower_bound(kConsumerVariablePrefix);
       entry != variables.end() && entry->first.starts_with(kConsumerVariablePrefix); ++entry) {
    Step step;
    std::from_chars(entry->second.data(), entry->second.data() + entry->second.size(), step.value);
    minimum = std::min(minimum, step);
  }
  return minimum;
}

Step compute_horizon(const RunSettings& settings, Step committed_step) {
  if (settings.keep_last == 0 && settings.keep_every == 0) return {};
  const std::uint64_t commit_count = (committed_step.value + settings.commit_interval - 1) / settings.commit_interval;
  const std::uint64_t kept_count = std::min(commit_count, std::max<std::uint64_t>(settings.keep_last, 1));
  return {(commit_count - kept_count) * settings.commit_interval};
}

}  // namespace

bool RetentionState::is_periodic(Step step) const {
  const std::uint64_t period = find_period(*this, step);
  return period != 0 && step.value % period == 0;
}

std::string format_retention_state(const RetentionState& state) {
  return nlohmann::json{
      {"horizon", state.horizon.value}, {"archived", state.archived.value}, {"periods", state.periods}}
      .dump();
}

RetentionState parse_retention_state(const Variables& variables) {
  const auto found = variables.find(kRetentionVariable);
  if (found == variables.end()) return {};
  try {
    const auto json = nlohmann::json::parse(found->second);
    RetentionState state;
    json.at("horizon").get_to(state.horizon.value);
    json.at("archived").get_to(state.archived.value);
    json.at("periods").get_to(state.periods);
    return state;
  } catch (const nlohmann::json::exception& error) {
    throw_error("the control variable {} is malformed: {}", kRetentionVariable, error.what());
  }
}

Retention::Retention(const RunSettings& settings, const Variables& variables, Step committed_step)
    : logged_state_(parse_retention_state(variables)),
      target_state_(logged_state_),
      last_consumed_step_(find_last_consumed_step(variables)) {
  const Step horizon = logged_state_.horizon;
  if (find_period(logged_state_, horizon + 1) != settings.keep_every) {
    target_state_.periods[horizon.value + 1] = settings.keep_every;
    // The archive lacks the steps after the horizon that only the new period selects.
    target_state_.archived = std::min(target_state_.archived, horizon);
  }
  target_state_.horizon = std::max(horizon, std::min(compute_horizon(settings, committed_step), last_consumed_step_));
}

bool Retention::is_saved(Step step) const { return !target_state_.is_dropped(step); }

std::optional<std::string> Retention::explain_drop(Step step) const {
  if (is_saved(step)) return std::nullopt;
  if (is_periodic(step) || step == target_state_.archived) {
    return fmt::format("step {} was dropped from the nodes by retention, and is in the --archive directory", step);
  }
  return fmt::format("step {} was dropped by retention (--keep-last, --keep-every); every step after {} is saved", step,
                     target_state_.horizon);
}

bool Retention::is_deletable(Step step) const { return step <= last_consumed_step_ && logged_state_.is_dropped(step); }

}  // namespace nudge
