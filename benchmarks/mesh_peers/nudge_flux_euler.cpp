// The 3D Euler equations as flux updates. With `stiff = true`, a cooling term costs ten times as much inside a flare.
#include <nudge/mesh.h>

#include "euler_mesh.h"

using namespace nudge::mesh;

Simulation<3> create_simulation(nudge::Parameters& input) {
  Simulation<3> simulation = euler::create_mesh(input, input.get_boolean("refined", false));
  const Field state = euler::add_initial_state(simulation);
  const Field prediction = euler::add_gas_field(simulation, "prediction", nudge::Lifetime::kStep);
  const Reduction dt = simulation.add_reduction("dt", nudge::Min{});

  const auto estimate_dt = [=](Region& region) {
    const InputView gas = region.read(state);
    const double max_speed = region.reduce_cells(
        nudge::Max{}, [&](const Index& cell) { return kernels::compute_signal_speed(gas, cell[0], cell[1], cell[2]); });
    region.contribute(dt, kernels::kCflNumber * region.get_geometry().cell_size[0] / max_speed);
  };
  simulation.add_kernel("estimate_dt", estimate_dt).reads_local(state).contributes(dt);

  for (const RungeKuttaOptions stage : {RungeKuttaOptions{state, prediction}, {prediction, state, 0.5}}) {
    const auto compute_flux = [=](Region& region, auto axis, const OutputView& flux) {
      const InputView gas = region.read(*stage.input);
      region.for_each_face(axis, [&](const Index& face) {
        kernels::compute_face_flux<decltype(axis)::value>(gas, flux, face[0], face[1], face[2]);
      });
    };
    simulation.add_flux_update("advance_stage", state, dt, compute_flux, stage);
  }

  const auto cool_gas = [=](Region& region) {
    const InputView gas = region.read(state);
    const OutputView cooled = region.write(state);
    const double step_length = region.get_reduction(dt);
    const PatchGeometry geometry = region.get_geometry();
    const auto step = static_cast<int>(region.get_step().value);
    region.for_each_cell([&](const Index& cell) {
      const auto [x, y, z] = geometry.get_cell_center(cell);
      for (int component = 0; component < 4; ++component) cooled(cell, component) = gas(cell, component);
      cooled(cell, 4) = kernels::compute_cooled_energy(gas, cell[0], cell[1], cell[2], step_length,
                                                       kernels::count_source_substeps(x, y, z, step));
    });
  };
  if (input.get_boolean("stiff", false)) {
    simulation.add_kernel("cool_gas", cool_gas).reads_local(state).writes(state).awaits(dt);
  }
  return simulation;
}

int main(int argc, char** argv) { return nudge::run_main(argc, argv, create_simulation); }
