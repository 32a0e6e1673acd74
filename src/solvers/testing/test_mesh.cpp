#include "solvers/testing/test_mesh.h"

#include <cmath>

namespace nudge::mesh {
namespace {

MeshOptions enable_initial_refinement(MeshOptions options) {
  options.refine_initial_state = true;
  options.regrid_interval = 1000;
  return options;
}

}  // namespace

TestMesh::TestMesh(int dimension_count, const MeshOptions& options)
    : simulation(dimension_count, enable_initial_refinement(options)), topology_(dimension_count, options) {
  simulation.set_initializer([this](Region& region) {
    for (Field field; const auto& entry : fields_) {
      const OutputView output = region.write(field);
      entry.first.owned_box.for_each_index([&](const Index& index) {
        output(index) = entry.second(get_coordinates(entry.first, region.get_geometry(), index));
      });
      ++field.index;
    }
  });
  simulation.set_refinement_criterion([this](const Region& region) {
    const PatchGeometry& geometry = region.get_geometry();
    const auto is_near = [&](const Point& point, double distance) {
      for (int axis = 0; axis < geometry.dimension_count; ++axis) {
        const double offset = point[axis] - geometry.lower[axis];
        const double size = geometry.cell_size[axis] * topology_.get_cell_box().upper[axis];
        if (offset < -distance || offset > size + distance) return false;
      }
      return true;
    };
    return is_near({0.6, 0.4, 0.35}, 0.06) || is_near({0.01, 0.01, 0.01}, 0) ? Refinement::kRefine : Refinement::kKeep;
  });
}

Field TestMesh::add_field(const PointFunction& function, const FieldOptions& options) {
  const std::string name = "field_" + std::to_string(fields_.size());
  fields_.emplace_back(create_field_spec(topology_, name, options), function);
  return simulation.add_field(name, options);
}

void TestMesh::run_steps(int step_count) {
  last_step = run_simulation(simulation, topology_.get_options().max_level + step_count).back();
}

std::string TestMesh::get_error_message() {
  try {
    run_steps();
  } catch (const Error& error) {
    return error.what();
  }
  return {};
}

void TestMesh::for_each_cell(Field field,
                             const std::function<void(const PatchGeometry&, const Point&, double)>& visit) const {
  for (const PatchSnapshot& patch : last_step.patches) {
    const PatchGeometry geometry = topology_.get_geometry(patch.id, patch.get_location());
    const double* value = patch.get_values(field).data();
    topology_.get_cell_box().for_each_index(
        [&](const Index& cell) { visit(geometry, geometry.get_cell_center(cell), *value++); });
  }
}

double TestMesh::measure_max_error(Field field, const PointFunction& expected) const {
  double error = 0;
  for_each_cell(field, [&](const PatchGeometry&, const Point& center, double value) {
    error = std::max(error, std::abs(value - expected(center)));
  });
  return error;
}

double get_noise(const Point& point) {
  return hash_to_unit({std::llround(point[0] * 1e6), std::llround(point[1] * 1e6), std::llround(point[2] * 1e6)});
}

}  // namespace nudge::mesh
