// Operators and small systems for the tests of implicit steps and Krylov solves.
#pragma once

#include <cmath>

#include "mesh/cell_fields.h"
#include "mesh/testing/profiles.h"

namespace nudge::mesh {

inline double get_count(const StepSnapshot& step, Reduction reduction, int index = 0) {
  const auto result =
      std::ranges::find(step.commit.reductions, ReductionKey{step.commit.step, reduction.index}, &ReductionResult::key);
  return view_as<double>(result->values.get_bytes())[index];
}

/// Adds -diffusivity * laplacian(input) + velocity * d(input)/dx to `output`, times `sign`.
inline void add_transport(SimulationBase& simulation, Field input, Field output, double sign, double diffusivity,
                          double velocity) {
  const auto compute_flux = [=](Region& region, int axis, const OutputView& flux) {
    region.for_each_face(axis, [&, u = region.read(input)](const Index& face) {
      const double lower = u(shift_index(face, axis, -1)), upper = u(face);
      flux(face) = diffusivity * (lower - upper) / region.get_geometry().cell_size[axis] +
                   (axis == 0 ? velocity * 0.5 * (lower + upper) : 0);
    });
  };
  simulation.add_flux_update("transport", output, -sign, compute_flux).reads(input);
}

inline double compute_max_error(const SimulationBase& simulation, const StepSnapshot& step, Field field,
                                const ScalarProfile& get_expected) {
  const Topology topology = read_topology(simulation.get_configuration());
  double max_error = 0;
  for (const PatchSnapshot& patch : step.patches) {
    const double* value = patch.get_values(field).data();
    topology.get_cell_box().for_each_index([&](const Index& cell) {
      const Point center = topology.get_geometry(patch.id, patch.get_location()).get_cell_center(cell);
      max_error = std::max(max_error, std::abs(*value++ - get_expected(center)));
    });
  }
  return max_error;
}

/// The same ordinary differential equations in every cell.
class CellEquations {
 public:
  using Values = std::array<double, 3>;
  using Rates = std::function<Values(double time, const Values&)>;

  CellEquations(const Values& initial, double first_dt, const Rates& implicit_rates, const Rates& explicit_rates,
                ImplicitProblem problem) {
    problem.state = state;
    problem.time = time;
    problem.dt = simulation.add_scalar("dt", first_dt);
    problem.counts = counts;
    simulation.set_initializer([=, field = state](Region& region) {
      for (int component = 0; component < 3; ++component)
        std::fill_n(region.write_array(field) + 4 * component, 4, initial[component]);
    });
    problem.implicit_rate = create_map(implicit_rates);
    if (explicit_rates) problem.explicit_rate = create_map(explicit_rates);
    simulation.add_implicit_step("react", problem);
  }

  [[nodiscard]] Values get_values(const StepSnapshot& step) const {
    const std::span<const double> values = step.patches.front().get_values(state);
    return {values[0], values[4], values[8]};
  }

  Simulation<2> simulation{{.root_patches = {1, 1}, .patch_cells = 2}};
  Field state = simulation.add_field("state", {.component_count = 3});
  Scalar time = simulation.add_scalar("time");
  Reduction counts = simulation.add_reduction("counts", Max{}, {.size = kImplicitCountSize});

 private:
  FieldMap create_map(const Rates& rates) {
    return [=, this](Field input, Field output) {
      const auto compute_rates = [=, scalar = time](Region& region) {
        const double* u = region.read_array(input);
        for (int cell = 0; cell < 4; ++cell) {
          const Values values = rates(region.get_scalar(scalar), {u[cell], u[4 + cell], u[8 + cell]});
          for (int component = 0; component < 3; ++component)
            region.write_array(output)[4 * component + cell] = values[component];
        }
      };
      simulation.add_kernel("rates", compute_rates).reads_local(input).writes(output);
    };
  }
};

inline auto create_constant(double value) {
  return [=](const GlobalState&) { return value; };
}

}  // namespace nudge::mesh
