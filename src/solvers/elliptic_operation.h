// Turns the operands of an EllipticProblem into the Conductances and the sources of a patch.
#pragma once

#include "solvers/collective_operation.h"
#include "solvers/conductances.h"
#include "solvers/operation_weight.h"
#include "solvers/setup_cache.h"

namespace nudge::mesh {

/// For a task with declare_contributions.
void contribute_cycle_count(const PatchStage& stage, TaskContext& task, std::uint32_t cycle_count);

/// A side of a patch that lies on a wall.
struct WallSide {
  int axis = 0;
  bool is_upper = false;
  std::vector<WallCondition> conditions;  ///< See list_wall_conditions.
};

/// What the sources need of the operator.
struct SourceFactors {
  std::vector<double> volume_weights;                  ///< Empty unless they are applied.
  std::vector<std::vector<double>> wall_conductances;  ///< By WallSide: from each cell to its ghost cell.
};

/// An operation that solves an EllipticProblem.
class EllipticOperation : public CollectiveOperation {
 public:
  EllipticOperation(Program& program, std::string operation_name, const EllipticProblem& problem);

  /// Shared by all solves of the program.
  [[nodiscard]] SetupCache& get_cache() const { return *cache_; }

 protected:
  [[nodiscard]] const EllipticProblem& get_problem() const { return problem_; }

  [[noreturn]] void throw_spectral_error() const;

  [[nodiscard]] std::vector<WallSide> evaluate_walls(const PatchStage& stage, const TaskContext& task) const;
  /// Returns all that discretize_operator depends on, as the key of a setup.
  [[nodiscard]] ArrayPacker describe_operator(const PatchStage& stage, const TaskContext& task,
                                              std::span<const WallSide> walls) const;
  /// Sets all of `conductances` from a, b and the slopes of `walls`.
  [[nodiscard]] SourceFactors discretize_operator(const PatchStage& stage, const TaskContext& task,
                                                  std::span<const WallSide> walls,
                                                  const Conductances& conductances) const;
  /// Sets `sources` to the integral of f over each cell.
  void load_sources(const PatchStage& stage, const TaskContext& task, const SourceFactors& factors,
                    const MutableArray& sources) const;
  /// Adds the inhomogeneous terms of `walls` to `sources`.
  static void add_wall_sources(std::span<const WallSide> walls, const SourceFactors& factors,
                               const MutableArray& sources);

 private:
  [[nodiscard]] const Operand& get_b(int axis) const;
  [[nodiscard]] bool is_b_on_cells(const Program& program, int axis) const;
  void discretize_b(const PatchStage& stage, const TaskContext& task, const Conductances& conductances) const;
  /// Throws Error unless the volume_weight has no effect on the patch, or is found in `masses` and b.
  void check_volume_weight(const PatchStage& stage, const TaskContext& task, const ConstArray& masses) const;

  EllipticProblem problem_;
  OperationWeight weight_;
  std::shared_ptr<SetupCache> cache_ = std::make_shared<SetupCache>();
};

}  // namespace nudge::mesh
