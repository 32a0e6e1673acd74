#include "archive/archive_state.h"

#include <nlohmann/json.hpp>

#include "consensus/stored_settings.h"

namespace nudge {

std::string format_archive_state(const ArchiveState& state) {
  // An error message may quote a path that is not UTF-8.
  return nlohmann::json{{"kept_steps", state.kept_steps},
                        {"lost_steps", state.lost_steps},
                        {"stored_step", state.stored_step.value},
                        {"is_claimed", state.is_claimed},
                        {"marked_step", state.marked_step.value},
                        {"completed_epoch", state.completed_epoch.value},
                        {"failures", state.failures},
                        {"former_archive_step", state.former_archive_step.value},
                        {"mark_id", state.mark_id}}
      .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

ArchiveState create_inherited_state(const Variables& variables, const StepSet& kept_steps) {
  return {.kept_steps = kept_steps, .former_archive_step = parse_archive_state(variables).former_archive_step};
}

ArchiveState parse_archive_record(const std::string& text) {
  const auto json = nlohmann::json::parse(text);
  ArchiveState state;
  json.at("kept_steps").get_to(state.kept_steps);
  json.at("lost_steps").get_to(state.lost_steps);
  json.at("stored_step").get_to(state.stored_step.value);
  json.at("is_claimed").get_to(state.is_claimed);
  json.at("marked_step").get_to(state.marked_step.value);
  json.at("completed_epoch").get_to(state.completed_epoch.value);
  json.at("failures").get_to(state.failures);
  state.former_archive_step = {json.value("former_archive_step", std::uint64_t{0})};
  state.mark_id = json.value("mark_id", "");
  return state;
}

ArchiveState parse_archive_state(const Variables& variables) {
  ArchiveState state = kArchiveVariable.get_value(variables);
  // Release 0.1 logged only the retention state, and its one end step only once that was archived.
  const RetentionState retention = parse_retention_state(variables);
  if (!kArchiveVariable.is_set(variables) && !retention.end_steps.empty())
    state.stored_step = {*retention.end_steps.begin()};
  state.stored_step = std::max(state.stored_step, retention.archived);
  // The origin of --from counts as archived, but is in the source.
  state.is_claimed |= state.stored_step > retention.origin_step;
  return state;
}

std::vector<std::string> list_archive_warnings(const ArchiveState& state) {
  std::vector<std::string> warnings = state.failures;
  if (state.lost_steps.is_empty()) return warnings;
  warnings.push_back(fmt::format(
      "the archive lacks the kept {}, which the nodes no longer hold. Mount the right directory, or restore the files "
      "from a backup",
      state.lost_steps.format_steps()));
  return warnings;
}

std::string describe_final_loss(std::vector<Step> lost_steps, Step last_step, const Variables& variables) {
  const Step former_archive_step = parse_archive_state(variables).former_archive_step;
  std::erase_if(lost_steps, [&](Step step) { return step <= former_archive_step; });
  if (lost_steps.empty()) return "";
  return fmt::format(
      "the run has finished at step {}, but the --archive directory {} has no intact copy of the kept {}. Mount the "
      "right directory, restore the files from a backup, or `prune` steps that are not needed",
      last_step, get_setting(read_stored_settings({}, variables), kArchiveSetting), StepSet(lost_steps).format_steps());
}

}  // namespace nudge
