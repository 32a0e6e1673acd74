// The arithmetic of a flux update: output = (1 - weight) state + weight (input - dt div flux).
#pragma once

#include <array>

#include "mesh/transfer.h"

namespace nudge::mesh {

/// By axis.
using FluxViews = std::array<InputView, 3>;

/// `dt` over the weighted cell size along axis 0, for the cells of `box`. Valid until this thread's next call.
[[nodiscard]] InputView compute_divergence_factors(const FieldSpec& field, const PatchGeometry& geometry, double dt,
                                                   const Box& box);

/// The arrays of one task.
struct Divergence {
  /// Sets `box` of the output. `fluxes` and `factors` need to cover only that.
  void apply_fluxes(const Box& box, const FluxViews& fluxes, const InputView& factors) const;

  const FieldSpec& field;
  const PatchGeometry& geometry;
  double dt = 0;
  double weight = 1;
  InputView state;
  InputView input;
  OutputView output;
};

}  // namespace nudge::mesh
