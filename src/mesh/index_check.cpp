#include <fmt/core.h>

#include "nudge/mesh_types.h"
#include "nudge/types.h"

namespace nudge::mesh {

void check_index(const InputView& view, const Index& index, int component) {
  const std::array<std::ptrdiff_t, 3> extents{view.strides[1], view.strides[2] / view.strides[1],
                                              view.component_stride / view.strides[2]};
  for (int axis = 0; axis < 3; ++axis) {
    const int first = extents[axis] == 1 ? 0 : -view.ghost_width;
    const std::ptrdiff_t last = first + extents[axis] - 1;
    if (index[axis] >= first && index[axis] <= last) continue;
    throw Error(fmt::format(
        "index {} along axis {} is outside {} to {}; ghost cells need a large enough halo_width and a declaration with "
        "reads, and cannot be written",
        index[axis], axis, first, last));
  }
  if (component < 0 || component >= view.component_count) {
    throw Error(fmt::format("component {} is outside 0 to {}", component, view.component_count - 1));
  }
}

}  // namespace nudge::mesh
