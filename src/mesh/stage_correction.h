// The flux correction of a substep follows its last stage. Until then each Runge-Kutta stage has a provisional one, or
// the method would be of first order in dt.
// See journal/bugs/mesh/subcycle-first-order-stages.md.
//
// Both levels evaluate their first stage at the same time, so the difference of those fluxes is the one that space
// causes. Each later stage gets the same difference, times its own factor. The corrected fluxes replace the patch's
// own, so the final correction adds only what remains.
//
// At a front, that difference is wrong for a later stage. So unless the fields have Prolongation::kQuadratic, it may
// not take a cell beyond the corrected first stage. See journal/bugs/mesh/stage-correction-loses-positivity.md.
#pragma once

#include "mesh/flux_update.h"

namespace nudge::mesh {

class StageCorrection final : public Operation {
 public:
  /// Follows the flux `update`. `first_update` is the first stage of its method, and may be `update`.
  StageCorrection(const Program& program, const Operation& update, const Operation& first_update);

  void compile(Program& program) override;
  [[nodiscard]] bool has_tasks(const PatchStage& stage) const override;
  void declare_tasks(const PatchStage& stage, StageBuilder& builder) const override;
  [[nodiscard]] bool can_prefetch() const override { return false; }

 private:
  [[nodiscard]] bool is_first_stage() const { return &update_ == &first_update_; }
  /// As get_flux_role, for the messages of this substep.
  [[nodiscard]] FluxRole get_role(const PatchStage& stage, const Link& link) const;
  [[nodiscard]] bool has_role(const PatchStage& stage, FluxRole role) const;
  [[nodiscard]] MessageChannel get_channel(const PatchStage& stage) const {
    return {index, stage.get_cursor().get_branch_sequence(), stage.get_substep_time()};
  }
  void send_fluxes(const PatchStage& stage, TaskContext& task) const;
  void store_differences(const PatchStage& stage, TaskContext& task) const;
  /// By cell beside a corrected face: the share of `ratio` times the differences that keeps it within its bounds. Valid
  /// until this thread's next call.
  [[nodiscard]] OutputView compute_shares(const PatchStage& stage, const TaskContext& task, double ratio) const;
  void apply_differences(const PatchStage& stage, TaskContext& task) const;

  const Operation& update_;
  const Operation& first_update_;
  FluxStage stage_;
  std::vector<FieldSpec> fluxes_;
  bool is_bounded_ = true;
  TaskType send_task_ = 0;
  TaskType apply_task_ = 0;
};

}  // namespace nudge::mesh
