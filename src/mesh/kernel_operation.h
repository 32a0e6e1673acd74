// The stage of a kernel: its halo exchange, its compute tasks and its contributions.
#pragma once

#include <vector>

#include "mesh/halo.h"
#include "mesh/index_check.h"
#include "mesh/region.h"

namespace nudge::mesh {

class KernelOperation : public Operation {
 public:
  using Operation::Operation;

  void compile(Program& program) override;
  [[nodiscard]] bool has_tasks(const PatchStage& /*stage*/) const final { return true; }
  /// The halo send unless it was prefetched, the boundary task, the next kernel's halo send and the interior tasks.
  void declare_tasks(const PatchStage& stage, StageBuilder& builder) const final;
  int finish_stage(PatchStage& stage, StageOutcome& outcome) const final;

  TaskKind task_kind = TaskKind::kCompute;
  int interior_task_count = 0;
  std::vector<PayloadWindow> payload_windows;

 private:
  virtual void update_region(const PatchStage& stage, TaskContext& task, TaskRegion& region) const = 0;
  /// Declares what update_region accesses beyond its region in the boundary task.
  virtual void declare_boundary_accesses(const PatchStage& /*stage*/, StageBuilder& /*builder*/) const {}
  /// True if update_region assigns every value of its outputs, which then need no zeros.
  [[nodiscard]] virtual bool fills_outputs() const { return false; }

  [[nodiscard]] static HaloExchange get_exchange(const PatchStage& stage);
  void split_patch(const Program& program);
  [[nodiscard]] const Operation* find_overlapped_agreement(const PatchStage& stage) const;
  void declare_compute_task(const PatchStage& stage, StageBuilder& builder, int task_index) const;
  void run_compute_task(const PatchStage& stage, TaskContext& task) const;
  void combine_partial_contributions(const PatchStage& stage, TaskContext& task) const;

  std::vector<Box> boundary_boxes_;
  Box interior_box_;
  TaskType compute_task_ = 0;
  TaskType send_task_ = 0;
  TaskType combine_task_ = 0;
  BlockId partial_contributions_ = 0;
  // These adapt to the kernel, and change no result.
  mutable SpeculationControl speculation_;
  mutable std::atomic<ArrayLayout> layout_ = ArrayLayout::kAlignedRows;
};

}  // namespace nudge::mesh
