// Checks of the values that kernels leave in a patch. Each throws Error.
#pragma once

#include <functional>
#include <span>
#include <string_view>

#include "mesh/region.h"

namespace nudge::mesh {

/// Names the first NaN or infinity of those `fields` that do not allow them. `origin` names what computed the values.
void check_finite_fields(const PatchStage& stage, const PatchEditor& patch, std::span<const Field> fields,
                         std::string_view origin);
/// Names the first scalar that is NaN.
void check_scalars(const PatchStage& stage);

/// Runs the current kernel again, on marked copies of its `outputs`. Names a persistent value of `shape` that it does
/// not write, and any value outside `shape` that it writes.
void check_written_cells(const PatchStage& stage, const RegionShape& shape, std::span<const MutableBytes> outputs,
                         const std::function<void(std::span<const MutableBytes>)>& run_kernel);

}  // namespace nudge::mesh
