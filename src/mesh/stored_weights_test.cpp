// The coarse grids of an export follow each field's volume_weight and restriction.
#include <gmock/gmock.h>

#include "mesh/cell_fields.h"
#include "mesh/testing/profiles.h"

namespace nudge::mesh {
namespace {

TEST(CoarseGrids, KeepWeightedIntegralsAndLabels) {
  using WeightFunction = double (*)(const Point&, const Point&);
  constexpr std::array<WeightFunction, 3> kWeights{
      [](const Point& center, const Point&) { return center[0]; },
      [](const Point& center, const Point&) { return center[0] * (1 + center[1]); },
      [](const Point& center, const Point&) { return center[0]; }};
  for (const int dimension_count : {2, 3}) {
    SimulationBase simulation(dimension_count, {.root_patches = {2, 2, 1},
                                                .patch_cells = 4,
                                                .max_level = 2,
                                                .boundaries = {Boundary::kWall, Boundary::kWall}});
    for (std::size_t index = 0; index < kWeights.size(); ++index)
      simulation.add_field("density" + std::to_string(index), {.volume_weight = kWeights[index]});
    const Field labels = simulation.add_field("labels", {.restriction = Restriction::kMostFrequent});
    const auto set_values = [=](Region& region) {
      for (const Field field : {Field{0}, Field{1}, Field{2}})
        create_profile_kernel(field, [](const Point& point) { return std::exp(-9 * point[0]) + point[1]; })(region);
      region.for_each_cell([&](const Index& cell) { region.write(labels)(cell) = cell[0] % 3 == 0 ? 1 : 5; });
    };
    simulation.set_initializer(set_values);
    simulation.add_kernel("set_values", set_values).writes({0}).writes({1}).writes({2}).writes(labels);
    simulation.set_refinement_criterion(create_random_criterion(3));
    for (const StepSnapshot& step : run_simulation(simulation, 8)) {
      CellFieldReader reader(simulation.get_configuration());
      std::array<double, 3> differences{};
      for (const PatchSnapshot& patch : step.patches) {
        bool is_leaf = true;
        const auto add_grid = [&](const PatchLocation& location, std::span<const double> values) {
          const double sign = int{std::exchange(is_leaf, false)} - int{location.level == 0};
          const PatchGeometry geometry = reader.get_topology().get_geometry({}, location);
          auto value = values.begin();
          for (std::size_t index = 0; index < kWeights.size(); ++index) {
            reader.get_topology().get_cell_box().for_each_index([&](const Index& cell) {
              differences[index] +=
                  sign * *value++ * kWeights[index](geometry.get_cell_center(cell), {}) * geometry.get_cell_volume();
            });
          }
          EXPECT_THAT(std::vector(value, values.end()), testing::Each(testing::AnyOf(1, 5)));
        };
        const DescriptorHeader header{.location = patch.get_location()};
        reader.add_patch(std::as_bytes(std::span(&header, 1)), patch.blocks, add_grid);
      }
      EXPECT_THAT(differences, testing::Each(testing::DoubleNear(0, 1e-13)));
    }
  }
}

}  // namespace
}  // namespace nudge::mesh
