// The 3D Euler equations with general kernels. By default the fluxes are face fields. With `fused = true`, a stage is
// one task with its own loops and per-thread flux arrays, as in amrex_explicit.cpp.
#include <nudge/mesh.h>

#include <vector>

#include "euler_mesh.h"

using namespace nudge::mesh;
using kernels::kComponentCount;

namespace {

struct Stage {
  Field initial, input, output;
  std::array<Field, 3> fluxes;
  Reduction dt;
  double weight;
  bool is_refined;  ///< Flux correction needs time-integrated fluxes.
};

template <int Axis>
void compute_axis_fluxes(const Stage& stage, Region& region) {
  const InputView input = region.read(stage.input);
  const OutputView flux = region.write(stage.fluxes[Axis]);
  const double factor = stage.is_refined ? stage.weight * region.get_reduction(stage.dt) : 1;
  region.for_each_face(Axis, [&](const Index& face) {
    kernels::compute_face_flux<Axis>(input, flux, face[0], face[1], face[2], factor);
  });
}

void compute_fluxes(const Stage& stage, Region& region) {
  compute_axis_fluxes<0>(stage, region);
  compute_axis_fluxes<1>(stage, region);
  compute_axis_fluxes<2>(stage, region);
}

void update_state(const Stage& stage, Region& region) {
  const InputView initial = region.read(stage.initial), input = region.read(stage.input);
  const InputView x_flux = region.read(stage.fluxes[0]), y_flux = region.read(stage.fluxes[1]),
                  z_flux = region.read(stage.fluxes[2]);
  const OutputView output = region.write(stage.output);
  const double weight = stage.weight;
  const double dt_over_dx =
      (stage.is_refined ? 1 / weight : region.get_reduction(stage.dt)) / region.get_geometry().cell_size[0];
  for (int component = 0; component < kComponentCount; ++component) {
    region.for_each_cell([&](const Index& cell) {
      output(cell, component) = kernels::compute_stage_value(initial, input, x_flux, y_flux, z_flux, dt_over_dx, weight,
                                                             cell[0], cell[1], cell[2], component);
    });
  }
}

template <typename Function>
[[gnu::flatten]] void for_each_independent_index(const Box box, const Function function) {
  for (int k = box.lower[2]; k < box.upper[2]; ++k) {
    for (int j = box.lower[1]; j < box.upper[1]; ++j) {
      const int lower = box.lower[0], upper = box.upper[0];
#pragma GCC ivdep
      for (int i = lower; i < upper; ++i) function(i, j, k);
    }
  }
}

template <int Axis>
OutputView compute_scratch_fluxes(const InputView input, Box box) {
  thread_local std::vector<double> values;
  ++box.upper[Axis];
  values.resize(box.count_indices() * kComponentCount);
  const OutputView flux{values.data(),
                        {1, box.upper[0], box.upper[0] * box.upper[1]},
                        static_cast<std::ptrdiff_t>(box.count_indices()),
                        kComponentCount};
  for_each_independent_index(box, [=](int i, int j, int k) { kernels::compute_face_flux<Axis>(input, flux, i, j, k); });
  return flux;
}

void advance_fused_stage(const Stage& stage, Region& region) {
  const Box box = region.get_boxes().front();
  const InputView initial = region.read(stage.initial), input = region.read(stage.input);
  const OutputView x_flux = compute_scratch_fluxes<0>(input, box), y_flux = compute_scratch_fluxes<1>(input, box),
                   z_flux = compute_scratch_fluxes<2>(input, box);
  const OutputView output = region.write(stage.output);
  const double dt_over_dx = region.get_reduction(stage.dt) / region.get_geometry().cell_size[0];
  const double weight = stage.weight;
  for (int component = 0; component < kComponentCount; ++component) {
    for_each_independent_index(box, [=](int i, int j, int k) {
      output(i, j, k, component) =
          kernels::compute_stage_value(initial, input, x_flux, y_flux, z_flux, dt_over_dx, weight, i, j, k, component);
    });
  }
}

void estimate_dt(Field state, Reduction dt, Region& region) {
  const InputView input = region.read(state);
  double max_speed = 0;
  region.for_each_cell([&](const Index& cell) {
    max_speed = kernels::get_max(max_speed, kernels::compute_signal_speed(input, cell[0], cell[1], cell[2]));
  });
  region.contribute(dt, kernels::kCflNumber * region.get_geometry().cell_size[0] / max_speed);
}

Simulation<3> create_simulation(nudge::Parameters& input) {
  const bool is_fused = input.get_boolean("fused", false);
  const bool is_refined = input.get_boolean("refined", false);
  if (is_fused && is_refined) throw nudge::Error("fused = true requires refined = false");
  Simulation<3> simulation = euler::create_mesh(input, is_refined);
  constexpr auto kStep = nudge::Lifetime::kStep;
  const Field state = euler::add_initial_state(simulation);
  const Field prediction = euler::add_gas_field(simulation, "prediction", kStep);
  std::array<Field, 3> fluxes;
  for (int axis = 0; axis < 3 && !is_fused; ++axis) {
    fluxes[axis] = simulation.add_field("flux_" + std::to_string(axis),
                                        {.component_count = kComponentCount, .face_axis = axis, .lifetime = kStep});
  }
  const Reduction dt = simulation.add_reduction("dt", nudge::Min{});
  simulation.add_kernel("estimate_dt", std::bind_front(estimate_dt, state, dt)).reads_local(state).contributes(dt);
  for (const Stage& stage : {Stage{state, state, prediction, fluxes, dt, 1.0, is_refined},
                             Stage{state, prediction, state, fluxes, dt, 0.5, is_refined}}) {
    if (is_fused) {
      KernelBuilder kernel = simulation.add_kernel("advance_stage", std::bind_front(advance_fused_stage, stage));
      kernel.reads(stage.input).reads_local(state).writes(stage.output).awaits(dt).set_interior_task_count(0);
      continue;
    }
    KernelBuilder flux_kernel = simulation.add_kernel("compute_fluxes", std::bind_front(compute_fluxes, stage));
    flux_kernel.reads(stage.input);
    for (const Field flux : fluxes) flux_kernel.writes(flux);
    if (is_refined) flux_kernel.awaits(dt);
    KernelBuilder update_kernel = simulation.add_kernel("update_state", std::bind_front(update_state, stage));
    update_kernel.reads_local(state).reads_local(stage.input).writes(stage.output).awaits(dt);
    for (const Field flux : fluxes) update_kernel.reads(flux);
    if (is_refined) simulation.add_flux_correction(stage.output, {fluxes[0], fluxes[1], fluxes[2]});
  }
  return simulation;
}

}  // namespace

int main(int argc, char** argv) { return nudge::run_main(argc, argv, create_simulation); }
