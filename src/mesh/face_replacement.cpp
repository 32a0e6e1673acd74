#include "mesh/face_replacement.h"

#include "mesh/limited_prolongation.h"
#include "mesh/volume_weights.h"

namespace nudge::mesh {
namespace {

/// Changes with a larger mean, relative to their magnitudes, change the divergence of the coarse cell itself. The
/// fields are then not maintained as fluxes, and may be unrelated coefficients.
constexpr double kMaxMeanChange = 1e-3;

/// The component of a vector along one axis.
struct TangentialField {
  int axis;
  OutputView values;
};

/// The components of the vector of `field` along the axes that divide its faces. One may be missing.
std::vector<TangentialField> list_tangential_fields(const Program& program, PatchEditor& patch, Field field) {
  const FieldSpec& spec = program.fields[field.index];
  if (spec.prolongation != Prolongation::kConstant) return {};
  std::array<std::vector<Field>, 3> candidates;
  for (const Field other : program.persistent_fields) {
    const FieldSpec& other_spec = program.fields[other.index];
    if (other_spec.face_axis && other_spec.prolongation == Prolongation::kConstant &&
        other_spec.component_count == spec.component_count) {
      candidates[*other_spec.face_axis].push_back(other);
    }
  }
  const std::size_t rank = find_handle(candidates[spec.face_axis.value()], field);
  std::vector<TangentialField> fields;
  for (int axis = 0; axis < spec.dimension_count; ++axis) {
    if (!spec.is_divided(axis) || rank >= candidates[axis].size()) continue;
    const Field other = candidates[axis][rank];
    fields.push_back({axis, view_field(program.fields[other.index], patch.write_block(get_current_block(other)))});
  }
  return fields;
}

/// `cells` are the children of one coarse cell. get_change(cell) returns the change of a cell's divergence, which is
/// constant along the normal. The faces between the children get the smallest changes that cancel it.
template <typename Function>
void cancel_divergence(std::span<const TangentialField> fields, const Point& cell_size, const Box& cells, int component,
                       const Function& get_change) {
  for (const auto& [axis, values] : fields) {
    const auto get_difference = [&, axis = axis](const Index& cell) {
      return 0.5 * (get_change(cell) - get_change(shift_index(cell, axis, -1)));
    };
    const Box inner_faces = get_layer(cells, axis, cells.lower[axis] + 1);
    double mean_difference = 0;
    inner_faces.for_each_index([&](const Index& face) { mean_difference += get_difference(face); });
    mean_difference /= static_cast<double>(inner_faces.count_indices());
    // With two tangential fields, each cancels half of the checkerboard part.
    inner_faces.for_each_index([&, axis = axis, &values = values](const Index& face) {
      const double difference = get_difference(face);
      *values.get_address(face, component) +=
          cell_size[axis] * (fields.size() == 1 ? difference : 0.5 * (mean_difference + difference));
    });
  }
}

}  // namespace

void replace_faces(const PatchStage& stage, PatchEditor& patch, Field field, const InputView& faces, const Box& box) {
  const FieldSpec& spec = stage.program.fields[field.index];
  const int axis = spec.face_axis.value(), layer = box.lower[axis];
  const int inward = layer == 0 ? 1 : -1;
  const int depth = 1 << spec.level_shifts[axis];
  const std::vector<TangentialField> tangential_fields = list_tangential_fields(stage.program, patch, field);
  const OutputView values = view_field(spec, patch.write_block(get_current_block(field)));
  const Point cell_size = stage.get_geometry().cell_size;
  for (int component = 0; component < spec.component_count; ++component) {
    const auto get_change = [&](Index index) {
      index[axis] = layer;
      return *faces.get_address(index, component) - *values.get_address(index, component);
    };
    coarsen_box(spec, box).for_each_index([&](const Index& coarse_face) {
      Box cells = get_layer(refine_box(spec, get_cell_box(coarse_face)), axis, layer);
      double sum = 0, magnitude = 0;
      cells.for_each_index([&](const Index& face) {
        sum += get_change(face);
        magnitude += std::abs(get_change(face));
      });
      if (!(std::abs(sum) < kMaxMeanChange * magnitude)) return;
      cells.lower[axis] = layer == 0 ? 0 : layer - depth;
      cells.upper[axis] = cells.lower[axis] + depth;
      cancel_divergence(tangential_fields, cell_size, cells, component,
                        [&](const Index& cell) { return -inward * get_change(cell) / (depth * cell_size[axis]); });
    });
    box.for_each_index([&](const Index& face) {
      const double new_value = *faces.get_address(face, component);
      const double old_value = std::exchange(*values.get_address(face, component), new_value);
      if (depth == 1 || old_value == new_value) return;
      // In this order, rounding cannot change the sign of a positive field.
      double& middle = *values.get_address(shift_index(face, axis, inward), component);
      middle = (middle - 0.5 * old_value) + 0.5 * new_value;
    });
  }
}

}  // namespace nudge::mesh
