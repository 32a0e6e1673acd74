#include "shock_tube.h"

#include <algorithm>
#include <cmath>

#include "euler.h"

namespace shock_tube {
namespace {

using namespace nudge::mesh;

/// The handles of the simulation, and its kernels.
struct Model {
  void initialize_patch(Region& region) const {
    const OutputView output = region.write(state);
    region.for_each_cell([&](const Index& cell) {
      const bool is_left = region.get_geometry().get_cell_center(cell)[0] < 0.5;
      const GasState conserved = convert_to_conserved(is_left ? GasState{1, 0, 0, 1} : GasState{0.125, 0, 0, 0.1});
      for (int index = 0; index < kComponentCount; ++index) output(cell, index) = conserved[index];
    });
  }

  /// A patch takes 2^level substeps, so every level limits the step as if it had the root's cell size.
  void estimate_dt(Region& region) const {
    const InputView input = region.read(state);
    const double max_speed = region.reduce_cells(nudge::Max{}, [&](const Index& cell) {
      const GasState gas = read_primitive(input, cell);
      return std::abs(gas[kVelocity]) + std::abs(gas[kVelocity + 1]) + 2 * compute_sound_speed(gas);
    });
    const PatchGeometry& geometry = region.get_geometry();
    region.contribute(stable_dt, settings.cfl_number * std::ldexp(geometry.cell_size[0], geometry.level) / max_speed);
  }

  [[nodiscard]] double get_dt(const GlobalState& globals) const {
    return settings.schedule.limit_dt(globals.get_scalar(time), globals.get_reduction(stable_dt));
  }

  [[nodiscard]] Refinement tag_patch(const Region& region) const {
    const InputView input = region.read(state);
    double jump = 0;
    Box{{-kHaloWidth, 0, 0}, {settings.patch_cells + kHaloWidth - 1, settings.patch_cells, 1}}.for_each_index(
        [&](const Index& cell) {
          for (const int index : {kDensity, kEnergy}) {
            jump = std::max(jump, std::abs(input(shift_index(cell, 0, 1), index) / input(cell, index) - 1));
          }
        });
    if (jump > settings.refinement_threshold) return Refinement::kRefine;
    return jump < settings.refinement_threshold / 4 ? Refinement::kCoarsen : Refinement::kKeep;
  }

  static constexpr int kHaloWidth = 2;

  Settings settings;
  Field state;
  Reduction stable_dt;
  Scalar time;
};

double reflect_gas(const WallGhost& ghost) {
  return ghost.component == kMomentum + ghost.axis ? reflect_odd(ghost) : reflect_even(ghost);
}

bool has_positive_pressure(std::span<const double> gas) {
  const double momentum_squared = gas[kMomentum] * gas[kMomentum] + gas[kMomentum + 1] * gas[kMomentum + 1];
  return gas[kDensity] > 0 && 2 * gas[kDensity] * gas[kEnergy] > momentum_squared;
}

}  // namespace

Simulation<2> create_simulation(const Settings& settings) {
  Simulation<2> simulation({.root_patches = {settings.root_patch_count, 1},
                            .patch_cells = settings.patch_cells,
                            .max_level = settings.max_level,
                            .refine_initial_state = true,
                            .boundaries = {Boundary::kWall, Boundary::kPeriodic},
                            .upper = {1, 1.0 / settings.root_patch_count},
                            .step_count = 150,
                            // A wave crosses less than a root cell in two steps.
                            .refinement_buffer = std::min(1 << settings.max_level, settings.patch_cells)});
  const Model model{.settings = settings,
                    .state = simulation.add_field("state", {.halo_width = Model::kHaloWidth,
                                                            .corner_ghosts = true,
                                                            .component_count = kComponentCount,
                                                            .wall = reflect_gas,
                                                            .is_admissible = has_positive_pressure}),
                    .stable_dt = simulation.add_reduction("stable_dt", nudge::Min{}),
                    .time = simulation.add_scalar("time")};

  simulation.set_initializer(std::bind_front(&Model::initialize_patch, model));
  simulation.set_refinement_criterion(std::bind_front(&Model::tag_patch, model), {model.state});
  simulation.add_kernel("estimate_dt", vectorize_kernel([model](Region& region) { model.estimate_dt(region); }))
      .reads_local(model.state)
      .contributes(model.stable_dt);
  const auto compute_gas_fluxes = [model](Region& region, const FluxArrays& fluxes) {
    compute_fluxes(region, region.read(model.state), model.get_dt(region) * region.get_step_fraction(), fluxes);
  };
  simulation.add_subcycle([&] {
    simulation.add_flux_update("advance_gas", model.state, std::bind_front(&Model::get_dt, model), compute_gas_fluxes)
        .awaits(model.stable_dt);
  });
  const auto advance_time = [model](Control& control) {
    model.settings.schedule.advance_time(control, model.time, model.get_dt(control));
  };
  simulation.add_control(advance_time).awaits(model.stable_dt);
  return simulation;
}

}  // namespace shock_tube
