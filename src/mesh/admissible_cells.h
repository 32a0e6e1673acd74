// Finds and repairs the cells that a flux correction has made inadmissible.
#pragma once

#include <span>
#include <vector>

#include "mesh/transfer.h"

namespace nudge::mesh {

/// The values of some cells of `state` before a change. A thread has one at a time.
class SavedCells {
 public:
  SavedCells(const FieldSpec& field, const OutputView& state);

  /// Boxes may overlap.
  void save_box(const Box& box);
  /// The saved cells that were admissible and no longer are, in ascending order.
  [[nodiscard]] std::vector<Index> list_invalidated_cells() const;
  /// `cells` are in ascending order.
  void restore_cells(std::span<const Index> cells) const;

 private:
  /// Calls function(cell, saved), where `saved` views the cell's box.
  template <typename Function>
  void for_each_cell(const Function& function) const;

  const FieldSpec& field_;
  const OutputView& state_;
  static thread_local std::vector<Box> boxes_;
  static thread_local std::vector<double> values_;
};

/// Sets the smallest box around `cell` whose weighted mean is admissible to that mean. Its radius is 0 or a power of 2.
/// Returns false, and changes nothing, if not even the mean of the patch is admissible.
[[nodiscard]] bool mix_until_admissible(const FieldSpec& field, const PatchGeometry& geometry, const OutputView& state,
                                        const Index& cell);

/// Throws Error if one of `cells`, for which mix_until_admissible has failed, is still inadmissible.
void check_unrepaired_cells(const FieldSpec& field, const PatchGeometry& geometry, const InputView& state,
                            std::span<const Index> cells);

}  // namespace nudge::mesh
