// The stages of a subcycle keep the sign of a component that has only one sign in a patch, such as a density. A field
// need not declare that, so a smooth change of sign can enter the patch, and each repair is then of second order.
// See journal/bugs/mesh/subcycled-stages-undershoot.md.
#pragma once

#include <bitset>
#include <span>
#include <vector>

#include "mesh/transfer.h"

namespace nudge::mesh {

/// False for a field that has bounds of its own, or must stay linear in its data.
[[nodiscard]] inline bool needs_sign_limits(const FieldSpec& field) {
  return !field.is_admissible && field.prolongation != Prolongation::kQuadratic;
}

/// Moves the part of a flux correction that has changed the sign of a cell to nearby cells that can take it.
/// That keeps the weighted integrals, and linear relations. A component moves only along its `axes`, those of its
/// corrected fluxes, so that grid lines without a flux between them keep their integrals. Both arrays have the patch's
/// cells by component.
///
/// What those cells cannot take stays in its cell, unless `rejected_shares` is given. That then gets the removed share
/// of the correction of each value, or no elements if nothing was removed.
void redistribute_correction(const FieldSpec& field, const PatchGeometry& geometry,
                             std::span<const std::bitset<3>> axes, const double* uncorrected, double* corrected,
                             std::vector<double>* rejected_shares = nullptr);

/// Limits the extrapolation of a patch's `stage` from its `base` at a front.
class ExtrapolationLimiter {
 public:
  ExtrapolationLimiter(const FieldSpec& field, const InputView& base, const InputView& stage)
      : field_(field), base_(base), stage_(stage) {}

  /// Moves the extrapolated `values` of `cell` toward the stage, as far as their signs need. Components that may be
  /// related move by the same share.
  void limit_cell(const Index& cell, std::span<double> values);

 private:
  /// The share of the change from the stage to `value` that keeps the sign.
  [[nodiscard]] double compute_share(const Index& cell, int component, double value);

  const FieldSpec& field_;
  InputView base_;
  InputView stage_;
  std::vector<int> signs_;         ///< Of the base. Empty until a cell needs it.
  std::vector<bool> is_separate_;  ///< Likewise.
};

}  // namespace nudge::mesh
