#include "node/invocation_settings.h"

#include <absl/strings/str_split.h>

#include "archive/archive_format.h"
#include "archive/archive_state.h"
#include "archive/prune_files.h"
#include "consensus/marked_steps.h"

namespace nudge {

void resolve_invocation_settings(SettingsRequest request, Step default_final_step, const RunSettings& former_settings,
                                 ReplicatedState& state) {
  request.assumed.merge(read_stored_settings(state.settings, {}));
  // The log decides, because this node's own disk may be empty or stale.
  const SettingMap stored = read_stored_settings(former_settings, state.variables);
  const bool is_new_run = former_settings == RunSettings{} && state.committed_step == Step{};
  const bool has_assumed_steps = !get_setting(request.assumed, kStepsSetting).empty();
  if (!is_new_run) resume_settings(stored, state.committed_step, request);
  const SettingMap values = request.merge_values();
  if (has_assumed_steps && get_setting(values, kStepsSetting).empty()) state.settings.final_step = default_final_step;
  state.settings = apply_settings(state.settings, values);
  state.settings.final_step = limit_final_step(state.settings.final_step, state.variables);
  const Step released_step = parse_retention_state(state.variables).archived;
  if (released_step != Step{} && get_setting(values, kArchiveSetting) != get_setting(stored, kArchiveSetting))
    kFormerArchiveStepVariable.set_value(state.variables, released_step);
  write_stored_settings(values, state.variables);
  const std::vector<std::string> consumers =
      absl::StrSplit(get_setting(values, kConsumerSetting), ',', absl::SkipEmpty());
  for (const std::string& name : consumers) {
    const auto consumer = kConsumerVariables[name];
    if (!consumer.is_set(state.variables)) consumer.set_value(state.variables, Step{});
  }
  limit_prune_rules(state.committed_step, state.variables);
  preserve_kept_steps(apply_settings({}, stored), state.settings, state.committed_step, state.variables);
}

}  // namespace nudge
