// Mistakes that would otherwise give a wrong answer without an error.
#include <gmock/gmock.h>

#include <cmath>

#include "mesh/testing/snapshot.h"

namespace nudge::mesh {
namespace {

class StateChecks : public testing::Test {
 protected:
  StateChecks() {
    simulation.set_initializer([](Region&) {});
  }

  KernelBuilder add_writer(Field field, const std::function<void(Region&, const OutputView&, const Index&)>& function) {
    const auto write_cells = [=](Region& region) {
      region.for_each_cell([&](const Index& cell) { function(region, region.write(field), cell); });
    };
    return simulation.add_kernel("update", write_cells).reads(field).writes(field);
  }

  [[nodiscard]] std::string get_error(bool is_checked = false) const {
    try {
      static_cast<void>(run_simulation(simulation, 4, is_checked));
    } catch (const Error& error) {
      return error.what();
    }
    return {};
  }

  Simulation<2> simulation{
      {.root_patches = {1, 1}, .patch_cells = 8, .boundaries = {Boundary::kWall, Boundary::kWall}, .upper = {8, 8}}};
};

TEST_F(StateChecks, NamesTheFirstValueThatIsNotFinite) {
  add_writer(simulation.add_field("mask", {.allows_non_finite = true}),
             [](Region&, const OutputView& values, const Index& cell) { values(cell) = NAN; });
  add_writer(simulation.add_field("gas", {.component_count = 2}),
             [](Region& region, const OutputView& values, const Index& cell) {
               values(cell, 0) = values(cell, 1) = 0;
               if (region.get_step() >= Step{3} && cell >= Index{5, 2, 0})
                 values(cell, 1) = cell[1] < 2 ? 0 : -INFINITY;
             });
  EXPECT_THAT(
      get_error(),
      testing::AllOf(
          testing::HasSubstr("step 3"),
          testing::HasSubstr(
              "field 'gas' is infinite at component 1 of cell (5, 2), coordinates (5.5, 2.5), after 'update'")));
}

TEST_F(StateChecks, AllowsNanInARejectedAttempt) {
  const auto fail_once = [](Region& region, const OutputView& values, const Index& cell) {
    values(cell) = region.get_attempt() == 0 ? NAN : 1;
  };
  simulation.add_retry([&] { add_writer(simulation.add_field("u"), fail_once); },
                       [](Control& control) { return control.get_attempt() == 0; });
  EXPECT_EQ(get_error(), "");
}

TEST_F(StateChecks, NamesAScalarThatIsNan) {
  const Scalar time = simulation.add_scalar("time");
  simulation.add_control([=](Control& control) { control.set_scalar(time, NAN); });
  EXPECT_THAT(get_error(), testing::HasSubstr("scalar 'time' is NaN"));
}

TEST_F(StateChecks, CheckModeNamesARawWriteToTheCellsOfAnotherTask) {
  add_writer(simulation.add_field("u", {.halo_width = 1}), [](Region&, const OutputView& values, const Index&) {
    std::fill_n(values.get_address({}), 64, 1.0);
  }).set_interior_task_count(1);
  EXPECT_THAT(get_error(true), testing::HasSubstr("wrote field 'u' outside its task's boxes"));
}

TEST_F(StateChecks, RefusesAFluxCorrectionAfterItsSubcycle) {
  const Field state = simulation.add_field("u");
  const std::vector fluxes{simulation.add_field("fx", {.face_axis = 0}), simulation.add_field("fy", {.face_axis = 1})};
  simulation.add_subcycle([&] { simulation.add_kernel("advect", [](Region&) {}).writes(fluxes[0]).writes(fluxes[1]); });
  simulation.add_flux_correction(state, fluxes);
  EXPECT_THAT(get_error(), testing::HasSubstr("kernel 'advect' replaces the fluxes 'fx' in each substep"));
}

TEST_F(StateChecks, WallFunctionGetsMirrorValuesInCorners) {
  const auto add_one = [](const WallGhost& ghost) {
    EXPECT_GE(ghost.mirror_value, 0);
    return ghost.mirror_value + 1;
  };
  const Field field = simulation.add_field("u", {.halo_width = 2, .corner_ghosts = true, .wall = add_one});
  simulation.add_kernel("check", [=](Region& region) { EXPECT_EQ(region.read(field)(-2, 9), 2); }).reads(field);
  EXPECT_EQ(get_error(), "");
}

}  // namespace
}  // namespace nudge::mesh
