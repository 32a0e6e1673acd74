// The stage of a kernel: its halo exchange, its compute tasks and its contributions.
#pragma once

#include <vector>

#include "mesh/halo.h"
#include "mesh/index_check.h"
#include "mesh/output_check.h"
#include "mesh/region.h"
#include "mesh/tile_staging.h"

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
  bool allows_uncorrected_fields = false;
  std::vector<PayloadWindow> payload_windows;

 protected:
  /// Calls `function` with a region of the current task that has other `outputs`, and discards its other effects.
  using RegionReplay =
      std::function<void(std::span<const MutableBytes> outputs, const std::function<void(TaskRegion&)>& function)>;

 private:
  virtual void update_region(const PatchStage& stage, TaskContext& task, TaskRegion& region) const = 0;
  /// Declares what update_region accesses beyond its region in the boundary task.
  virtual void declare_boundary_accesses(const PatchStage& /*stage*/, StageBuilder& /*builder*/) const {}
  /// True if update_region assigns every value of its outputs, which then need no zeros.
  [[nodiscard]] virtual bool fills_outputs() const { return false; }
  /// Only for an operation with one output, whose update_region stages its tiles if its region has a TileStaging.
  [[nodiscard]] virtual std::optional<Index> get_tile_shape() const { return std::nullopt; }
  /// Throws Error if the user's code has left a value unwritten that `outputs` depend on.
  virtual void check_outputs(const PatchStage& stage, TaskContext& task, const RegionShape& shape,
                             std::span<const MutableBytes> outputs, std::bitset<3> face_loop_axes,
                             const RegionReplay& replay_region) const;

  [[nodiscard]] static HaloExchange get_exchange(const PatchStage& stage);
  void split_patch(const Program& program);
  [[nodiscard]] std::vector<ByteRange> list_payload_ranges(const PatchStage& stage) const;
  void check_opened_outputs(const PatchStage& stage, const TaskRegion& region) const;
  void declare_compute_task(const PatchStage& stage, StageBuilder& builder, int task_index) const;
  void run_compute_task(const PatchStage& stage, TaskContext& task) const;
  void combine_partial_contributions(const PatchStage& stage, TaskContext& task) const;

  std::vector<Box> boundary_boxes_;
  Box interior_box_;
  TaskType compute_task_ = 0;
  TaskType send_task_ = 0;
  TaskType combine_task_ = 0;
  BlockId partial_contributions_ = 0;
  std::vector<WriteRequirement> write_requirements_;  ///< Of the written_fields.
  // These adapt to the kernel, and change no result.
  mutable SpeculationControl speculation_;
  mutable TileStagingControl tile_staging_;
  mutable OutputCheckSchedule output_checks_;
  mutable std::atomic<ArrayLayout> layout_ = ArrayLayout::kAlignedRows;
};

}  // namespace nudge::mesh
