// The direct solve of a plane that has a periodic axis within each patch, such as the toroidal axis of a tokamak. If no
// coefficient varies along that axis, each of its Fourier modes is an independent line along the other axis.
#pragma once

#include "solvers/line_equations.h"

namespace nudge::mesh {

class FourierModes {
 public:
  /// Returns nothing unless `grid` has two axes, of which one is periodic, unrefined and one patch long.
  [[nodiscard]] static std::optional<FourierModes> create_for_grid(const Program& program, const PatchGrid& grid);

  [[nodiscard]] int get_line_axis() const { return line_axis_; }
  /// False if `conductances` vary along the periodic axis, which couples the modes.
  [[nodiscard]] bool are_independent(const Conductances& conductances) const;
  void load_equations(const PatchStage& stage, const Conductances& conductances, const ConstArray& sources,
                      const LineEquations& equations) const;
  /// The orthonormal Hartley transform along the periodic axis, which is its own inverse. Both arrays are dense.
  void transform_values(const ConstArray& input, const MutableArray& output) const;

 private:
  FourierModes(int periodic_axis, int line_axis, int cell_count);

  int periodic_axis_;
  int line_axis_;
  std::vector<std::array<double, 2>> twiddles_;  ///< The cosine and sine of 2 pi k / cell_count.
  std::vector<double> eigenvalues_;              ///< Of minus the second difference, for mode k.
};

}  // namespace nudge::mesh
