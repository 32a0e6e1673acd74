// Prolongation::kLimited: a quadratic reconstruction in all axes at once, limited by the face neighbors' values.
// See journal/mesh-prolongation.md.
#pragma once

#include <array>

#include "mesh/transfer.h"

namespace nudge::mesh {

/// By axis, then lower and upper.
using FaceFlags = std::array<std::array<bool, 2>, 3>;

/// The values around a coarse patch, at twice its resolution.
struct FineSurroundings {
  InputView values;
  FaceFlags is_known{};  ///< Beyond these faces they replace the outermost layer of the coarse values.
};

/// The coarse cells under the fine `box`. Indices along the face_axis stay as they are.
[[nodiscard]] Box coarsen_box(const FieldSpec& field, Box box);

/// Estimates `layer` of `target`, which lies just beyond a face of the patch `source` along `axis`. Smooth data is
/// continued to third order. Other data is continued as a constant, which gives the cell at the face no slope.
void extrapolate_layer(const FieldSpec& field, const InputView& source, const OutputView& target, int axis,
                       const Box& layer);

/// Fills `box` of `target`, which has twice the resolution along every axis but the face_axis.
void prolong_limited(const FieldSpec& field, const InputView& source, const FineSurroundings& surroundings,
                     const OutputView& target, const Box& box);

}  // namespace nudge::mesh
