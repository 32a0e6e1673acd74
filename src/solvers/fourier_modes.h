// A plane that has a periodic axis within each patch, such as the toroidal axis of a tokamak. If no coefficient varies
// along that axis, each of its Fourier modes is an independent line along the other axis.
#pragma once

#include "solvers/conducting_lines.h"
#include "solvers/hartley_transform.h"

namespace nudge::mesh {

class FourierModes {
 public:
  /// Returns nothing unless `grid` has two axes, of which one is periodic, unrefined and one patch long.
  [[nodiscard]] static std::optional<FourierModes> create_for_grid(const Program& program, const PatchGrid& grid,
                                                                   bool is_spectral);

  /// Of the modes' lines. Their inner axis is the periodic one.
  [[nodiscard]] const LineLayout& get_layout() const { return layout_; }
  /// False if `conductances` vary along the periodic axis, which couples the modes.
  [[nodiscard]] bool are_independent(const Conductances& conductances) const;
  void load_lines(const PatchStage& stage, const Conductances& conductances, ConductingLines& lines) const;
  /// Turns values into amplitudes, or amplitudes into values.
  void transform_values(const ConstArray& input, const MutableArray& output) const {
    transform_.transform_lines(layout_.inner_axis, input, output);
  }

 private:
  FourierModes(const LineLayout& layout, bool is_spectral);

  LineLayout layout_;
  HartleyTransform transform_;
  std::vector<double> eigenvalues_;  ///< By mode: of minus the second derivative, times the square of the cell size.
};

}  // namespace nudge::mesh
