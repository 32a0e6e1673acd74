// The Region objects that user code receives.
#pragma once

#include <bitset>
#include <memory>
#include <span>
#include <vector>

#include "mesh/patch_stage.h"

namespace nudge::mesh {

class TileStaging;

/// The cells of one task.
struct RegionShape {
  std::span<const Box> boxes;
  Box interior_box;  ///< See AccessRule.
  int task_index = 0;
};

[[nodiscard]] inline bool is_in_shape(const FieldSpec& field, const RegionShape& shape, Index index) {
  if (field.face_axis)
    index[*field.face_axis] = std::min(index[*field.face_axis], field.owned_box.upper[*field.face_axis] - 2);
  return std::ranges::any_of(shape.boxes, [&](const Box& box) { return box.contains_index(index); });
}

[[nodiscard]] inline RegionShape get_whole_patch(const PatchStage& stage) {
  return {{&stage.program.topology.get_cell_box(), 1}};
}

/// What the regions of kernels and of the initializer share.
class PatchRegion : public StageGlobals<Region, TaskContext> {
 public:
  PatchRegion(const PatchStage& stage, const Operation& operation, const TaskContext* task, const RegionShape& shape)
      : StageGlobals(stage, operation, task), geometry_(stage.get_geometry()), shape_(shape) {}

  [[nodiscard]] const PatchGeometry& get_geometry() const final { return geometry_; }
  [[nodiscard]] std::span<const Box> get_boxes() const final { return shape_.boxes; }
  [[nodiscard]] int get_task_index() const final { return shape_.task_index; }
  [[nodiscard]] double get_step_fraction() const final;
  [[nodiscard]] double get_substep_start() const final;
  [[nodiscard]] InputView read_component(Field field, int component) const final;
  [[nodiscard]] const double* read_array(Field field) const final;
  [[nodiscard]] double* write_array(Field field) final;
  /// `field` must have passed read or write.
  [[nodiscard]] const FieldSpec& get_field_spec(Field field) const { return get_stage().program.fields[field.index]; }
  /// True if read_array had to copy a field, which ArrayLayout::kDense would have avoided.
  [[nodiscard]] bool has_copied_array() const { return has_copied_array_; }

  /// Makes the loops visit only `box`, which is a part of the region, with all its faces. It must stay valid.
  /// See set_flux_axis. Invalidates the results of tabulate_cells.
  void select_flux_box(const Box& box, int axis, int known_face_axis) {
    shape_.boxes = {&box, 1};
    set_flux_axis(axis, known_face_axis);
    table_count_ = 0;
  }
  using Region::has_run_loop;
  using Region::kAllAxes;
  using Region::set_speculative;

 protected:
  ~PatchRegion() = default;

  /// Returns `view` of `field` with its indices checked against this region's access rule. With a `component`,
  /// the view has only that.
  template <typename Value>
  [[nodiscard]] ArrayView<Value> attach_checks(ArrayView<Value> view, Field field,
                                               std::optional<int> component = {}) const;

  /// Throws Error unless `declared` holds `field`.
  [[nodiscard]] const FieldSpec& check_field(const std::vector<Field>& declared, const char* declaration,
                                             Field field) const;

 private:
  void check_whole_patch() const;
  [[nodiscard]] CellTable allocate_table(const Margins& margins, int component_count) const final;

  mutable std::size_t table_count_ = 0;
  mutable bool has_copied_array_ = false;
  PatchGeometry geometry_;
  RegionShape shape_;
};

/// The region of one task of a kernel, or of the refinement criterion.
class TaskRegion final : public PatchRegion {
 public:
  /// `padded_views` is empty, or has the operation's halo_fields with ghost cells. `outputs` has its written_fields,
  /// and `contributions` the elements of its contributed_reductions, in order.
  TaskRegion(const PatchStage& stage, const Operation& operation, TaskContext& task, const RegionShape& shape,
             std::span<const InputView> padded_views, std::span<const MutableBytes> outputs = {},
             std::span<double> contributions = {})
      : PatchRegion(stage, operation, &task, shape),
        task_(task),
        padded_views_(padded_views),
        outputs_(outputs),
        contributions_(contributions) {}

  [[nodiscard]] InputView read(Field field) const override;
  [[nodiscard]] OutputView write(Field field) override;
  void contribute(Reduction reduction, double value, int index) override;
  [[nodiscard]] ConstBytes read_payload() const override;
  [[nodiscard]] MutableBytes write_payload(ByteRange range) override;
  MutableBytes create_payload(std::uint64_t size_bytes) override;
  /// Makes read return the results of copy_with_margins.
  void enable_input_margins() { input_copies_.resize(get_stage().program.fields.size()); }
  /// For a region whose `padded_views` are those of `staging`.
  void set_tile_staging(TileStaging* staging) { tile_staging_ = staging; }
  /// Null if the views have the whole patch.
  [[nodiscard]] TileStaging* get_tile_staging() const { return tile_staging_; }
  /// True if write was called for the written field number `slot`.
  [[nodiscard]] bool has_opened_output(std::size_t slot) const { return is_output_opened_[slot]; }

 private:
  struct InputCopy {
    std::unique_ptr<double[]> storage;
    InputView view;
  };

  mutable std::vector<InputCopy> input_copies_;  ///< By field index. Empty without enable_input_margins.
  TaskContext& task_;
  std::span<const InputView> padded_views_;
  std::span<const MutableBytes> outputs_;
  std::span<double> contributions_;
  std::bitset<kMaxFieldCount> is_output_opened_;
  TileStaging* tile_staging_ = nullptr;
};

/// Creates the persistent fields of `patch` and calls the initializer. `stage` describes that patch, and gets the size
/// of a payload that is created.
void run_initializer(PatchStage& stage, PatchEditor& patch);
/// Calls `function` with access in place to the persistent fields of `patch`.
void edit_new_patch(PatchStage& stage, PatchEditor& patch, const KernelFunction& function);

}  // namespace nudge::mesh
