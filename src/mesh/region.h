// The Region objects that user code receives.
#pragma once

#include <span>
#include <vector>

#include "mesh/patch_stage.h"

namespace nudge::mesh {

/// What the regions of kernels and of the initializer share.
class PatchRegion : public StageGlobals<Region, TaskContext> {
 public:
  PatchRegion(const PatchStage& stage, const Operation& operation, const TaskContext* task, int task_index);

  [[nodiscard]] const PatchGeometry& get_geometry() const final { return geometry_; }
  [[nodiscard]] std::span<const Box> get_boxes() const final;
  [[nodiscard]] int get_task_index() const final { return task_index_; }
  [[nodiscard]] double get_step_fraction() const final;

 protected:
  ~PatchRegion() = default;

  /// Returns `view` of `field` with its indices checked against this region's access rule.
  template <typename Value>
  [[nodiscard]] ArrayView<Value> attach_checks(ArrayView<Value> view, Field field) const;

  /// Throws Error unless `declared` holds `field`.
  [[nodiscard]] const FieldSpec& check_field(const std::vector<Field>& declared, const char* declaration,
                                             Field field) const;

 private:
  PatchGeometry geometry_;
  int task_index_;
  Box interior_slab_;
};

/// The region of one task of a kernel, or of the refinement criterion.
class TaskRegion final : public PatchRegion {
 public:
  /// `padded_views` is empty, or has the operation's halo_fields with ghost cells. `contributions` holds the elements
  /// of its contributed_reductions, in order.
  TaskRegion(const PatchStage& stage, const Operation& operation, TaskContext& task, int task_index,
             std::span<const InputView> padded_views, std::span<double> contributions)
      : PatchRegion(stage, operation, &task, task_index),
        task_(task),
        padded_views_(padded_views),
        contributions_(contributions) {}

  [[nodiscard]] InputView read(Field field) const override;
  [[nodiscard]] OutputView write(Field field) override;
  void contribute(Reduction reduction, double value, int index) override;
  [[nodiscard]] ConstBytes read_payload() const override;
  [[nodiscard]] MutableBytes write_payload(ByteRange range) override;
  MutableBytes create_payload(std::uint64_t size_bytes) override;

 private:
  TaskContext& task_;
  std::span<const InputView> padded_views_;
  std::span<double> contributions_;
};

/// Creates the persistent fields of `patch` and calls the initializer. `stage` describes that patch, and gets the size
/// of a payload that is created.
void run_initializer(PatchStage& stage, PatchEditor& patch);

[[nodiscard]] double get_identity(ReductionOperator op);
/// Treats NaN and signed zeros as the core's reductions do.
[[nodiscard]] double combine_values(ReductionOperator op, double left, double right);

}  // namespace nudge::mesh
