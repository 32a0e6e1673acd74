#include "mesh/divergence.h"

#include "mesh/vector_loops.h"
#include "mesh/volume_weights.h"

namespace nudge::mesh {
namespace {

/// The arrays start at the lower corner of a box.
struct DivergenceArrays {
  ArrayExtents extents;
  double weight;
  double y_ratio;  ///< The cell size along axis 0, over that along this axis.
  double z_ratio;
  StridedPointer<const double> factors;  ///< dt over the weighted cell size along axis 0.
  StridedPointer<const double> state;
  StridedPointer<const double> input;
  StridedPointer<const double> x_flux;
  StridedPointer<const double> y_flux;
  StridedPointer<const double> z_flux;
  std::ptrdiff_t z_stride;  ///< 0 in 2D.
  StridedPointer<double> output;
};

template <typename Lanes>
struct [[gnu::packed, gnu::may_alias]] Unaligned {
  Lanes lanes;
};

/// Computes `Lanes`, a double or a vector of them, at a time. The last vector of a row may overlap the one before.
template <typename Lanes, int LaneCount>
[[gnu::always_inline]] inline void apply_in_lanes(const DivergenceArrays arrays) {
  const std::ptrdiff_t last = arrays.extents.row_size - LaneCount;
  for (int component = 0; component < arrays.extents.component_count; ++component) {
    for (int k = 0; k < arrays.extents.plane_count; ++k) {
      for (int j = 0; j < arrays.extents.row_count; ++j) {
        const double* factors = arrays.factors.get_row(j, k, 0);
        const double* state = arrays.state.get_row(j, k, component);
        const double* input = arrays.input.get_row(j, k, component);
        const double* x = arrays.x_flux.get_row(j, k, component);
        const double* y = arrays.y_flux.get_row(j, k, component);
        const double* z = arrays.z_flux.get_row(j, k, component);
        const double* upper_y = y + arrays.y_flux.row_stride;
        const double* upper_z = z + arrays.z_stride;
        double* output = arrays.output.get_row(j, k, component);
        const auto apply_at = [&](std::ptrdiff_t i) __attribute__((always_inline)) {
          const auto at = [i](const double* row) __attribute__((always_inline)) {
            return reinterpret_cast<const Unaligned<Lanes>*>(row + i);
          };
          const Lanes inflow = (at(x)->lanes - at(x + 1)->lanes) +
                               (at(y)->lanes - at(upper_y)->lanes) * arrays.y_ratio +
                               (at(z)->lanes - at(upper_z)->lanes) * arrays.z_ratio;
          reinterpret_cast<Unaligned<Lanes>*>(output + i)->lanes =
              (1 - arrays.weight) * at(state)->lanes + arrays.weight * (at(input)->lanes + at(factors)->lanes * inflow);
        };
        std::ptrdiff_t i = 0;
        for (; i <= last; i += LaneCount) apply_at(i);
        if (i < arrays.extents.row_size) apply_at(last);
      }
    }
  }
}

NUDGE_VECTOR_LOOPS void apply_arrays(const DivergenceArrays& arrays) {
  using FourLanes [[gnu::vector_size(4 * sizeof(double))]] = double;
#ifdef __x86_64__
  // Without AVX-512, g++ would move such a vector through the stack.
  using EightLanes [[gnu::vector_size(8 * sizeof(double))]] = double;
  if (arrays.extents.row_size >= 8 && __builtin_cpu_supports("avx512f")) return apply_in_lanes<EightLanes, 8>(arrays);
#endif
  arrays.extents.row_size >= 4 ? apply_in_lanes<FourLanes, 4>(arrays) : apply_in_lanes<double, 1>(arrays);
}

}  // namespace

InputView compute_divergence_factors(const FieldSpec& field, const PatchGeometry& geometry, double dt, const Box& box) {
  thread_local std::vector<double> factors;
  const double size = geometry.cell_size[0];
  if (!field.volume_weight) {
    factors.assign(box.upper[0], dt / size);
    return {factors.data()};
  }
  const OutputView view = tabulate_volume_weights(field, geometry, box, factors);
  for (double& factor : factors) factor = dt / (size * factor);
  return make_input_view(view);
}

void Divergence::apply_fluxes(const Box& box, const FluxViews& fluxes, const InputView& factors) const {
  const Point& size = geometry.cell_size;
  const Index& lower = box.lower;
  apply_arrays({.extents = {field, box},
                .weight = weight,
                .y_ratio = size[0] / size[1],
                .z_ratio = size[0] / size[2],
                .factors = {factors, lower},
                .state = {state, lower},
                .input = {input, lower},
                .x_flux = {fluxes[0], lower},
                .y_flux = {fluxes[1], lower},
                .z_flux = {fluxes[field.dimension_count - 1], lower},
                .z_stride = fluxes[2].strides[2],
                .output = {output, lower}});
}

}  // namespace nudge::mesh
