// The finite-volume form of a u - div(b grad u) = f on one patch. The equation of a cell, times its volume, is
//   mass u + sum over its faces of conductance (u - u_neighbor) = source.
#pragma once

#include <cmath>

#include "solvers/collective_operation.h"
#include "solvers/operation_weight.h"

namespace nudge::mesh {

/// Added to a conductance that may be zero before dividing by it.
inline constexpr double kNegligibleConductance = std::numeric_limits<double>::min();

[[nodiscard]] inline double combine_in_series(double first, double second) {
  const double sum = first + second;
  const double product = first * second;
  if (std::isnormal(product)) return product / sum;
  return sum == 0 ? 0 : first * (second / sum);
}

/// A view of the coefficients at one multigrid level. A face on a side of the patch holds the conductance from the
/// cell's center to that face, until it is connected to a neighbor. Beyond a wall, u_neighbor is 0.
struct Conductances {
  /// Takes count_values elements from the front of `storage`.
  Conductances(const PatchGrid& level_grid, bool is_coarse, std::span<double>& storage);
  [[nodiscard]] static std::size_t count_values(const PatchGrid& grid, bool is_coarse);

  PatchGrid grid;
  MutableArray masses;
  std::array<MutableArray, 3> faces;
  /// On a coarse level: by axis, the resistance from a cell's center to those of its children.
  std::array<MutableArray, 3> child_resistances;
};

/// Sets each element of `coarse` to the sum of its children in `fine`.
void sum_children(const ConstArray& fine, const MutableArray& coarse);
/// Combines conductances in parallel across an axis, and then in series along it.
void coarsen_conductances(const Conductances& fine, const Conductances& coarse);

/// Each cell's mass plus the conductances of its walls: the operator applied to 1.
[[nodiscard]] std::vector<double> compute_row_sums(const PatchStage& stage, const Conductances& level);

/// For a task with declare_contributions.
void contribute_cycle_count(const PatchStage& stage, TaskContext& task, std::uint32_t cycle_count);

/// An operation that solves an EllipticProblem.
class EllipticOperation : public CollectiveOperation {
 public:
  EllipticOperation(Program& program, std::string operation_name, const EllipticProblem& problem);

 protected:
  [[nodiscard]] const EllipticProblem& get_problem() const { return problem_; }
  /// The volume_weight of each cell, or nothing unless it is applied.
  [[nodiscard]] std::vector<double> evaluate_applied_weights(const PatchStage& stage) const {
    return weight_.is_applied() ? weight_.evaluate_cells(stage) : std::vector<double>();
  }
  /// Evaluates the operands, without the wall conditions.
  void discretize_problem(const PatchStage& stage, const TaskContext& task, const Conductances& conductances,
                          const MutableArray& sources) const;
  /// Sets the conductances of the walls, and adds their inhomogeneous terms to `sources`.
  void apply_wall_conditions(const PatchStage& stage, const Conductances& conductances,
                             const MutableArray& sources) const;

 private:
  [[nodiscard]] const Operand& get_b(int axis) const;
  [[nodiscard]] bool is_b_on_cells(const Program& program, int axis) const;
  /// Throws Error unless the volume_weight has no effect on the patch, or is found in `masses` and b.
  void check_volume_weight(const PatchStage& stage, const TaskContext& task, const ConstArray& masses) const;

  EllipticProblem problem_;
  OperationWeight weight_;
};

}  // namespace nudge::mesh
