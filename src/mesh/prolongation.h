// Divides coarse values into fine ones, for ghost cells and for the children of a refined patch.
#pragma once

#include "mesh/limited_prolongation.h"
#include "mesh/transfer.h"

namespace nudge::mesh {

/// Prolongation::kQuadratic reads this many coarse cells at a patch's edge.
inline constexpr int kQuadraticCellCount = 3;

/// The coarse indices that prolong_values reads for the fine `box`. For Prolongation::kLimited they include one layer
/// beyond the patch's faces.
[[nodiscard]] Box get_prolongation_stencil(const FieldSpec& field, const Box& box);

/// Fills `box` of `target`, which has twice the resolution.
void prolong_values(const FieldSpec& field, const CoarsePatch& coarse, const OutputView& target, const Box& box);
/// As prolong_values, without slopes. Not for Prolongation::kQuadratic.
void prolong_constant(const FieldSpec& field, const InputView& source, const OutputView& target, const Box& box);

}  // namespace nudge::mesh
