#include "solvers/testing/random_mesh.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <cmath>
#include <cstdlib>

namespace nudge::mesh {
namespace {

/// The draws of the latest RandomMesh, which outlive it so that a failed seed can print them.
std::string latest_draws;

int count_test_failures() {
  return testing::UnitTest::GetInstance()->current_test_info()->result()->total_part_count();
}

std::optional<int> read_seed_variable(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): no test sets variables concurrently.
  return value == nullptr ? std::nullopt : std::optional(std::stoi(value));
}

/// The mean of the factor over `size` around `x`, on an axis of the given `length`.
double average_metric(Metric metric, double x, double size, double length) {
  const double phase = 0.5 * kTwoPi * size / length;
  switch (metric) {
    case Metric::kCylindrical:
      return x;
    case Metric::kSpherical:
      return x * x + size * size / 12;
    case Metric::kExponential:
      return std::exp(x) * (size == 0 ? 1 : std::sinh(0.5 * size) / (0.5 * size));
    case Metric::kPeriodic:
      return 1 + 0.5 * std::cos(kTwoPi * x / length) * (size == 0 ? 1 : std::sin(phase) / phase);
    default:
      return 1;
  }
}

}  // namespace

void for_each_seed(int default_count, const std::function<void(int seed)>& test) {
  const int first_seed = read_seed_variable("NUDGE_FIRST_SEED").value_or(0);
  const std::optional<int> count = read_seed_variable("NUDGE_SEED_COUNT");
  for (int seed = first_seed; seed < first_seed + count.value_or(default_count); ++seed) {
    const int failure_count = count_test_failures();
    EXPECT_NO_THROW(test(seed));
    if (count_test_failures() == failure_count) continue;
    fmt::print("seed {}:{}\n", seed, latest_draws);
    if (!count) return;
  }
}

RandomMesh::RandomMesh(int seed, const MeshLimits& limits)
    : random_(seed),
      dimension_count(draw_value("", {2, 2, 3})),
      options(draw_mesh_options(limits)),
      topology(dimension_count, options),
      simulation(dimension_count, options) {
  draw_metrics();
  simulation.set_initializer([this](Region& region) {
    for (Field field; const auto& entry : fields_) {
      const auto& [spec, profile] = entry;
      for (int component = 0; profile && component < spec.component_count; ++component) {
        const OutputView output = region.write(field);
        entry.first.owned_box.for_each_index([&](const Index& index) {
          const PatchGeometry& geometry = region.get_geometry();
          output(index, component) = entry.second(geometry, get_coordinates(entry.first, geometry, index), component);
        });
      }
      ++field.index;
    }
  });
  simulation.set_refinement_criterion(create_random_criterion(seed));
}

int RandomMesh::draw_index(std::string_view name, int count) {
  const auto index = static_cast<int>(random_() % count);
  if (!name.empty()) latest_draws += fmt::format(" {}={}", name, index);
  return index;
}

MeshOptions RandomMesh::draw_mesh_options(const MeshLimits& limits) {
  latest_draws.clear();
  const bool is_3d = dimension_count == 3;
  MeshOptions mesh{.max_level = draw_value("", {0, 1, 1, 2, 2, is_3d ? 1 : 3})};
  mesh.regrid_interval = limits.is_static ? 1000 : 1 + draw_index("", 2);
  mesh.refine_initial_state = limits.is_static || draw_flag("");
  for (int axis = 0; axis < dimension_count; ++axis) {
    mesh.root_patches[axis] = 1 + draw_index("", is_3d ? 2 : 3);
    mesh.patch_shape[axis] = limits.resolution * (limits.min_patch_cells + 2 * draw_index("", is_3d ? 3 : 5));
    mesh.refined_axes[axis] = draw_index("", 4) != 0;
    mesh.boundaries[axis] = draw_index("", 3) == 0 ? Boundary::kPeriodic : Boundary::kWall;
    mesh.lower[axis] = draw_value("", {0.0, 0.5});
    mesh.upper[axis] = mesh.lower[axis] + draw_value("", {0.7, 1.0, 2.0});
  }
  const int axis = draw_index("", dimension_count);
  mesh.refined_axes[axis] = true;
  if (limits.allows_connection && draw_index("", 4) == 0) draw_connection(mesh, limits);
  latest_draws += fmt::format(" {}D root_patches={} patch_shape={} refined_axes={} max_level={} regrid_interval={}",
                              dimension_count, mesh.root_patches, mesh.patch_shape, mesh.refined_axes, mesh.max_level,
                              mesh.regrid_interval);
  for (int index = 0; index < dimension_count; ++index) {
    latest_draws += fmt::format(" {}[{}, {}]", mesh.boundaries[index] == Boundary::kWall ? "wall" : "periodic",
                                mesh.lower[index], mesh.upper[index]);
  }
  return mesh;
}

/// Joins the ends of axis 1: for the first column of root patches only, as closed field lines beside open ones, or for
/// all with a twist-shift along axis 0.
void RandomMesh::draw_connection(MeshOptions& mesh, const MeshLimits& limits) {
  Connection connection{.axis = 1, .from = {{0, mesh.root_patches[1] - 1, 0}, {1, mesh.root_patches[1], 1}}};
  if (dimension_count == 3) connection.from.upper[2] = mesh.root_patches[2];
  latest_draws += " connection";
  mesh.boundaries[1] = Boundary::kWall;
  if (limits.transform && draw_flag("transform")) connection.transform = limits.transform;
  if (limits.allows_twist_shift && draw_flag("twist_shift")) {
    mesh.root_patches[0] = 1;
    mesh.boundaries[0] = Boundary::kPeriodic;
    mesh.refined_axes[0] = false;
    mesh.refined_axes[1] = true;
    connection.twist_shift = TwistShift{0, [](const Point& point) { return 0.11 + 0.3 * point[2]; }};
  }
  mesh.connections = {connection};
}

void RandomMesh::draw_metrics() {
  if (draw_index("", 3) == 0) return;
  for (int axis = 0; axis < dimension_count; ++axis) {
    // The weight is continuous across a connection.
    const bool is_connected = !options.connections.empty() && axis == 1;
    const bool is_shifted = !options.connections.empty() && options.connections[0].twist_shift && axis == 0;
    if (is_shifted || draw_index("", 3) == 0) continue;
    metrics[axis] = has_wall(axis) && !is_connected ? static_cast<Metric>(1 + draw_index("", 4)) : Metric::kPeriodic;
    constexpr std::array kNames{"", "cylindrical", "spherical", "exponential", "periodic"};
    latest_draws += fmt::format(" metric_{}={}", axis, kNames[static_cast<int>(metrics[axis])]);
  }
}

std::vector<int> RandomMesh::draw_axes() {
  const int mask = 1 + draw_index("", (1 << dimension_count) - 1);
  std::vector<int> axes;
  for (int axis = 0; axis < dimension_count; ++axis) {
    if ((mask >> axis & 1) != 0) axes.push_back(axis);
  }
  latest_draws += fmt::format(" axes={}", axes);
  return axes;
}

FieldOptions RandomMesh::draw_field_options() {
  const bool is_wide = draw_flag("wide_halo");
  const int min_cell_count = *std::min_element(&options.patch_shape[0], &options.patch_shape[0] + dimension_count);
  FieldOptions field{.halo_width = is_wide && min_cell_count >= 4 ? 2 : 1,
                     .corner_ghosts = options.connections.empty() && draw_flag("corner_ghosts")};
  if (is_weighted()) field.volume_weight = std::bind_front(&RandomMesh::get_weight, this);
  return field;
}

Field RandomMesh::add_field(const std::string& name, const FieldOptions& field_options, Profile profile) {
  fields_.emplace_back(create_field_spec(topology, name, field_options), std::move(profile));
  return simulation.add_field(name, field_options);
}

std::vector<StepSnapshot> RandomMesh::run_steps(int step_count) const {
  const int refinement_count = options.refine_initial_state ? options.max_level : 0;
  std::vector<StepSnapshot> steps = run_simulation(simulation, refinement_count + step_count);
  steps.erase(steps.begin(), steps.begin() + refinement_count);
  return steps;
}

void RandomMesh::for_each_cell(const StepSnapshot& step, Field field,
                               const std::function<void(const StoredCell&)>& visit) const {
  const FieldSpec& spec = fields_.at(field.index).first;
  std::vector<double> components(spec.component_count);
  for (const PatchSnapshot& patch : step.patches) {
    const PatchGeometry geometry = topology.get_geometry(patch.id, patch.get_location());
    const double* value = patch.get_values(field).data();
    spec.owned_box.for_each_index([&](const Index& index) {
      for (std::size_t component = 0; component < components.size(); ++component) {
        components[component] = value[component * spec.owned_box.count_indices()];
      }
      ++value;
      const Point center = get_coordinates(spec, geometry, index);
      visit({geometry, index, center, get_weight(center, geometry.cell_size) * geometry.get_cell_volume(), components});
    });
  }
}

double RandomMesh::integrate_component(const StepSnapshot& step, Field field, int component) const {
  long double integral = 0;
  for_each_cell(step, field,
                [&](const StoredCell& cell) { integral += cell.components[component] * cell.weighted_volume; });
  return static_cast<double>(integral);
}

bool RandomMesh::is_on_wall(const Point& point, int axis) const {
  const bool is_connected = axis == 1 && !options.connections.empty() &&
                            point[0] < options.lower[0] + get_length(0) / options.root_patches[0];
  return has_wall(axis) && !is_connected &&
         std::min(point[axis] - options.lower[axis], options.upper[axis] - point[axis]) < 1e-9;
}

double RandomMesh::get_cell_size(int axis, int level) const {
  return get_length(axis) / (options.root_patches[axis] * options.patch_shape[axis] << (is_refined(axis) ? level : 0));
}

double RandomMesh::get_weight(const Point& center, const Point& size) const {
  double weight = 1;
  for (int axis = 0; axis < dimension_count; ++axis) {
    weight *= average_metric(metrics[axis], center[axis], size[axis], get_length(axis));
  }
  return weight;
}

double RandomMesh::get_face_weight(const PatchGeometry& geometry, const Index& cell, int axis) const {
  Point size = geometry.cell_size;
  size[axis] = 0;
  return std::max(get_weight(get_face_center(geometry, cell, axis), size), 0.0);
}

Point get_face_center(const PatchGeometry& geometry, const Index& cell, int axis) {
  Point center = geometry.get_cell_center(cell);
  center[axis] -= 0.5 * geometry.cell_size[axis];
  return center;
}

}  // namespace nudge::mesh
