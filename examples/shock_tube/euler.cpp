#include "euler.h"

#include <algorithm>
#include <cmath>

namespace shock_tube {
namespace {

using namespace nudge::mesh;

/// Returns get_value(component) for each component. Unlike a loop, this lets the loop over the cells vectorize.
GasState create_state(const auto& get_value) { return {get_value(0), get_value(1), get_value(2), get_value(3)}; }

GasState read_state(const InputView& table, const Index& cell) {
  return create_state([&](int index) { return table(cell, index); });
}

/// The slopes of the `primitive` variables along `Axis`, with van Leer's limiter.
template <int Axis>
InputView tabulate_slopes(const Region& region, const InputView& primitive) {
  return region.tabulate_cells<Margins{{1, 1}, {1, 1}}>([&](const Index& cell) {
    return create_state([&](int index) {
      const double left = primitive(cell, index) - primitive(shift_index(cell, Axis, -1), index);
      const double right = primitive(shift_index(cell, Axis, 1), index) - primitive(cell, index);
      return left * right > 0 ? 2 * left * right / (left + right) : 0;
    });
  });
}

/// The primitive variables and their slopes.
struct Reconstruction {
  /// The primitive state after dt / 2 at the cell's lower (`side` -1) or upper (`side` 1) face along `face_axis`.
  [[nodiscard]] GasState predict_face_state(const Index& cell, int face_axis, int side) const {
    const GasState center = read_state(primitive, cell);
    const auto add_slopes = [&](const GasState& former, int axis) {
      const GasState slope = read_state(slopes[axis], cell);
      const int normal = kVelocity + axis;
      const double factor = factors[axis];
      const double distance = (axis == face_axis ? 0.5 * side : 0) - factor * center[normal];
      GasState state = create_state([&](int index) { return former[index] + distance * slope[index]; });
      state[kDensity] -= factor * center[kDensity] * slope[normal];
      state[normal] -= factor * slope[kPressure] / center[kDensity];
      state[kPressure] -= factor * kHeatCapacityRatio * center[kPressure] * slope[normal];
      return state;
    };
    return add_slopes(add_slopes(center, 0), 1);
  }

  InputView primitive;
  std::array<InputView, 2> slopes;
  std::array<double, 2> factors;  ///< dt / 2 over the cell size.
};

GasState compute_physical_flux(const GasState& primitive, int normal) {
  GasState flux = convert_to_conserved(primitive);
  flux[kEnergy] += primitive[kPressure];
  flux = create_state([&](int index) { return flux[index] * primitive[normal]; });
  flux[normal] += primitive[kPressure];
  return flux;
}

GasState compute_hllc_flux(const GasState& left, const GasState& right, int normal) {
  const double sound_speed = std::max(compute_sound_speed(left), compute_sound_speed(right));
  const double left_speed = std::min(left[normal], right[normal]) - sound_speed;
  const double right_speed = std::max(left[normal], right[normal]) + sound_speed;
  const double left_mass = left[kDensity] * (left_speed - left[normal]);
  const double right_mass = right[kDensity] * (right_speed - right[normal]);
  const double contact_speed =
      (right[kPressure] - left[kPressure] + left_mass * left[normal] - right_mass * right[normal]) /
      (left_mass - right_mass);
  const double contact_pressure = left[kPressure] + left_mass * (contact_speed - left[normal]);

  // A loop that only chooses between values can vectorize.
  const bool is_supersonic = int{left_speed >= 0} | int{right_speed <= 0};
  const bool is_left_upwind = int{left_speed >= 0} | (int{right_speed > 0} & int{contact_speed >= 0});
  const GasState upwind = create_state([&](int index) { return is_left_upwind ? left[index] : right[index]; });
  const double speed = is_left_upwind ? left_speed : right_speed;
  const GasState conserved = convert_to_conserved(upwind);
  const GasState upwind_flux = compute_physical_flux(upwind, normal);
  GasState flux =
      create_state([&](int index) { return contact_speed * (speed * conserved[index] - upwind_flux[index]); });
  flux[normal] += speed * contact_pressure;
  flux[kEnergy] += speed * contact_pressure * contact_speed;
  return create_state(
      [&](int index) { return is_supersonic ? upwind_flux[index] : flux[index] / (speed - contact_speed); });
}

template <int Axis>
void compute_axis_fluxes(const Region& region, const Reconstruction& gas, const OutputView& output) {
  region.for_each_face(Axis, [&](const Index& face) {
    const GasState flux = compute_hllc_flux(gas.predict_face_state(shift_index(face, Axis, -1), Axis, 1),
                                            gas.predict_face_state(face, Axis, -1), kVelocity + Axis);
#pragma GCC unroll 4
    for (int index = 0; index < kComponentCount; ++index) output(face, index) = flux[index];
  });
}

}  // namespace

GasState convert_to_conserved(const GasState& primitive) {
  const auto [density, u, v, pressure] = primitive;
  return {density, density * u, density * v, pressure / (kHeatCapacityRatio - 1) + 0.5 * density * (u * u + v * v)};
}

void compute_fluxes(Region& region, const InputView& conserved, double dt, const FluxArrays& fluxes) {
  const Point cell_size = region.get_geometry().cell_size;
  // The flux function of shock_tube.cpp cannot copy code of this file for AVX2.
  const auto compute_all_fluxes = vectorize_kernel([&](Region& /*region*/) {
    const InputView primitive = region.tabulate_cells<Margins{{2, 2}, {2, 2}}>(
        [&](const Index& cell) { return read_primitive(conserved, cell); });
    const Reconstruction gas{primitive,
                             {tabulate_slopes<0>(region, primitive), tabulate_slopes<1>(region, primitive)},
                             {0.5 * dt / cell_size[0], 0.5 * dt / cell_size[1]}};
    compute_axis_fluxes<0>(region, gas, fluxes[0]);
    compute_axis_fluxes<1>(region, gas, fluxes[1]);
  });
  compute_all_fluxes(region);
}

}  // namespace shock_tube
