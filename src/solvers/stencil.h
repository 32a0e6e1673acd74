// The operator of one patch at one multigrid level, in the layout of the inner loops.
#pragma once

#include "solvers/conductances.h"

namespace nudge::mesh {

/// A view of packed coefficients. Each row of cells has its coefficients side by side, and equal rows share them. So
/// coefficients that vary only along axis 0 cost almost no memory traffic.
class Stencil {
 public:
  struct RowHeader {
    std::uint64_t offset = 0;  ///< Of its coefficients.
    /// These cells have equal coefficients, which the loops keep in registers. Multiples of 2 * kLaneCount.
    std::int32_t uniform_begin = 0;
    std::int32_t uniform_end = 0;
  };

  static void pack_stencil(const Conductances& conductances, ArrayPacker& packer);
  Stencil(const PatchGrid& grid, ArrayUnpacker& unpacker);

  /// Red-black Gauss-Seidel sweeps, which leave the ghost cells of `values` as they are.
  void smooth_values(const ConstArray& sources, const MutableArray& values, int sweep_count) const;
  /// `values` has ghost cells.
  void apply_operator(const ConstArray& values, const MutableArray& image) const;
  /// The sum of the squares of `values` times their diagonals.
  [[nodiscard]] double sum_diagonal_squares(const ConstArray& values) const;
  /// Interpolates `values` of this coarse level, with ghost cells, so that the flux through each face is continuous.
  void prolong_values(const ConstArray& values, const MutableArray& fine) const;

 private:
  /// Calls function(get_row) with the widest vectors. get_row(start) returns the coefficients of a row.
  template <typename Function>
  void visit_level(const ConstArray& values, const Function& function) const;
  /// Calls function(row, start) for each row.
  template <typename Function>
  void visit_rows(const ConstArray& values, const Function& function) const;

  PatchGrid grid_;
  std::span<const RowHeader> row_headers_;
  std::span<const double> coefficients_;
};

}  // namespace nudge::mesh
