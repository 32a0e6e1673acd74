// The first stage of an elliptic solve whose plane has FourierModes. Each patch transforms its sources and reduces the
// modes' lines to their ends, the root solves for those, and each patch substitutes them and transforms back.
#pragma once

#include "solvers/elliptic_operation.h"
#include "solvers/fourier_modes.h"

namespace nudge::mesh {

class FourierSolve : public EllipticOperation {
 public:
  using EllipticOperation::EllipticOperation;

 protected:
  /// The stage leaves `solved_block` empty unless it has written the result. Both blocks are empty before it.
  void compile_modes(Program& program, LevelInterpolation interpolation, BlockId amplitudes_block,
                     BlockId solved_block);
  [[nodiscard]] bool has_modes() const { return modes_.has_value(); }
  void declare_mode_tasks(const PatchStage& stage, StageBuilder& builder, bool interpolates_traces) const;

 private:
  struct ModeSetup;

  [[nodiscard]] CachedSetup<ModeSetup> get_mode_setup(const PatchStage& stage, const TaskContext& task,
                                                      std::span<const WallSide> walls) const;
  void reduce_modes(const PatchStage& stage, TaskContext& task) const;
  void solve_mode_ends(const PatchStage& stage, TaskContext& task) const;
  void substitute_modes(const PatchStage& stage, TaskContext& task) const;
  [[nodiscard]] bool keeps_bounds(std::span<const double> ends, const SolutionBounds& bounds) const;

  std::optional<FourierModes> modes_;
  bool is_bounded_across_levels_ = true;
  BlockId amplitudes_block_ = 0;
  BlockId solved_block_ = 0;
  TaskType reduce_task_ = 0;
  TaskType solve_task_ = 0;
  TaskType substitute_task_ = 0;
};

}  // namespace nudge::mesh
