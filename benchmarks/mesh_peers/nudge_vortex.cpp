// A scalar in a reversing vortex (LeVeque 1996), by corner transport upwinding with limited fourth-order slopes.
// With `tables = false`, each face computes all slopes and states that it needs, with the same result.
#include <nudge/mesh.h>

#include <cmath>
#include <numbers>
#include <vector>

#include "kernels.h"

using namespace nudge::mesh;

namespace {

constexpr double kPeriod = 2;

/// Limits `slope` to twice the one-sided differences at `cell`.
template <int Axis>
double limit_slope(const InputView& u, const Index& cell, double slope) {
  const double lower = u(cell) - u(shift_index(cell, Axis, -1)), upper = u(shift_index(cell, Axis, 1)) - u(cell);
  const double bound = 2 * kernels::compute_minmod(lower, upper);
  return std::copysign(kernels::get_min(std::abs(bound), std::abs(slope)), bound);
}

template <int Axis>
double compute_central_slope(const InputView& u, const Index& cell) {
  return 0.5 * (u(shift_index(cell, Axis, 1)) - u(shift_index(cell, Axis, -1)));
}

/// The stream function is a product of one factor per axis, which this tabulates at the corners of a patch's cells.
class Vortex {
 public:
  Vortex(const PatchGeometry& geometry, double time)
      : scale_(std::cos(std::numbers::pi * time / kPeriod) / (std::numbers::pi * geometry.cell_size[0])) {
    for (int axis = 0; axis < 2; ++axis) {
      for (int corner = -1; corner <= geometry.patch_cells + 1; ++corner) {
        const double sine = std::sin(std::numbers::pi * (geometry.lower[axis] + corner * geometry.cell_size[axis]));
        factors_[axis].push_back(sine * sine);
      }
    }
  }

  template <int Axis>
  [[nodiscard]] double get_speed(const Index& face) const {
    const double* along_face = &factors_[1 - Axis][face[1 - Axis] + 1];
    return (2 * Axis - 1) * scale_ * factors_[Axis][face[Axis] + 1] * (along_face[1] - along_face[0]);
  }

 private:
  double scale_;
  std::array<std::vector<double>, 2> factors_;
};

template <bool UsesTables>
void compute_fluxes(Region& region, const InputView& u, const Vortex& vortex, double dt, const FluxArrays& fluxes) {
  const double half_ratio = 0.5 * dt / region.get_geometry().cell_size[0];
  const auto tabulate = [&]<Margins CellMargins>(const auto& function) {
    if constexpr (UsesTables) {
      return region.tabulate_cells<CellMargins>(function);
    } else {
      return function;
    }
  };
  // The upwind values at half the step, without the transverse terms.
  const auto predict_faces = [&]<int Axis>() {
    constexpr Index kSlopeMargins = shift_index({1, 1}, Axis, 1);
    const auto simple_slopes = tabulate.template operator()<Margins{kSlopeMargins, kSlopeMargins}>(
        [u](const Index& cell) { return limit_slope<Axis>(u, cell, compute_central_slope<Axis>(u, cell)); });
    const auto slopes = tabulate.template operator()<Margins{{1, 1}, {1, 1}}>([u, simple_slopes](const Index& cell) {
      const double neighbor_sum =
          simple_slopes(shift_index(cell, Axis, 1)) + simple_slopes(shift_index(cell, Axis, -1));
      return limit_slope<Axis>(u, cell, 4.0 / 3 * compute_central_slope<Axis>(u, cell) - 1.0 / 6 * neighbor_sum);
    });
    return tabulate.template operator()<Margins{shift_index({1, 1}, Axis, -1), {1, 1}}>(
        [u, slopes, half_ratio, &vortex](const Index& face) {
          const Index lower = shift_index(face, Axis, -1);
          const double speed = vortex.get_speed<Axis>(face);
          const double from_upper = u(face) - slopes(face) * (0.5 + half_ratio * speed);
          const double from_lower = u(lower) + slopes(lower) * (0.5 - half_ratio * speed);
          return speed < 0 ? from_upper : from_lower;
        });
  };
  const auto set_fluxes = [&]<int Axis>(const auto& normal_values, const auto& transverse_values) {
    const auto get_change = [&](const Index& cell) {
      const Index upper = shift_index(cell, 1 - Axis, 1);
      return 0.5 * half_ratio * (vortex.get_speed<1 - Axis>(upper) + vortex.get_speed<1 - Axis>(cell)) *
             (transverse_values(upper) - transverse_values(cell));
    };
    region.for_each_face(Axis, [&](const Index& face) {
      const double speed = vortex.get_speed<Axis>(face);
      const double upper_change = get_change(face), lower_change = get_change(shift_index(face, Axis, -1));
      fluxes[Axis](face) = speed * (normal_values(face) - (speed < 0 ? upper_change : lower_change));
    });
  };
  const auto x_values = predict_faces.template operator()<0>();
  const auto y_values = predict_faces.template operator()<1>();
  set_fluxes.template operator()<0>(x_values, y_values);
  set_fluxes.template operator()<1>(y_values, x_values);
}

Simulation<2> create_simulation(nudge::Parameters& input) {
  const int patch_cells = input.get_integer("patch_cells", 64, 4, 1024);
  const int side = input.get_integer("cells", 512, 4, 16384) / patch_cells;
  // A CFL number of 2/3 at the vortex's highest speed.
  const int step_count = 3 * side * patch_cells;
  const double dt = kPeriod / step_count;
  Simulation<2> simulation(
      {.root_patches = {side, side}, .patch_cells = patch_cells, .step_count = static_cast<std::uint64_t>(step_count)});
  const Field scalar = simulation.add_field("scalar", {.halo_width = 3, .corner_ghosts = true});
  simulation.set_initializer([=](Region& region) {
    const OutputView output = region.write(scalar);
    region.for_each_cell([&](const Index& cell) {
      const auto [x, y, z] = region.get_geometry().get_cell_center(cell);
      output(cell) = 1 + std::exp(-100 * ((x - 0.5) * (x - 0.5) + (y - 0.75) * (y - 0.75)));
    });
  });
  const auto add_advection = [&](auto uses_tables) {
    simulation.add_flux_update("advect", scalar, dt, [=](Region& region, const FluxArrays& fluxes) {
      const Vortex vortex(region.get_geometry(), (static_cast<double>(region.get_step().value) - 0.5) * dt);
      compute_fluxes<decltype(uses_tables)::value>(region, region.read(scalar), vortex, dt, fluxes);
    });
  };
  input.get_boolean("tables", true) ? add_advection(std::true_type{}) : add_advection(std::false_type{});
  return simulation;
}

}  // namespace

int main(int argc, char** argv) { return nudge::run_main(argc, argv, create_simulation); }
