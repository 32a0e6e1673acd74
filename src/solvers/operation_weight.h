// The volume_weight that a solve or a sum applies, or expects in its operands.
#pragma once

#include <span>
#include <string>

#include "mesh/patch_stage.h"
#include "nudge/mesh_solvers.h"
#include "solvers/grid.h"

namespace nudge::mesh {

class OperationWeight {
 public:
  OperationWeight() = default;
  /// Takes the volume_weight of the first field of `operands` that has one. The operation couples the cells of `grid`.
  /// Throws Error if `weighting` is kApply and there is none.
  OperationWeight(const Program& program, std::string operation_name, Weighting weighting, const PatchGrid& grid,
                  std::span<const Operand> operands);

  [[nodiscard]] bool is_applied() const { return field_ && weighting_ == Weighting::kApply; }
  /// True if there is a weight, and the weighting is kCheck.
  [[nodiscard]] bool needs_check() const { return field_ && weighting_ == Weighting::kCheck; }

  /// The field that has the weight, if it is applied or checked.
  [[nodiscard]] std::optional<Field> get_used_field() const {
    return is_applied() || needs_check() ? field_ : std::nullopt;
  }

  /// The weight of each cell of the patch, as a dense array. Like the following functions, it needs a weight.
  [[nodiscard]] std::vector<double> evaluate_cells(const PatchStage& stage) const;
  /// The mean of the weight over each face normal to `axis`, as a dense array.
  [[nodiscard]] std::vector<double> evaluate_faces(const PatchStage& stage, int axis) const;

  /// Returns an axis along which the weight varies in or next to the patch, so that it affects the result. That is a
  /// coupled axis, or a refined one, across which a coarse line meets several fine ones. `weights` is evaluate_cells.
  [[nodiscard]] std::optional<int> find_varying_axis(const PatchStage& stage, std::span<const double> weights) const;
  /// True if `values` / `weights` is constant along all axes on which the weight affects the result, and `weights` is
  /// not. Both have the same extents.
  [[nodiscard]] bool is_included_in(const ConstArray& values, const ConstArray& weights) const;
  /// For a failed check. `operand_names` lists what kApply multiplies.
  [[noreturn]] void throw_weighting_error(const PatchStage& stage, int varying_axis,
                                          std::string_view operand_names) const;

 private:
  [[nodiscard]] const FieldSpec& get_field_spec(const PatchStage& stage) const {
    return stage.program.fields[field_.value().index];
  }

  std::string operation_name_;
  Weighting weighting_ = Weighting::kCheck;
  std::optional<Field> field_;
  Index extents_{};
  AxisSet relevant_axes_;
};

/// Multiplies each element of `values` by that of the dense array `factors`.
void multiply_elements(std::span<const double> factors, const MutableArray& values);

}  // namespace nudge::mesh
