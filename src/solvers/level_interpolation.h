// How a solve or a sum divides a coarse cell's value among the finer cells beside it. See journal/solved-components.md.
#pragma once

#include <cstdint>

namespace nudge::mesh {

/// Equations without a maximum principle have no range to keep, and are not limited.
enum class LevelInterpolation : std::uint8_t {
  kLinear,    ///< Second order and linear in the source, but can leave the range of the inputs.
  kLimited,   ///< Second order and within that range, but not linear.
  kShared,    ///< kLinear with one factor per slope for all components of a batch, which keeps each in its range.
  kConstant,  ///< Linear and within the range. Second order only along axes that conduct: see patch_hierarchy.cpp.
};

}  // namespace nudge::mesh
