// The volume_weight of a field in transfers between levels. See journal/bugs/mesh/volume-weight-between-levels.md.
#pragma once

#include <array>
#include <vector>

#include "mesh/transfer.h"

namespace nudge::mesh {

/// Evaluates the volume_weight of the cells in `box` into `storage`. The result is for get_address alone, and has a
/// stride of 0 along axis 1 or 2 if that is not among the volume_weight_axes. Throws Error if the weight varies along
/// such an axis.
[[nodiscard]] OutputView tabulate_volume_weights(const FieldSpec& field, const PatchGeometry& geometry, const Box& box,
                                                 std::vector<double>& storage);

/// One value for each fine cell of a coarse cell, in memory order.
using ChildValues = std::array<double, 8>;

/// The volume weights of the fine cells of one coarse cell.
class ChildWeights {
 public:
  /// `geometry` has the coarse resolution. `fine_weights` is a result of tabulate_child_weights that covers `cell`.
  ChildWeights(const FieldSpec& field, const PatchGeometry& geometry, const OutputView& fine_weights,
               const Index& cell);

  [[nodiscard]] double compute_mean(const ChildValues& values) const;
  /// The weight of the coarse cell over the mean of its children's: the factor by which a conservative refinement
  /// changes a constant field. Throws Error if it differs from 1 by more than `tolerance`.
  [[nodiscard]] double compute_refinement_factor(double tolerance) const;

 private:
  const FieldSpec& field_;
  const PatchGeometry& geometry_;
  Index cell_;
  int count_ = 0;
  ChildValues weights_{};
  double total_weight_ = 0;
};

/// As tabulate_volume_weights, for the children of the coarse cells `box`. `geometry` has the coarse resolution. Valid
/// until this thread's next call, and empty without a volume_weight.
[[nodiscard]] OutputView tabulate_child_weights(const FieldSpec& field, const PatchGeometry& geometry, const Box& box);

/// The relative amount by which a regrid may rescale the patch `values`, or 0 without a volume_weight. A smooth factor
/// at cell centers needs a second-order amount, which is no error as long as the values vary by more.
[[nodiscard]] double compute_rescaling_tolerance(const FieldSpec& field, const InputView& values);

/// The fine cells of the coarse cells `box`.
[[nodiscard]] Box refine_box(const FieldSpec& field, Box box);

/// As restrict_values, with the field's volume_weight if it has one. `geometry` is that of `source`.
/// If `conserves_integral`, each mean is divided by its refinement factor.
void restrict_weighted_values(const FieldSpec& field, const PatchGeometry& geometry, const InputView& source,
                              const OutputView& target, const Box& box, bool conserves_integral);

/// The geometry with the same lower corner and twice the resolution if `is_finer`, else half of it.
[[nodiscard]] PatchGeometry rescale_geometry(const FieldSpec& field, PatchGeometry geometry, bool is_finer);

}  // namespace nudge::mesh
