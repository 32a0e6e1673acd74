// Prolongation::kLimited: a quadratic reconstruction in all axes at once, limited by the face neighbors' values.
// See journal/mesh-prolongation.md.
#pragma once

#include <optional>

#include "mesh/transfer.h"

namespace nudge::mesh {

/// Data counts as smooth to the extent that this many cells lie on one parabola.
inline constexpr int kSmoothnessCellCount = 6;

/// The fine patch beyond one face of a coarse patch. Its cells replace the coarse layer beyond that face.
struct FineNeighbor {
  InputView values;
  int axis = 0;
  bool is_upper = false;
};

/// The coarse cells under the fine `box`. Indices along the face_axis stay as they are.
[[nodiscard]] Box coarsen_box(const FieldSpec& field, Box box);

/// Estimates `layer` of `target`, which lies just beyond a face of the patch `source` along `axis`. Smooth data is
/// continued to third order. Other data is continued as a constant, which gives the cell at the face no slope.
void extrapolate_layer(const FieldSpec& field, const InputView& source, const OutputView& target, int axis,
                       const Box& layer);

/// Fills `box` of `target`, which has twice the resolution along every axis but the face_axis.
void prolong_limited(const FieldSpec& field, const InputView& source, const std::optional<FineNeighbor>& fine_neighbor,
                     const OutputView& target, const Box& box);

}  // namespace nudge::mesh
