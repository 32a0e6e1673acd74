#include "mesh/program.h"
#include "mesh/region.h"
#include "solvers/hartley_transform.h"

namespace nudge::mesh {

FourierMultiplier::FourierMultiplier(int axis, std::vector<double> factors)
    : axis_(axis), factors_(std::move(factors)) {
  check_range("FourierMultiplier", "the axis", axis, 0, 2);
  check_range("FourierMultiplier", "the number of factors", static_cast<int>(factors_.size()), 2, 1 << 24);
  transform_ = std::make_shared<const HartleyTransform>(2 * (static_cast<int>(factors_.size()) - 1));
}

void FourierMultiplier::multiply_modes(Region& region, FieldComponent source, FieldComponent result) const {
  const Index& extents = region.get_geometry().patch_shape;
  const Box cells{{}, extents};
  if (extents[axis_] != 2 * (std::ssize(factors_) - 1) ||
      2 * region.get_geometry().center_offset[axis_] != 1 - extents[axis_] ||
      region.get_geometry().position[axis_] != 0) {
    throw Error(fmt::format(
        "a FourierMultiplier with {} factors needs each patch to span axis {} with {} cells; give that axis 1 root "
        "patch, do not refine it, and pass patch_shape[{}] / 2 + 1 factors",
        factors_.size(), axis_, 2 * (factors_.size() - 1), axis_));
  }
  if (!std::ranges::equal(region.get_boxes(), std::array{cells})) {
    throw Error("FourierMultiplier needs the whole patch; call it in an add_kernel with set_interior_task_count(0)");
  }
  const auto view_cells = [&]<typename Value>(const ArrayView<Value>& view, FieldComponent values) {
    const FieldSpec& spec = dynamic_cast<const PatchRegion&>(region).get_field_spec(values.field);
    check_range(spec.name, "the component for a FourierMultiplier", values.component, 0, spec.component_count - 1);
    if (spec.face_axis) throw Error(fmt::format("a FourierMultiplier needs cell fields, but '{}' is none", spec.name));
    return GridArray<Value>{view.get_address({}, values.component), extents, {1, view.strides[1], view.strides[2]}};
  };
  transform_->scale_modes(axis_, view_cells(region.read(source.field), source), factors_,
                          view_cells(region.write(result.field), result));
}

}  // namespace nudge::mesh
