// Converts the ghost cells and fluxes that cross a Connection to the frame of the receiving patch.
#pragma once

#include "mesh/patch_stage.h"

namespace nudge::mesh {

/// `spec` describes the array of `crossing`.
void apply_transform(const Topology& topology, const Connection& connection, const FieldSpec& spec,
                     const ConnectionValues& crossing);
/// `padded` has the untransformed ghost cells, at the patch's own resolution.
void transform_ghosts(const PatchStage& stage, Field field, const FieldSpec& spec, const OutputView& padded);

}  // namespace nudge::mesh
