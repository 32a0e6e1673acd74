// Decides the settings of an invocation, on the node that starts it.
#pragma once

#include "consensus/replicated_state.h"
#include "consensus/stored_settings.h"
#include "platform/disk.h"

namespace nudge {

/// For ControlOptions::begin_invocation. A setting has the value that `request` names, or else the stored one. The
/// steps that the stored settings have kept stay saved. New consumers are registered, and have read nothing.
/// `default_final_step` applies once a stored --steps has lapsed.
void resolve_invocation_settings(SettingsRequest request, Step default_final_step, const RunSettings& former_settings,
                                 ReplicatedState& state);

/// In a data directory: the last step of an invocation that has ended without a log, and could not archive it at once.
inline constexpr const char* kUnarchivedEndName = "unarchived.step";

/// Keeps the committed step for the archive if `disk` has kUnarchivedEndName from the former invocation.
void keep_unarchived_end(Disk& disk, ReplicatedState& state);

}  // namespace nudge
