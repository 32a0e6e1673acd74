// Face fields under random regrids. The initializer gives fine patches values that no prolongation reproduces.
#include <gtest/gtest.h>

#include <cmath>
#include <map>

#include "mesh/testing/cell_visits.h"

namespace nudge::mesh {
namespace {

constexpr int kMaxLevelOfFaces = 2;

class RegriddedFaces {
 public:
  /// With `is_flux`, the fields are the curl of a potential plus a uniform divergence of 1. Otherwise they are noise.
  RegriddedFaces(int seed, Prolongation prolongation, bool is_flux)
      : dimension_count_(seed % 4 == 3 ? 3 : 2), topology_(dimension_count_, create_options(seed, is_flux)) {
    SimulationBase simulation(dimension_count_, topology_.get_options());
    for (int axis = 0; axis < dimension_count_; ++axis) {
      const FieldOptions options{.component_count = 2, .face_axis = axis, .prolongation = prolongation};
      specs_.push_back(create_field_spec(topology_, "b" + std::to_string(axis), options));
      simulation.add_field(specs_.back().name, options);
    }
    simulation.set_initializer([&](Region& region) {
      for (int axis = 0; axis < dimension_count_; ++axis) {
        const PatchGeometry& geometry = region.get_geometry();
        region.for_each_face(axis, [&](const Index& face) {
          const double value =
              is_flux ? compute_flux(geometry, axis, face) : hash_point(locate_corner(geometry, face), geometry.level);
          for (const int component : {0, 1}) region.write(get_field(axis))(face, component) = (1 + component) * value;
        });
      }
    });
    simulation.set_refinement_criterion(create_random_criterion(seed));
    simulation.add_kernel("idle", [](Region&) {});
    steps_ = run_simulation(simulation, 10, seed < 2);
  }

  /// Between two patches of one level.
  [[nodiscard]] double find_max_mismatch() const {
    double max_mismatch = 0;
    for (const StepSnapshot& step : steps_) {
      std::map<std::tuple<int, int, Point>, double> faces;
      for (const PatchSnapshot& patch : step.patches) {
        const PatchGeometry geometry = topology_.get_geometry(patch.id, patch.get_location());
        for (int axis = 0; axis < dimension_count_; ++axis) {
          specs_[axis].owned_box.for_each_index([&](const Index& face) {
            if (face[axis] % geometry.patch_shape[axis] != 0) return;
            const double value = view_faces(patch, axis)(face, 1);
            const auto entry = faces.emplace(std::tuple{geometry.level, axis, locate_corner(geometry, face)}, value);
            max_mismatch = std::max(max_mismatch, std::abs(entry.first->second - value));
          });
        }
      }
    }
    return max_mismatch;
  }

  [[nodiscard]] double find_max_divergence_error() const {
    double max_error = 0;
    for (const StepSnapshot& step : steps_) {
      for (const PatchSnapshot& patch : step.patches) {
        const Point size = topology_.get_geometry(patch.id, patch.get_location()).cell_size;
        topology_.get_cell_box().for_each_index([&](const Index& cell) {
          double divergence = 0;
          for (int axis = 0; axis < dimension_count_; ++axis) {
            const InputView faces = view_faces(patch, axis);
            divergence += (faces(shift_index(cell, axis, 1), 1) - faces(cell, 1)) / size[axis];
          }
          max_error = std::max(max_error, std::abs(divergence - 2));
        });
      }
    }
    return max_error;
  }

 private:
  static MeshOptions create_options(int seed, bool is_flux) {
    MeshOptions options{
        .root_patches = {1 + seed % 3, 3, 2}, .max_level = kMaxLevelOfFaces, .refine_initial_state = true};
    options.upper = {1, 1.5, 2};
    if (seed % 4 == 3) options.max_level = 1;
    for (int axis = 0; axis < 3; ++axis) {
      options.patch_shape[axis] = 2 + 2 * static_cast<int>((seed % 4 == 3 ? 2 : 4) * hash_to_unit({seed, axis}));
      if (hash_to_unit({seed, axis, 1}) < 0.3 || (is_flux && axis == 0)) options.boundaries[axis] = Boundary::kWall;
    }
    if (seed % 5 == 0) options.refined_axes[seed % 2] = false;
    return options;
  }

  static Field get_field(int axis) { return {static_cast<std::uint32_t>(axis)}; }

  [[nodiscard]] InputView view_faces(const PatchSnapshot& patch, int axis) const {
    return make_view(patch.get_values(get_field(axis)).data(), specs_[axis].owned_box, 2);
  }

  /// The lower corner of `index` in cells of the finest level. Periodic images are equal.
  [[nodiscard]] Point locate_corner(const PatchGeometry& geometry, const Index& index) const {
    Point corner{};
    for (int axis = 0; axis < dimension_count_; ++axis) {
      int cell = geometry.position[axis] * geometry.patch_shape[axis] + index[axis];
      if (topology_.get_options().boundaries[axis] == Boundary::kPeriodic) {
        cell %= topology_.count_patches(geometry.level, axis) * geometry.patch_shape[axis];
      }
      corner[axis] = cell << (kMaxLevelOfFaces - geometry.level) * topology_.get_level_shifts()[axis];
    }
    return corner;
  }

  /// The potential along each edge is a difference of corner values, so a coarse face is the mean of its fine faces.
  [[nodiscard]] double compute_flux(const PatchGeometry& geometry, int axis, const Index& face) const {
    const auto integrate_edge = [&](const Index& start, int edge_axis) {
      const auto get_value = [&](const Index& index) {
        return 0.01 * hash_point(locate_corner(geometry, index), edge_axis);
      };
      if (edge_axis >= dimension_count_) return get_value(start);
      return dimension_count_ == 2 ? 0 : get_value(shift_index(start, edge_axis, 1)) - get_value(start);
    };
    const int first = (axis + 1) % 3, second = (axis + 2) % 3;
    const double circulation = integrate_edge(shift_index(face, first, 1), second) - integrate_edge(face, second) -
                               integrate_edge(shift_index(face, second, 1), first) + integrate_edge(face, first);
    const double expansion = axis == 0 ? geometry.lower[0] + face[0] * geometry.cell_size[0] : 0;
    return expansion + circulation / (geometry.cell_size[first] * geometry.cell_size[second]);
  }

  int dimension_count_;
  Topology topology_;
  std::vector<FieldSpec> specs_;
  std::vector<StepSnapshot> steps_;
};

TEST(SharedFaces, AreEqualAfterRefinementAndCoarsening) {
  for (const auto prolongation : {Prolongation::kLimited, Prolongation::kQuadratic, Prolongation::kConstant}) {
    for (int seed = 0; seed < 24; ++seed) {
      EXPECT_EQ(RegriddedFaces(seed, prolongation, false).find_max_mismatch(), 0) << "seed " << seed;
    }
  }
}

TEST(SharedFaces, KeepTheDivergenceOfEachCellWithConstantProlongation) {
  for (int seed = 0; seed < 24; ++seed) {
    const RegriddedFaces faces(seed, Prolongation::kConstant, true);
    EXPECT_LT(faces.find_max_mismatch(), 1e-13) << "seed " << seed;
    EXPECT_LT(faces.find_max_divergence_error(), 1e-11) << "seed " << seed;
  }
}

TEST(SharedFaces, CrossAConnectionInTheFrameOfTheNewPatch) {
  MeshOptions mesh{.root_patches = {1, 2}, .patch_cells = 8, .max_level = 1, .refine_initial_state = true};
  add_twist_connection(mesh, 0.25);
  Simulation<2> simulation(mesh);
  const Field field = simulation.add_field("b", {.face_axis = 1});
  simulation.set_initializer([=](Region& region) {
    region.for_each_face(1,
                         [&](const Index& face) { region.write(field)(face) = region.get_geometry().level * face[0]; });
  });
  simulation.set_refinement_criterion([](const Region& region) {
    return region.get_geometry().lower[1] < 0.4 || region.get_step().value > 1 ? Refinement::kRefine
                                                                               : Refinement::kKeep;
  });
  simulation.add_kernel("idle", [](Region&) {});
  const StepSnapshot step = run_simulation(simulation, 2).back();
  const auto top =
      std::ranges::find(step.patches, 3, [](const PatchSnapshot& patch) { return patch.get_location().position[1]; });
  ASSERT_NE(top, step.patches.end());
  const std::span<const double> faces = top->get_values(field).last(8);
  EXPECT_EQ(std::vector(faces.begin(), faces.end()), (std::vector<double>{2, 3, 4, 5, 6, 7, 0, 1}));
}

TEST(SharedFaces, KeepTheirBoundsAcrossATwistShift) {
  MeshOptions mesh{.root_patches = {1, 4}, .patch_cells = 8, .max_level = 2};
  add_twist_connection(mesh, 0.5 / 8);
  Simulation<2> simulation(mesh);
  const Field field = simulation.add_field("b", {.face_axis = 1});
  simulation.set_initializer([=](Region& region) {
    region.for_each_face(1, [&](const Index& face) { region.write(field)(face) = face[0] < 4 ? 1 : 1e-6; });
  });
  simulation.set_refinement_criterion(create_random_criterion(5));
  simulation.add_kernel("idle", [](Region&) {});
  for (const StepSnapshot& step : run_simulation(simulation, 24)) {
    ASSERT_GT(std::ranges::min(list_field_values(step, field)), 0);
  }
}

TEST(SharedFaces, AreEqualAcrossATwistShiftIfBothPatchesRefine) {
  Simulation<3> simulation({.root_patches = {2, 3, 1},
                            .max_level = 1,
                            .patch_shape = {4, 4, 2},
                            .refined_axes = {true, true, false},
                            .connections = {{.axis = 0,
                                             .from = {{1, 0, 0}, {2, 3, 1}},
                                             .twist_shift = TwistShift{2, [](const Point&) { return 0.0; }}}}});
  const Field field = simulation.add_field("b", {.face_axis = 0});
  const auto set_faces = [=](Region& region) {
    region.for_each_face(0, [&](const Index& face) {
      region.write(field)(face) = std::sin(6.28 * region.get_geometry().get_cell_center(face)[1]);
    });
  };
  simulation.set_initializer(set_faces);
  simulation.add_kernel("set_faces", set_faces).writes(field);
  simulation.set_refinement_criterion([](const Region& region) {
    return region.get_geometry().position == Index{} || region.get_step().value > 1 ? Refinement::kRefine
                                                                                    : Refinement::kKeep;
  });
  std::array<std::map<int, std::vector<double>>, 2> sides;
  for (const StepSnapshot step = run_simulation(simulation, 2).back(); const PatchSnapshot& patch : step.patches) {
    const auto [column, row, layer] = patch.get_location().position;
    if (column != 0 && column != 3) continue;
    for (std::size_t face = column == 0 ? 0 : 4; face < patch.get_values(field).size(); face += 5)
      sides[column / 3][row].push_back(patch.get_values(field)[face]);
  }
  EXPECT_EQ(sides[0].size(), 6);
  EXPECT_EQ(sides[0], sides[1]);
}

}  // namespace
}  // namespace nudge::mesh
