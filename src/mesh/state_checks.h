// Checks of the values that kernels leave in a patch. Each throws Error.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "mesh/region.h"

namespace nudge::mesh {

/// The component, index and coordinates of one value, for an error message.
[[nodiscard]] std::string describe_index(const PatchStage& stage, const FieldSpec& field, const Index& index,
                                         int component);
/// Names the first NaN or infinity of those `fields` that do not allow them. `origin` names what computed the values.
void check_finite_fields(const PatchStage& stage, const PatchEditor& patch, std::span<const Field> fields,
                         std::string_view origin);
/// Names the first scalar that is NaN.
void check_scalars(const PatchStage& stage);

}  // namespace nudge::mesh
