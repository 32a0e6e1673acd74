// Stiff nonlinear conduction, dT/dt = div(T^(5/2) grad T) + S, on a mesh that is refined in its left half. The source S
// makes a known function the solution, and the reduction "error" is the largest deviation from it.
#include <nudge/mesh.h>

#include <cmath>
#include <numbers>

using namespace nudge::mesh;

namespace {

constexpr double kWaveNumber = 2 * std::numbers::pi;

double get_shape(const Point& point) { return std::cos(kWaveNumber * point[0]) * std::cos(kWaveNumber * point[1]); }
double get_solution(const Point& point, double time) { return 2 + std::cos(time) * get_shape(point); }
double get_conductivity(double temperature) { return temperature * temperature * std::sqrt(temperature); }

double get_source(const Point& point, double time) {
  const double x = kWaveNumber * point[0], y = kWaveNumber * point[1], temperature = get_solution(point, time);
  const double slope = kWaveNumber * std::cos(time) * std::hypot(std::sin(x) * std::cos(y), std::cos(x) * std::sin(y));
  const double laplacian = -2 * kWaveNumber * kWaveNumber * (temperature - 2);
  return -std::sin(time) * get_shape(point) -
         get_conductivity(temperature) * (laplacian + 2.5 * slope * slope / temperature);
}

/// A kernel that sets each cell of `field` to function(center, time).
KernelFunction create_setter(Field field, Scalar time, double (*function)(const Point&, double)) {
  return [=](Region& region) {
    region.for_each_cell([&, values = region.write(field), now = region.get_scalar(time)](const Index& cell) {
      values(cell) = function(region.get_geometry().get_cell_center(cell), now);
    });
  };
}

Simulation<2> create_simulation(nudge::Parameters& input) {
  const int root_count = static_cast<int>(input.get_integer("mesh.root_patches", 4, 1, 4096));
  Simulation<2> simulation({.root_patches = {root_count, root_count},
                            .patch_cells = static_cast<int>(input.get_integer("mesh.patch_cells", 16, 4, 1024)),
                            .max_level = static_cast<int>(input.get_integer("mesh.max_level", 1, 0, 8)),
                            .regrid_interval = 1000,
                            .refine_initial_state = true,
                            .step_count = 20});
  const Field temperature = simulation.add_field("temperature", {.halo_width = 1});
  const Field conductivity = simulation.add_field("conductivity", {.lifetime = nudge::Lifetime::kStep});
  const Scalar time = simulation.add_scalar("time"), dt = simulation.add_scalar("dt", 1e-3);
  const Reduction error = simulation.add_reduction("error", nudge::Max{});
  simulation.set_initializer(create_setter(temperature, time, get_solution));
  simulation.set_refinement_criterion([](const Region& region) {
    return region.get_geometry().lower[0] < 0.5 ? Refinement::kRefine : Refinement::kKeep;
  });

  const auto add_rate = [&](Field state, Field rate) {
    simulation.add_kernel("heat", create_setter(rate, time, get_source)).writes(rate);
    const auto compute_flux = [=](Region& region, auto axis, const OutputView& flux) {
      region.for_each_face(axis,
                           [&, t = region.read(state), dx = region.get_geometry().cell_size[axis]](const Index& face) {
                             const double lower = t(shift_index(face, axis, -1)), upper = t(face);
                             flux(face) = get_conductivity(0.5 * (lower + upper)) * (lower - upper) / dx;
                           });
    };
    simulation.add_flux_update("conduct", rate, 1.0, compute_flux).reads(state);
  };
  // The preconditioner keeps the conductivity of the step's start, so its setup serves the whole step.
  const auto freeze_conductivity = [=](Region& region) {
    region.for_each_cell([t = region.read(temperature), k = region.write(conductivity)](const Index& cell) {
      k(cell) = get_conductivity(t(cell));
    });
  };
  simulation.add_kernel("freeze_conductivity", freeze_conductivity).reads_local(temperature).writes(conductivity);
  const auto add_preconditioner = [&](Field residual, Field correction, Scalar factor) {
    const Operand b(conductivity, 0, [=](const GlobalState& globals) { return globals.get_scalar(factor); });
    simulation.add_elliptic_solve("precondition",
                                  {.solution = correction, .source = residual, .a = 1.0, .b = {b}, .tolerance = 0.05});
  };
  simulation.add_implicit_step(
      "advance", {.state = temperature,
                  .time = time,
                  .dt = dt,
                  .implicit_rate = add_rate,
                  .precondition = add_preconditioner,
                  .relative_tolerance = input.get_number("tolerance", 1e-5, 1e-12, 1),
                  .counts = simulation.add_reduction("counts", nudge::Max{}, {.size = kImplicitCountSize})});

  const auto measure_error = [=](Region& region) {
    region.contribute(error, region.reduce_cells(nudge::Max{}, [&, t = region.read(temperature)](const Index& cell) {
      return std::abs(t(cell) - get_solution(region.get_geometry().get_cell_center(cell), region.get_scalar(time)));
    }));
  };
  simulation.add_kernel("measure_error", measure_error).reads_local(temperature).contributes(error);
  return simulation;
}

}  // namespace

int main(int argc, char** argv) { return nudge::run_main(argc, argv, create_simulation); }
