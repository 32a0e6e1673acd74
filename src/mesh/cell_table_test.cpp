// Region::tabulate_cells, for_each_independent_cell, and flux functions for all axes.
#include <gmock/gmock.h>

#include "mesh/testing/snapshot.h"

namespace nudge::mesh {
namespace {

enum class SlopeMethod : std::uint8_t { kPerFace, kTablePerAxis, kTableForAllAxes };

struct TableCase {
  int dimension_count;
  Index patch_shape;
  int interior_task_count = 0;
};

/// Fills `state` with noise.
Field add_noisy_state(SimulationBase& simulation, const FieldOptions& options) {
  const Field state = simulation.add_field("state", options);
  simulation.set_initializer([=](Region& region) {
    const OutputView values = region.write(state);
    const auto id = static_cast<std::int64_t>(region.get_geometry().id.value);
    region.for_each_cell([&](const Index& cell) { values(cell) = hash_to_unit({id, cell[0], cell[1], cell[2]}); });
  });
  return state;
}

/// Advects with a slope along the diagonal of axes 0 and 1.
template <SlopeMethod Method>
CommitRecord advect_with_slopes(const TableCase& test_case) {
  SimulationBase simulation(test_case.dimension_count,
                            {.root_patches = {2, 1, 1}, .max_level = 1, .patch_shape = test_case.patch_shape});
  const Field state = add_noisy_state(simulation, {.halo_width = 2, .corner_ghosts = true});
  simulation.set_refinement_criterion([](const Region& region) {
    return region.get_geometry().position[0] == 0 ? Refinement::kRefine : Refinement::kKeep;
  });
  const auto get_slopes = [](const InputView& u, const Index& cell) {
    const auto [i, j, k] = cell;
    return std::array{u(i + 1, j + 1, k) - u(cell), u(cell) - u(i - 1, j - 1, k)};
  };
  const auto set_fluxes = [](Region& region, auto axis, const OutputView& flux, const auto& get_slope) {
    region.for_each_face(axis, [&](const Index& face) {
      flux(face) = get_slope(shift_index(face, axis, -1), 0) + 0.5 * get_slope(face, 1);
    });
  };
  const auto compute_axis = [=](Region& region, auto axis, const OutputView& flux) {
    const InputView u = region.read(state);
    if constexpr (Method == SlopeMethod::kPerFace) {
      set_fluxes(region, axis, flux, [&](const Index& cell, int side) { return get_slopes(u, cell)[side]; });
    } else {
      const auto get_cell_slopes = [&](const Index& cell) { return get_slopes(u, cell); };
      set_fluxes(region, axis, flux, region.tabulate_cells<get_axis_margins(axis)>(get_cell_slopes));
    }
  };
  const auto compute_all_axes = [=](Region& region, const FluxArrays& fluxes) {
    const InputView u = region.read(state);
    const InputView slopes =
        region.tabulate_cells<Margins{{1, 1}, {1, 1}}>([&](const Index& cell) { return get_slopes(u, cell); });
    set_fluxes(region, std::integral_constant<int, 1>{}, fluxes[1], slopes);
    set_fluxes(region, 0, fluxes[0], slopes);
    if (region.get_geometry().dimension_count == 3) compute_axis(region, std::integral_constant<int, 2>{}, fluxes[2]);
  };
  if constexpr (Method == SlopeMethod::kTableForAllAxes) {
    simulation.add_flux_update("advect", state, 1e-3, compute_all_axes)
        .set_interior_task_count(test_case.interior_task_count);
  } else {
    simulation.add_flux_update("advect", state, 1e-3, compute_axis)
        .set_interior_task_count(test_case.interior_task_count);
  }
  return run_simulation(simulation, 3).back().commit;
}

TEST(CellTables, GiveTheFluxesOfSlopesPerFace) {
  // The larger patches have several tiles.
  for (const TableCase& test_case :
       {TableCase{2, {4, 6}}, TableCase{2, {22, 14}, 2}, TableCase{2, {170, 134}}, TableCase{3, {6, 4, 4}},
        TableCase{3, {26, 34, 38}}, TableCase{3, {14, 12, 10}, 3}}) {
    const CommitRecord expected = advect_with_slopes<SlopeMethod::kPerFace>(test_case);
    EXPECT_EQ(advect_with_slopes<SlopeMethod::kTablePerAxis>(test_case).digest, expected.digest);
    EXPECT_EQ(advect_with_slopes<SlopeMethod::kTableForAllAxes>(test_case).digest, expected.digest);
  }
}

/// Runs a kernel that reads a table of read_input(view, i, j) through read_table(view, i, j).
template <Margins TableMargins>
void run_table_kernel(const auto& read_input, const auto& read_table) {
  Simulation<2> simulation({.root_patches = {1, 1}, .patch_cells = 12});
  const Field state = add_noisy_state(simulation, {.halo_width = 2});
  const auto kernel = [=](Region& region) {
    const InputView u = region.read(state);
    const InputView table =
        region.tabulate_cells<TableMargins>([&](const Index& cell) { return read_input(u, cell[0], cell[1]); });
    const OutputView output = region.write(state);
    region.for_each_cell([&](const Index& cell) { output(cell) = read_table(table, cell[0], cell[1]); });
  };
  simulation.add_kernel("smooth", vectorize_kernel(kernel)).reads(state).writes(state);
  static_cast<void>(run_simulation(simulation, 2));
}

template <int Di, int Dj>
constexpr auto kReadAtOffset = [](const InputView& view, int i, int j) { return view(i + Di, j + Dj); };

auto throws_error_with(const char* text) { return testing::ThrowsMessage<Error>(testing::HasSubstr(text)); }

TEST(CellTables, IndicesAreChecked) {
  static constexpr Margins kLower{.lower = {1, 0}}, kUpper{.upper = {0, 2}};
  run_table_kernel<kLower>(kReadAtOffset<-1, 0>, kReadAtOffset<-1, 0>);
  run_table_kernel<kUpper>(kReadAtOffset<0, -2>, kReadAtOffset<0, 2>);
  EXPECT_THAT(([] { run_table_kernel<kLower>(kReadAtOffset<-2, 0>, kReadAtOffset<0, 0>); }),
              throws_error_with("needs a halo_width of at least 3"));
  EXPECT_THAT(([] { run_table_kernel<kUpper>(kReadAtOffset<0, 1>, kReadAtOffset<0, 0>); }),
              throws_error_with("needs a halo_width of at least 3"));
  EXPECT_THAT(([] { run_table_kernel<kLower>(kReadAtOffset<0, 1>, kReadAtOffset<0, 0>); }),
              throws_error_with("needs corner_ghosts"));
  EXPECT_THAT(([] { run_table_kernel<kLower>(kReadAtOffset<0, 0>, kReadAtOffset<1, 0>); }),
              throws_error_with("a view from tabulate_cells covers"));
  EXPECT_THAT(([] { run_table_kernel<get_axis_margins(2)>(kReadAtOffset<0, 0>, kReadAtOffset<0, 0>); }),
              throws_error_with("must be 0 in 2D"));
}

CommitRecord smooth_noise(const TableCase& test_case, bool is_independent) {
  SimulationBase simulation(test_case.dimension_count,
                            {.root_patches = {2, 1, 1}, .patch_shape = test_case.patch_shape});
  const Field state = add_noisy_state(simulation, {.halo_width = 1});
  const auto kernel = [=](Region& region) {
    const InputView u = region.read(state);
    const OutputView output = region.write(state);
    const auto add_neighbors = [&](const Index& cell) {
      output(cell) += u(shift_index(cell, 0, 1)) + 0.5 * u(shift_index(cell, 1, -1));
    };
    is_independent ? region.for_each_independent_cell(add_neighbors) : region.for_each_cell(add_neighbors);
  };
  simulation.add_kernel("smooth", kernel)
      .reads(state)
      .writes(state)
      .set_interior_task_count(test_case.interior_task_count);
  return run_simulation(simulation, 2).back().commit;
}

TEST(IndependentCells, AreEachVisitedOnce) {
  for (const TableCase& test_case : {TableCase{2, {2, 6}}, TableCase{2, {22, 14}, 2}, TableCase{3, {14, 6, 10}, 3}}) {
    EXPECT_EQ(smooth_noise(test_case, true).digest, smooth_noise(test_case, false).digest);
  }
}

void run_all_axes_function(const std::function<void(Region&, const FluxArrays&)>& compute_fluxes) {
  Simulation<2> simulation({.root_patches = {1, 1}, .patch_cells = 8});
  simulation.add_flux_update("advect", add_noisy_state(simulation, {.halo_width = 1}), 1.0, compute_fluxes);
  static_cast<void>(run_simulation(simulation, 1));
}

TEST(FluxesOfAllAxes, MistakesAreRefused) {
  const auto skip_upper_faces = [](Region& region, const FluxArrays& fluxes) {
    region.for_each_face(0, [&](const Index& face) { fluxes[0](face) = 1; });
    region.for_each_cell([&](const Index& cell) { fluxes[1](cell) = 1; });
  };
  EXPECT_THAT([&] { run_all_axes_function(skip_upper_faces); }, throws_error_with("along axis 1 only in part"));
  const auto write_third_axis = [](Region& region, const FluxArrays& fluxes) {
    region.for_each_face(0, [&](const Index& face) { fluxes[2](face) = 1; });
  };
  EXPECT_THAT([&] { run_all_axes_function(write_third_axis); }, throws_error_with("the mesh is 2D"));
  const auto write_other_axis = [](Region& region, const FluxArrays& fluxes) {
    region.for_each_face(0, [&](const Index& face) { fluxes[1](face) = 1; });
  };
  EXPECT_THAT([&] { run_all_axes_function(write_other_axis); }, throws_error_with("outside this task's boxes"));
}

}  // namespace
}  // namespace nudge::mesh
