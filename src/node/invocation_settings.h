// Decides the settings of an invocation, on the node that starts it.
#pragma once

#include "consensus/replicated_state.h"
#include "consensus/stored_settings.h"

namespace nudge {

/// For ControlOptions::begin_invocation. A setting has the value that `request` names, or else the stored one. The
/// steps that the stored settings have kept stay saved. New consumers are registered, and have read nothing.
/// `default_final_step` applies once a stored --steps has lapsed.
void resolve_invocation_settings(SettingsRequest request, Step default_final_step, const RunSettings& former_settings,
                                 ReplicatedState& state);

}  // namespace nudge
