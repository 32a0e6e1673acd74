#include "euler.h"

#include <algorithm>
#include <cmath>

namespace shock_tube {
namespace {

using nudge::mesh::Index;
using nudge::mesh::InputView;
using nudge::mesh::Point;
using nudge::mesh::shift_index;

/// Van Leer's limiter.
GasState compute_slopes(const GasState& lower, const GasState& center, const GasState& upper) {
  GasState slopes{};
  for (int index = 0; index < kComponentCount; ++index) {
    const double left = center[index] - lower[index];
    const double right = upper[index] - center[index];
    if (left * right > 0) slopes[index] = 2 * left * right / (left + right);
  }
  return slopes;
}

/// The primitive state after dt / 2 at the cell's lower (`side` -1) or upper (`side` 1) face along `face_axis`.
GasState predict_face_state(const InputView& conserved, const Index& cell, int face_axis, int side,
                            const Point& cell_size, double dt) {
  const GasState center = read_primitive(conserved, cell);
  GasState state = center;
  for (int axis = 0; axis < 2; ++axis) {
    const GasState slopes = compute_slopes(read_primitive(conserved, shift_index(cell, axis, -1)), center,
                                           read_primitive(conserved, shift_index(cell, axis, 1)));
    const int normal = kVelocity + axis;
    const double factor = 0.5 * dt / cell_size[axis];
    const double distance = (axis == face_axis ? 0.5 * side : 0) - factor * center[normal];
    for (int index = 0; index < kComponentCount; ++index) state[index] += distance * slopes[index];
    state[kDensity] -= factor * center[kDensity] * slopes[normal];
    state[normal] -= factor * slopes[kPressure] / center[kDensity];
    state[kPressure] -= factor * kHeatCapacityRatio * center[kPressure] * slopes[normal];
  }
  return state;
}

GasState compute_physical_flux(const GasState& primitive, int normal) {
  GasState flux = convert_to_conserved(primitive);
  flux[kEnergy] += primitive[kPressure];
  for (double& value : flux) value *= primitive[normal];
  flux[normal] += primitive[kPressure];
  return flux;
}

GasState compute_hllc_flux(const GasState& left, const GasState& right, int normal) {
  const double sound_speed = std::max(compute_sound_speed(left), compute_sound_speed(right));
  const double left_speed = std::min(left[normal], right[normal]) - sound_speed;
  const double right_speed = std::max(left[normal], right[normal]) + sound_speed;
  if (left_speed >= 0) return compute_physical_flux(left, normal);
  if (right_speed <= 0) return compute_physical_flux(right, normal);

  const double left_mass = left[kDensity] * (left_speed - left[normal]);
  const double right_mass = right[kDensity] * (right_speed - right[normal]);
  const double contact_speed =
      (right[kPressure] - left[kPressure] + left_mass * left[normal] - right_mass * right[normal]) /
      (left_mass - right_mass);
  const double contact_pressure = left[kPressure] + left_mass * (contact_speed - left[normal]);

  const GasState& upwind = contact_speed >= 0 ? left : right;
  const double speed = contact_speed >= 0 ? left_speed : right_speed;
  const GasState conserved = convert_to_conserved(upwind);
  GasState flux = compute_physical_flux(upwind, normal);
  for (int index = 0; index < kComponentCount; ++index) {
    flux[index] = contact_speed * (speed * conserved[index] - flux[index]);
  }
  flux[normal] += speed * contact_pressure;
  flux[kEnergy] += speed * contact_pressure * contact_speed;
  for (double& value : flux) value /= speed - contact_speed;
  return flux;
}

}  // namespace

GasState convert_to_conserved(const GasState& primitive) {
  const auto [density, u, v, pressure] = primitive;
  return {density, density * u, density * v, pressure / (kHeatCapacityRatio - 1) + 0.5 * density * (u * u + v * v)};
}

GasState read_primitive(const InputView& conserved, const Index& cell) {
  const double density = conserved(cell, kDensity);
  const double u = conserved(cell, kMomentum) / density;
  const double v = conserved(cell, kMomentum + 1) / density;
  return {density, u, v, (kHeatCapacityRatio - 1) * (conserved(cell, kEnergy) - 0.5 * density * (u * u + v * v))};
}

double compute_sound_speed(const GasState& primitive) {
  return std::sqrt(kHeatCapacityRatio * primitive[kPressure] / primitive[kDensity]);
}

GasState compute_face_flux(const InputView& conserved, const Index& face, int axis, const Point& cell_size, double dt) {
  return compute_hllc_flux(predict_face_state(conserved, shift_index(face, axis, -1), axis, 1, cell_size, dt),
                           predict_face_state(conserved, face, axis, -1, cell_size, dt), kVelocity + axis);
}

}  // namespace shock_tube
