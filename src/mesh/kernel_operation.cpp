#include "mesh/kernel_operation.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cstring>

#include "mesh/halo.h"
#include "mesh/halo_prefetch.h"
#include "mesh/regrid_walls.h"

namespace nudge::mesh {
namespace {

constexpr int kMaxInteriorTaskCount = 1'000'000;

class FunctionKernel final : public KernelOperation {
 public:
  FunctionKernel(std::string kernel_name, KernelFunction function)
      : KernelOperation(std::move(kernel_name)), function_(std::move(function)) {}

 private:
  void update_region(const PatchStage& /*stage*/, TaskContext& /*task*/, TaskRegion& region) const override {
    function_(region);
  }

  KernelFunction function_;
};

/// The depth of the boundary task's cells: all those from which any halo is computed.
int compute_boundary_width(const Program& program) {
  int width = 0;
  for (const FieldSpec& field : program.fields) width = std::max(width, get_send_depth(program.topology, field));
  return width;
}

/// The `index`-th of `count` slabs of `box` along `axis`.
Box get_slab(Box box, int axis, std::int64_t index, std::int64_t count) {
  const int lower = box.lower[axis];
  const int extent = box.get_extent(axis);
  box.lower[axis] = lower + static_cast<int>(extent * index / count);
  box.upper[axis] = lower + static_cast<int>(extent * (index + 1) / count);
  return box;
}

/// Where one task of a split kernel leaves its contributions.
ByteRange get_partial_range(const PatchStage& stage, std::uint64_t task_index) {
  const std::uint64_t size_bytes = count_contributed_values(stage) * sizeof(double);
  return {task_index * size_bytes, size_bytes};
}

void clear_outputs(const PatchStage& stage, const RegionShape& shape, std::span<const MutableBytes> outputs) {
  for (std::size_t slot = 0; slot < outputs.size(); ++slot) {
    const FieldSpec& field = stage.program.fields[stage.get_operation().accesses.written_fields[slot].index];
    for_each_value(field, [&](std::size_t offset, const Index& index, int /*component*/) {
      if (is_in_shape(field, shape, index)) view_as<double>(outputs[slot])[offset] = 0;
    });
  }
}

/// A copy of some ranges of the payload, which a kernel changes in place.
class PayloadBackup {
 public:
  PayloadBackup(TaskContext& task, const std::vector<ByteRange>& ranges) {
    for (const ByteRange& range : ranges) {
      const MutableBytes bytes = task.write_block(kPayloadBlock, range);
      copies_.emplace_back(bytes, std::vector(bytes.begin(), bytes.end()));
    }
  }

  void restore_bytes() const {
    for (const auto& [bytes, copy] : copies_) std::copy(copy.begin(), copy.end(), bytes.begin());
  }

 private:
  std::vector<std::pair<MutableBytes, std::vector<std::byte>>> copies_;
};

}  // namespace

KernelBuilder SimulationBase::add_kernel(std::string name, KernelFunction kernel) {
  return KernelBuilder(program_->add_operation<FunctionKernel>(std::move(name), std::move(kernel)));
}

KernelBuilder& KernelBuilder::reads(Field field) {
  add_handle(operation_->accesses.halo_fields, field);
  operation_->accesses.ghost_selections.erase(field.index);
  return reads_local(field);
}

KernelBuilder& KernelBuilder::reads(Field field, GhostSelection ghosts) {
  reads(field);
  operation_->accesses.ghost_selections.emplace(field.index, std::move(ghosts));
  return *this;
}

KernelBuilder& KernelBuilder::reads_local(Field field) {
  add_handle(operation_->accesses.read_fields, field);
  return *this;
}

KernelBuilder& KernelBuilder::writes(Field field) {
  add_handle(operation_->accesses.written_fields, field);
  return *this;
}

KernelBuilder& KernelBuilder::awaits(Reduction reduction) {
  add_handle(operation_->accesses.awaited_reductions, reduction);
  return *this;
}

KernelBuilder& KernelBuilder::contributes(Reduction reduction) {
  add_handle(operation_->accesses.contributed_reductions, reduction);
  return *this;
}

KernelBuilder& KernelBuilder::reads_payload() {
  operation_->accesses.reads_payload = true;
  return *this;
}

KernelBuilder& KernelBuilder::writes_payload(PayloadWindow window) {
  operation_->payload_windows.push_back(std::move(window));
  return *this;
}

KernelBuilder& KernelBuilder::set_interior_task_count(int task_count) {
  check_range(operation_->name, "the interior task count", task_count, 0, kMaxInteriorTaskCount);
  operation_->interior_task_count = task_count;
  return *this;
}

KernelBuilder& KernelBuilder::set_task_kind(TaskKind kind) {
  operation_->task_kind = kind;
  return *this;
}

KernelBuilder& KernelBuilder::allow_uncorrected_fields() {
  operation_->allows_uncorrected_fields = true;
  return *this;
}

HaloExchange KernelOperation::get_exchange(const PatchStage& stage) {
  const Cursor& cursor = stage.get_cursor();
  const Operation& kernel = stage.get_operation();
  LinkSet receivers = kAllLinks;
  // A coarser neighbor has no substep that starts with an odd one of this patch.
  if (cursor.substep % 2 == 1 || kernel.has_stage_exchange) receivers &= ~select_links(stage, &Link::is_coarser);
  if (kernel.has_stage_exchange) receivers &= ~select_links(stage, &Link::is_finer);
  return HaloExchange(stage, kernel.get_exchanged_fields(),
                      MessageChannel(cursor.operation, cursor.exchange_count, stage.get_substep_time()), receivers,
                      kernel.field_specs)
      .reuse_halos(kernel.accesses.halo_fields);
}

void KernelOperation::compile(Program& program) {
  if (!payload_windows.empty() && (!accesses.halo_fields.empty() || scope.is_in_retry)) {
    throw Error(
        fmt::format("kernel '{}' writes the payload, so it must not read ghost cells or be inside add_retry", name));
  }
  split_patch(program);
  if (get_tile_shape() && interior_task_count == 0) tile_staging_.consider_operation(program, *this);
  for (const Field field : accesses.written_fields)
    write_requirements_.push_back(find_write_requirement(program, *this, field));
  compute_task_ = program.add_task_type(name, std::bind_front(&KernelOperation::run_compute_task, this));
  send_task_ = program.add_task_type(
      "send_halos", [](const PatchStage& stage, TaskContext& task) { get_exchange(stage).send_current_halos(task); });
  if (interior_task_count == 0 || accesses.contributed_reductions.empty()) return;
  partial_contributions_ = program.reserve_block("partial contributions");
  combine_task_ = program.add_task_type("combine_contributions",
                                        std::bind_front(&KernelOperation::combine_partial_contributions, this));
}

void KernelOperation::split_patch(const Program& program) {
  const Topology& topology = program.topology;
  const int boundary_width = compute_boundary_width(program);
  if (accesses.halo_fields.empty()) interior_task_count = 0;
  boundary_boxes_ = {topology.get_cell_box()};
  if (interior_task_count == 0 || 2 * boundary_width >= topology.get_min_extent()) return;
  boundary_boxes_.clear();
  interior_box_ = topology.get_cell_box();
  for (int axis = topology.get_dimension_count() - 1; axis >= 0; --axis) {
    Box lower_slab = interior_box_;
    Box upper_slab = interior_box_;
    lower_slab.upper[axis] = interior_box_.lower[axis] += boundary_width;
    upper_slab.lower[axis] = interior_box_.upper[axis] -= boundary_width;
    boundary_boxes_.push_back(lower_slab);
    boundary_boxes_.push_back(upper_slab);
  }
}

std::vector<ByteRange> KernelOperation::list_payload_ranges(const PatchStage& stage) const {
  std::vector<ByteRange> ranges;
  const std::uint64_t size_bytes = stage.descriptor.header.payload_size_bytes;
  if (size_bytes == 0) return ranges;
  for (const PayloadWindow& get_window : payload_windows) {
    if (const ByteRange range = get_window(stage.step, size_bytes); range.size > 0) ranges.push_back(range);
  }
  return ranges;
}

void KernelOperation::declare_tasks(const PatchStage& stage, StageBuilder& builder) const {
  const Program& program = stage.program;
  const HaloExchange exchange = get_exchange(stage);
  if (!get_exchanged_fields().empty() && stage.get_cursor().has_prefetched == 0) {
    builder.add_task(send_task_, 0, TaskKind::kCommunication);
    for (const Field field : get_exchanged_fields()) builder.reads(get_current_block(field));
    exchange.declare_sends(builder);
  }
  declare_compute_task(stage, builder, 0);
  exchange.declare_receives(builder);
  for (const Field field : saved_halo_fields) exchange.declare_saved_halos(builder, field);
  declare_boundary_accesses(stage, builder);
  if (should_prefetch(stage)) {
    builder.writes(program.ordering_block);
    declare_prefetch_task(stage, builder);
  }
  for (int task_index = 1; task_index <= interior_task_count; ++task_index) {
    declare_compute_task(stage, builder, task_index);
  }
  for (std::size_t slot = 0; slot < accesses.written_fields.size() && interior_task_count > 0; ++slot) {
    builder.allocate_scratch(program.get_output_block(slot),
                             program.fields[accesses.written_fields[slot].index].get_size_bytes());
  }
  if (interior_task_count > 0 && !accesses.contributed_reductions.empty()) {
    builder.allocate_scratch(partial_contributions_, get_partial_range(stage, interior_task_count + 1).offset);
    builder.add_task(combine_task_, 0, TaskKind::kCommunication).reads(partial_contributions_);
    declare_contributions(stage, builder);
  }
}

void KernelOperation::declare_compute_task(const PatchStage& stage, StageBuilder& builder, int task_index) const {
  builder.add_task(compute_task_, task_index, task_kind);
  for (const Field field : accesses.read_fields) builder.reads(get_current_block(field));
  for (std::size_t slot = 0; slot < accesses.written_fields.size(); ++slot) {
    const BlockId block = stage.program.get_output_block(slot);
    const FieldSpec& field = stage.program.fields[accesses.written_fields[slot].index];
    interior_task_count == 0 ? builder.creates(block, field.get_size_bytes()) : builder.writes_disjoint(block);
  }
  if (accesses.reads_payload && stage.descriptor.header.payload_size_bytes > 0) builder.reads(kPayloadBlock);
  for (const ByteRange& range : list_payload_ranges(stage)) builder.writes(kPayloadBlock, range);
  declare_awaits(stage, builder);
  if (interior_task_count == 0) {
    declare_contributions(stage, builder);
  } else if (!accesses.contributed_reductions.empty()) {
    builder.writes_disjoint(partial_contributions_, get_partial_range(stage, task_index));
  }
}

void KernelOperation::run_compute_task(const PatchStage& stage, TaskContext& task) const {
  RegionShape shape{boundary_boxes_, interior_box_, static_cast<int>(task.get_argument())};
  Box slab;
  if (shape.task_index > 0) {
    const int last_axis = stage.program.topology.get_dimension_count() - 1;
    shape.interior_box = slab = get_slab(interior_box_, last_axis, shape.task_index - 1, interior_task_count);
    shape.boxes = {&slab, slab.is_empty() ? 0U : 1U};
  } else {
    for (const Field field : saved_halo_fields) get_exchange(stage).save_halos(task, field);
  }
  std::span<const InputView> padded_views;
  thread_local std::vector<double> contributions;
  bool is_speculative = false;
  const auto run_in_region = [&](std::span<const MutableBytes> outputs, const auto& function) {
    reset_contributions(stage, contributions);
    TaskRegion region(stage, *this, task, shape, padded_views, outputs, contributions);
    region.set_speculative(is_speculative);
    if (is_speculative && speculation_.needs_margins()) region.enable_input_margins();
    function(region);
    if (region.has_copied_array()) layout_ = ArrayLayout::kDense;
  };
  thread_local std::vector<MutableBytes> outputs;
  outputs.clear();
  for (std::size_t slot = 0; slot < accesses.written_fields.size(); ++slot) {
    outputs.push_back(task.write_block(stage.program.get_output_block(slot)));
  }
  std::bitset<3> face_loop_axes;
  const auto run_from_zero = [&](bool speculates, TileStaging* staging = nullptr) {
    is_speculative = speculates;
    if (interior_task_count > 0) {
      if (!is_speculative) clear_outputs(stage, shape, outputs);
    } else if (!fills_outputs()) {
      for (const MutableBytes output : outputs) std::memset(output.data(), 0, output.size());
    }
    run_in_region(outputs, [&](TaskRegion& region) {
      region.set_tile_staging(staging);
      update_region(stage, task, region);
      check_opened_outputs(stage, region);
      for (int axis = 0; axis < 3; ++axis) face_loop_axes[axis] = region.has_run_loop(axis);
    });
  };
  const bool is_checked = !outputs.empty() && output_checks_.select_task(stage);
  const PayloadBackup former_payload(task, is_checked ? list_payload_ranges(stage) : std::vector<ByteRange>{});
  const auto run_on_patch = [&] {
    if (shape.task_index == 0) padded_views = get_exchange(stage).receive_halos(task, scope.loop_depth, layout_);
    // A payload changes in place, so a speculative run could not be discarded without copying it.
    payload_windows.empty() ? speculation_.run_kernel(std::ref(run_from_zero)) : run_from_zero(false);
  };
  const auto run_by_tiles = [&] {
    TileStaging staging(stage, task, get_exchange(stage), get_tile_shape().value());
    padded_views = staging.get_views();
    run_from_zero(true, &staging);
  };
  if (tile_staging_.select_task(stage) && !is_checked && !speculation_.needs_margins()) {
    tile_staging_.run_kernel(outputs.front(), run_by_tiles, run_on_patch);
  } else {
    run_on_patch();
  }
  if (interior_task_count == 0) {
    submit_contributions(stage, task, contributions);
  } else if (!contributions.empty()) {
    std::ranges::copy(as_bytes(std::span(contributions)),
                      task.write_block(partial_contributions_, get_partial_range(stage, shape.task_index)).begin());
  }
  if (!is_checked && !(payload_windows.empty() && !fills_outputs() && has_new_zeros(stage, task, shape, outputs)))
    return;
  check_outputs(stage, task, shape, outputs, face_loop_axes,
                [&](std::span<const MutableBytes> other_outputs, const auto& function) {
                  const PayloadBackup new_payload(task, list_payload_ranges(stage));
                  const absl::Cleanup restore_payload = [&] { new_payload.restore_bytes(); };
                  former_payload.restore_bytes();
                  run_in_region(other_outputs, function);
                });
}

/// This check is free, so it covers every task.
void KernelOperation::check_opened_outputs(const PatchStage& stage, const TaskRegion& region) const {
  for (std::size_t slot = 0; slot < write_requirements_.size(); ++slot) {
    if (region.has_opened_output(slot) || write_requirements_[slot] != WriteRequirement::kEveryValue ||
        region.get_boxes().empty()) {
      continue;
    }
    throw_unwritten_value(stage, stage.program.fields[accesses.written_fields[slot].index],
                          region.get_boxes().front().lower, 0);
  }
}

void KernelOperation::check_outputs(const PatchStage& stage, TaskContext& task, const RegionShape& shape,
                                    std::span<const MutableBytes> outputs, std::bitset<3> face_loop_axes,
                                    const RegionReplay& replay_region) const {
  check_written_cells(stage, shape, outputs, write_requirements_, face_loop_axes,
                      [&](std::span<const MutableBytes> marked_outputs) {
                        replay_region(marked_outputs, [&](TaskRegion& region) {
                          if (OutputAccessObserver::is_active()) region.set_speculative(false);
                          update_region(stage, task, region);
                        });
                      });
}

void KernelOperation::combine_partial_contributions(const PatchStage& stage, TaskContext& task) const {
  thread_local std::vector<double> totals;
  reset_contributions(stage, totals);
  const auto partials = view_as<double>(task.read_block(partial_contributions_));
  for (std::size_t offset = 0; offset < partials.size(); offset += totals.size()) {
    combine_contributions(stage, partials.subspan(offset), totals);
  }
  submit_contributions(stage, task, totals);
}

int KernelOperation::finish_stage(PatchStage& stage, StageOutcome& outcome) const {
  PatchEditor& patch = outcome.get_patch();
  save_wall_inputs(stage, patch);
  for (std::size_t slot = 0; slot < accesses.written_fields.size(); ++slot) {
    const Field field = accesses.written_fields[slot];
    patch.move_block(get_current_block(field), stage.program.fields[field.index].lifetime, patch,
                     stage.program.get_output_block(slot));
  }
  record_contributions(stage);
  return index + 1;
}

}  // namespace nudge::mesh
