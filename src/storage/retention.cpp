#include "storage/retention.h"

#include <algorithm>
#include <array>
#include <limits>
#include <nlohmann/json.hpp>

#include "consensus/marked_steps.h"
#include "consensus/replicated_state.h"

namespace nudge {
namespace {

/// Each former --commit-interval, by the last step to which it applied. --keep-last counts commits across them.
using IntervalHistory = std::map<std::uint64_t, std::uint64_t>;
constexpr Variable<IntervalHistory> kIntervalHistoryVariable{
    "storage/commit_intervals",
    {[](const IntervalHistory& intervals) { return nlohmann::json(intervals).dump(); },
     [](const std::string& text) { return nlohmann::json::parse(text).get<IntervalHistory>(); }}};

std::uint64_t find_period(const RetentionState& state, Step step) {
  const auto next = state.periods.upper_bound(step.value);
  return next == state.periods.begin() ? 0 : std::prev(next)->second;
}

/// How many of the newest commits `settings` keep.
std::uint64_t get_window_size(const RunSettings& settings) {
  if (settings.keep_last == 0 && settings.keep_every == 0) return std::numeric_limits<std::uint64_t>::max();
  return std::max<std::uint64_t>(settings.keep_last, 1);
}

IntervalHistory parse_interval_history(const Variables& variables) {
  return kIntervalHistoryVariable.get_value(variables);
}

/// The newest commit before those that the --keep-last of `settings` keeps.
Step find_window_start(const RunSettings& settings, const Variables& variables, Step committed_step) {
  IntervalHistory intervals = parse_interval_history(variables);
  intervals.emplace(committed_step.value, settings.commit_interval);
  std::uint64_t remaining_count = get_window_size(settings);
  for (auto entry = std::make_reverse_iterator(intervals.upper_bound(committed_step.value));
       entry != intervals.rend();) {
    const auto [last_step, interval] = *entry++;
    const std::uint64_t base_step = entry == intervals.rend() ? 0 : entry->first;
    const std::uint64_t last_index = (last_step + interval - 1) / interval;
    const std::uint64_t commit_count = last_index - base_step / interval;
    if (commit_count > remaining_count) return {std::min(last_step, (last_index - remaining_count) * interval)};
    remaining_count -= commit_count;
  }
  return {};
}

bool contains_step(const std::vector<StepSeries>& series, Step step) {
  return std::ranges::any_of(series, [&](const StepSeries& steps) { return steps.contains(step); });
}

nlohmann::json format_series(const std::vector<StepSeries>& series) {
  nlohmann::json rows = nlohmann::json::array();
  for (const StepSeries& steps : series) rows.push_back({steps.first_step.value, steps.last_step.value, steps.period});
  return rows;
}

/// Release 0.1 wrote no series.
std::vector<StepSeries> parse_series(const nlohmann::json& state, const char* key) {
  std::vector<StepSeries> series;
  for (const auto& [first_step, last_step, period] : state.value(key, std::vector<std::array<std::uint64_t, 3>>{})) {
    series.push_back({{first_step}, {last_step}, period});
  }
  return series;
}

}  // namespace

bool RetentionState::is_pruned(Step step) const {
  if (origin_step != Step{} && step <= origin_step) return true;
  return std::ranges::any_of(
      prune_rules, [&](const PruneRule& rule) { return rule.deletes_step(step, marked_steps.contains(step)); });
}

bool RetentionState::is_periodic(Step step) const {
  const std::uint64_t period = find_period(*this, step);
  return ((period != 0 && step.value % period == 0) || contains_step(former_periods, step)) && !is_pruned(step);
}

bool RetentionState::is_kept(Step step) const {
  return (is_periodic(step) || end_steps.contains(step.value) || unreleased_steps.contains(step.value) ||
          marked_steps.contains(step)) &&
         !is_pruned(step);
}

bool RetentionState::is_dropped(Step step) const {
  if (is_pruned(step)) return true;
  const bool awaits_archive = (step > archived || unreleased_steps.contains(step.value)) && is_kept(step);
  return step <= horizon && !contains_step(pinned, step) && !awaits_archive;
}

std::string format_retention_state(const RetentionState& state) {
  nlohmann::json json{{"horizon", state.horizon.value}, {"archived", state.archived.value}, {"periods", state.periods}};
  if (!state.former_periods.empty()) json["former_periods"] = format_series(state.former_periods);
  if (!state.pinned.empty()) json["pinned"] = format_series(state.pinned);
  if (!state.end_steps.empty()) json["end_steps"] = state.end_steps;
  if (!state.unreleased_steps.empty()) json["unreleased_steps"] = state.unreleased_steps;
  if (state.origin_step != Step{}) json["origin_step"] = state.origin_step.value;
  return json.dump();
}

RetentionState parse_retention_record(const std::string& text) {
  const auto json = nlohmann::json::parse(text);
  RetentionState state;
  json.at("horizon").get_to(state.horizon.value);
  json.at("archived").get_to(state.archived.value);
  json.at("periods").get_to(state.periods);
  state.former_periods = parse_series(json, "former_periods");
  state.pinned = parse_series(json, "pinned");
  state.end_steps = json.value("end_steps", std::set<std::uint64_t>{});
  state.unreleased_steps = json.value("unreleased_steps", std::set<std::uint64_t>{});
  state.origin_step = {json.value("origin_step", std::uint64_t{0})};
  // Release 0.1 advanced `archived` when it wrote a step. Those that the nodes still hold are read back first.
  if (state.archived > state.horizon) state.end_steps.insert(std::exchange(state.archived, state.horizon).value);
  return state;
}

RetentionState parse_retention_state(const Variables& variables) {
  RetentionState state = kRetentionVariable.get_value(variables);
  state.marked_steps = parse_marked_steps(variables);
  for (const auto& [name, flag] : kPruneVariables.list_values(variables)) {
    if (const auto rule = parse_prune_rule(name, "")) state.prune_rules.push_back(*rule);
  }
  return state;
}

Step compute_horizon(const RunSettings& settings, const Variables& variables, Step committed_step) {
  return std::min(find_window_start(settings, variables, committed_step), find_last_consumed_step(variables));
}

void preserve_kept_steps(const RunSettings& former, const RunSettings& settings, Step committed_step,
                         Variables& variables) {
  if (committed_step == Step{}) return;
  const RetentionState logged_state = parse_retention_state(variables);
  RetentionState state = logged_state;
  const auto add_series = [&](std::vector<StepSeries>& series, Step base_step, std::uint64_t period) {
    if (base_step < committed_step) series.push_back({base_step + 1, committed_step, period});
  };
  if (former.keep_every != 0 && former.keep_every != settings.keep_every) {
    add_series(state.former_periods, state.horizon, former.keep_every);
  }
  if (get_window_size(settings) < get_window_size(former)) {
    add_series(state.pinned, std::max(state.horizon, find_window_start(former, variables, committed_step)), 1);
  }
  if (state != logged_state) kRetentionVariable.set_value(variables, state);
  if (former.commit_interval != settings.commit_interval) {
    IntervalHistory intervals = parse_interval_history(variables);
    intervals.emplace(committed_step.value, former.commit_interval);
    kIntervalHistoryVariable.set_value(variables, intervals);
  }
}

void keep_end_steps(const EndMarks& marks, Step committed_step, Variables& variables) {
  RetentionState state = parse_retention_state(variables);
  bool has_changed = false;
  for (const Step step : marks) {
    if (step > state.archived && step <= committed_step && !state.is_dropped(step))
      has_changed |= state.end_steps.insert(step.value).second;
  }
  if (has_changed) kRetentionVariable.set_value(variables, state);
}

Step find_retained_step(const ReplicatedState& state) {
  const RetentionState retention = parse_retention_state(state.variables);
  if (retention.horizon == retention.archived) return retention.archived;
  // The root that has logged this horizon had seen the next commit acknowledged.
  const auto next = std::ranges::upper_bound(state.recent_commits, retention.horizon, {}, &CommitRecord::step);
  return next != state.recent_commits.end() && next->previous_step <= retention.horizon ? next->step : Step{};
}

Retention::Retention(const RunSettings& settings, const Variables& variables, Step committed_step)
    : logged_state_(parse_retention_state(variables)),
      target_state_(logged_state_),
      last_consumed_step_(find_last_consumed_step(variables)) {
  const Step horizon = logged_state_.horizon;
  if (find_period(logged_state_, horizon + 1) != settings.keep_every) {
    target_state_.periods[horizon.value + 1] = settings.keep_every;
  }
  target_state_.horizon = std::max(horizon, compute_horizon(settings, variables, committed_step));
}

bool Retention::is_saved(Step step) const { return !target_state_.is_dropped(step); }

std::optional<std::string> Retention::explain_drop(Step step) const {
  if (is_saved(step)) return std::nullopt;
  if (step <= target_state_.origin_step) {
    return fmt::format("step {} is only in the source of --from, which this run continues after step {}", step,
                       target_state_.origin_step);
  }
  if (target_state_.is_pruned(step)) return fmt::format("step {} was dropped by the prune command", step);
  // With end steps, `archived` may be the horizon of a state from release 0.1.
  if (is_periodic(step) || target_state_.marked_steps.contains(step) ||
      (step == target_state_.archived && target_state_.end_steps.empty())) {
    return fmt::format("step {} was dropped from the nodes by retention, and is in the --archive directory", step);
  }
  return fmt::format("step {} was dropped by retention (--keep-last, --keep-every); every step after {} is saved", step,
                     target_state_.horizon);
}

bool Retention::is_deletable(Step step) const {
  return logged_state_.is_dropped(step) && (step <= last_consumed_step_ || logged_state_.is_pruned(step));
}

}  // namespace nudge
