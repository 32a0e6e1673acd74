// The PatchData that every program has: the payload and the persistent fields.
#pragma once

#include "mesh/patch_data.h"
#include "mesh/shared_faces.h"

namespace nudge::mesh {

/// In the configuration of a program that would have setup steps if it had a refinement criterion.
inline constexpr const char* kSkippedSetupKey = "amr.refine_initial_state.is_skipped";

/// Puts both before any other data of `program`, whose initializers may then read the fields.
void add_field_data(Program& program, const RefinementSourceOperation& source, const ShareFacesOperation& shared_faces);

}  // namespace nudge::mesh
