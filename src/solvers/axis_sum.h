// Sums over lines, surfaces or volumes, in two tasks per patch and one round trip.
#pragma once

#include "solvers/collective_operation.h"
#include "solvers/operation_weight.h"
#include "solvers/profile_tiles.h"

namespace nudge::mesh {

class AxisSumOperation final : public CollectiveOperation {
 public:
  AxisSumOperation(Program& program, std::string operation_name, const AxisSum& sum);

  void compile(Program& program) override;
  void declare_tasks(const PatchStage& stage, StageBuilder& builder) const override;

 private:
  /// Multiplies `weights` by the volume_weight, or throws Error if they need it and are not found to contain it.
  void include_volume_weight(const PatchStage& stage, const MutableArray& weights) const;
  void sum_patch(const PatchStage& stage, TaskContext& task) const;
  /// The result in the cells of the profile of `patch`, whose tile is `tile`.
  void append_results(const ProfileTile& tile, PatchId patch, std::vector<double>& results) const;
  void answer_sums(const PatchStage& stage, TaskContext& task) const;
  void write_result(const PatchStage& stage, TaskContext& task) const;

  AxisSum sum_;
  OperationWeight volume_weight_;
  LevelInterpolation interpolation_ = LevelInterpolation::kLimited;
  BlockId records_block_ = 0;  ///< Those of the earlier members of the batch.
  TaskType sum_task_ = 0;
  TaskType answer_task_ = 0;
  TaskType write_task_ = 0;
};

}  // namespace nudge::mesh
