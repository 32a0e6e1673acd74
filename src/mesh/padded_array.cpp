#include "mesh/padded_array.h"

#include <algorithm>
#include <limits>
#include <tuple>
#include <vector>

namespace nudge::mesh {
namespace {

using Shape = std::tuple<Box, int, int, bool, std::array<bool, 3>, ArrayLayout, std::optional<GhostSubset>>;

struct PaddedArray {
  PaddedArray(const FieldSpec& field, ArrayLayout layout, Shape array_shape) : shape(std::move(array_shape)) {
    Box box = field.grow_box(field.owned_box, field.exchange_width);
    if (layout == ArrayLayout::kAlignedRows) box.upper[0] += -box.get_extent(0) & (kCacheLineValueCount - 1);
    // A speculative loop may read this far beyond the box.
    const std::size_t layer_size = get_layer(box, field.dimension_count - 1, 0).count_indices();
    const std::size_t margin = (detail::kMaxConstantOffset + 1) * layer_size + kCacheLineValueCount;
    values.assign(field.count_values(box) + 2 * margin, std::numeric_limits<double>::quiet_NaN());
    view = make_view(values.data() + margin, box, field.component_count);
    view.origin = align_down(view.origin);
  }

  Shape shape;
  std::vector<double> values;
  OutputView view;
};

}  // namespace

OutputView acquire_padded_array(const FieldSpec& field, ArrayLayout layout, std::span<const InputView> in_use) {
  thread_local std::vector<PaddedArray> arrays;
  const Shape shape{field.owned_box,     field.exchange_width, field.component_count,
                    field.corner_ghosts, field.corner_axes,    layout,
                    field.read_ghosts};
  for (const PaddedArray& array : arrays) {
    if (array.shape == shape && std::ranges::count(in_use, array.view.origin, &InputView::origin) == 0)
      return array.view;
  }
  return arrays.emplace_back(field, layout, shape).view;
}

}  // namespace nudge::mesh
