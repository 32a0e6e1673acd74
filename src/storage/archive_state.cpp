#include "storage/archive_state.h"

#include <nlohmann/json.hpp>

namespace nudge {

std::string format_archive_state(const ArchiveState& state) {
  // An error message may quote a path that is not UTF-8.
  return nlohmann::json{{"kept_steps", state.kept_steps},
                        {"lost_steps", state.lost_steps},
                        {"marked_step", state.marked_step.value},
                        {"completed_epoch", state.completed_epoch.value},
                        {"failures", state.failures}}
      .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

ArchiveState parse_archive_state(const Variables& variables) {
  ArchiveState state;
  if (const auto found = variables.find(kArchiveVariable); found != variables.end()) {
    try {
      const auto json = nlohmann::json::parse(found->second);
      json.at("kept_steps").get_to(state.kept_steps);
      json.at("lost_steps").get_to(state.lost_steps);
      json.at("marked_step").get_to(state.marked_step.value);
      json.at("completed_epoch").get_to(state.completed_epoch.value);
      json.at("failures").get_to(state.failures);
    } catch (const nlohmann::json::exception& error) {
      throw_error("the control variable {} is malformed: {}", kArchiveVariable, error.what());
    }
  }
  // The two variables are logged separately, and release 0.1 logged only this one.
  const RetentionState retention = parse_retention_state(variables);
  for (Step step = state.kept_steps.get_last_step() + 1; step <= retention.archived; ++step.value) {
    if (retention.is_periodic(step) || step == retention.archived) state.kept_steps.append_step(step);
  }
  return state;
}

std::string describe_lost_steps(const StepSet& steps) {
  return fmt::format(
      "the archive lacks the kept {}, which the nodes no longer hold. Mount the right directory, or restore the files "
      "from a backup",
      steps.format_steps());
}

std::vector<std::string> list_archive_warnings(const Variables& variables) {
  ArchiveState state = parse_archive_state(variables);
  if (!state.lost_steps.is_empty()) state.failures.push_back(describe_lost_steps(state.lost_steps));
  return std::move(state.failures);
}

}  // namespace nudge
