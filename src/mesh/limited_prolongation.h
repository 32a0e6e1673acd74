// Prolongation::kLimited: a quadratic reconstruction in all axes at once, limited by the face neighbors' values.
// See journal/mesh-prolongation.md.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "mesh/transfer.h"

namespace nudge::mesh {

/// What Prolongation::kLimited finds beyond a face of a coarse patch.
enum class FaceData : std::uint8_t {
  kCoarse,        ///< Ghost cells in CoarsePatch::values.
  kFine,          ///< Cells in CoarsePatch::fine_values.
  kExtrapolated,  ///< The result of extrapolate_layer in CoarsePatch::values.
  kWall,          ///< As kExtrapolated, and the field's wall condition.
};

/// By axis, then lower and upper.
using PatchFaceData = std::array<std::array<FaceData, 2>, 3>;

/// The source of a prolongation. Index 0 of every view is the coarse patch's lower corner.
struct CoarsePatch {
  InputView values;       ///< Covers get_prolongation_stencil.
  InputView fine_values;  ///< Around the patch, at twice its resolution.
  PatchFaceData faces{};
  PatchGeometry geometry;
  /// Set in a regrid, which conserves the weighted integral. See compute_rescaling_tolerance.
  std::optional<double> rescaling_tolerance;
  /// Set in a regrid that has run boundary kernels: the patch with its ghost cells beyond walls.
  std::optional<InputView> wall_values;
};

/// The coarse cells under the fine `box`. Indices along the face_axis stay as they are.
[[nodiscard]] Box coarsen_box(const FieldSpec& field, Box box);

/// Fills `box` of `target`, which has twice the resolution along every axis but the face_axis.
void prolong_limited(const FieldSpec& field, const CoarsePatch& coarse, const OutputView& target, const Box& box);

}  // namespace nudge::mesh
