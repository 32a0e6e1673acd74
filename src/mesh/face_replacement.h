// Replaces the prolonged values on one side of a new patch. See journal/bugs/mesh/regrid-split-shared-faces.md.
#pragma once

#include "mesh/patch_stage.h"

namespace nudge::mesh {

/// Sets `box` of `field`, which is its first or last layer of faces, to `faces`. The field stays linear along its
/// normal within each former coarse cell.
///
/// The n-th persistent kConstant face fields of all axes form a vector. Where `faces` have the mean of the values that
/// they replace, the other components change inside the coarse cell so that each cell keeps its divergence.
void replace_faces(const PatchStage& stage, PatchEditor& patch, Field field, const InputView& faces, const Box& box);

}  // namespace nudge::mesh
