// add_flux_update: a kernel that applies the divergence of the user's fluxes, and its flux correction.
#pragma once

#include <memory>
#include <optional>

#include "mesh/operation.h"

namespace nudge::mesh {

/// output = (1 - weight) state + weight (input - dt div flux).
struct FluxStage {
  Field state;
  Field input;
  Field output;
  double weight = 1;
};

/// A field holds `weight` times the change that the fluxes of `update` have made to its output.
struct FluxTerm {
  const Operation* update = nullptr;
  double weight = 1;
};

/// Empty unless `operation` is a flux update.
[[nodiscard]] std::optional<FluxStage> find_flux_stage(const Operation& operation);
[[nodiscard]] bool is_flux_update_correction(const Operation& operation);
/// Corrects `output` for all `terms` at once.
[[nodiscard]] std::unique_ptr<Operation> create_flux_update_correction(const Program& program, Field output,
                                                                       std::vector<FluxTerm> terms);

}  // namespace nudge::mesh
