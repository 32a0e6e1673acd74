#include "mesh/kernel_stage.h"

#include <algorithm>

#include "mesh/halo.h"
#include "mesh/region.h"

namespace nudge::mesh {
namespace {

HaloExchange get_kernel_exchange(const PatchStage& stage) {
  const Cursor& cursor = stage.get_cursor();
  // A coarser neighbor has no substep that starts with an odd one of this patch.
  return {stage, stage.get_operation().halo_fields,
          MessageChannel(MessagePurpose::kHalo, cursor.exchange_count, stage.get_substep_time()),
          cursor.substep % 2 == 0 ? HaloReceivers::kAll : HaloReceivers::kNotCoarser};
}

HaloExchange get_midpoint_exchange(const PatchStage& stage) {
  return {stage, stage.get_operation().halo_fields,
          MessageChannel(MessagePurpose::kHalo, stage.get_cursor().exchange_count, stage.get_substep_time(true)),
          HaloReceivers::kFiner};
}

const std::vector<Field>& get_prefetched_fields(const PatchStage& stage) {
  return stage.program.operations[stage.get_operation().prefetch_target]->halo_fields;
}

HaloExchange get_prefetch_exchange(const PatchStage& stage) {
  const std::uint32_t sequence =
      stage.get_cursor().exchange_count + (stage.get_operation().halo_fields.empty() ? 0 : 1);
  return {stage, get_prefetched_fields(stage), MessageChannel(MessagePurpose::kHalo, sequence)};
}

std::size_t count_contributed_values(const PatchStage& stage) {
  std::size_t value_count = 0;
  for (const Reduction reduction : stage.get_operation().contributed_reductions) {
    value_count += stage.program.reductions[reduction.index].size;
  }
  return value_count;
}

/// Where one task of a split kernel leaves its contributions.
ByteRange get_partial_range(const PatchStage& stage, std::uint64_t task_index) {
  const std::uint64_t size_bytes = count_contributed_values(stage) * sizeof(double);
  return {task_index * size_bytes, size_bytes};
}

void declare_contributions(const PatchStage& stage, StageBuilder& builder) {
  for (const Reduction reduction : stage.get_operation().contributed_reductions) {
    const ReductionSpec& spec = stage.program.reductions[reduction.index];
    builder.contributes(stage.get_contribution_round(reduction), spec.op, spec.lifetime);
  }
}

void submit_contributions(const PatchStage& stage, TaskContext& task, std::span<const double> values) {
  for (const Reduction reduction : stage.get_operation().contributed_reductions) {
    const int size = stage.program.reductions[reduction.index].size;
    task.contribute(stage.get_contribution_round(reduction), values.first(size));
    values = values.subspan(size);
  }
}

/// Returns per-thread storage for the operation's contributions, set to the identities.
std::span<double> create_accumulators(const PatchStage& stage) {
  thread_local std::vector<double> values;
  values.clear();
  for (const Reduction reduction : stage.get_operation().contributed_reductions) {
    const ReductionSpec& spec = stage.program.reductions[reduction.index];
    values.insert(values.end(), spec.size, get_identity(spec.op));
  }
  return values;
}

void declare_payload_accesses(const PatchStage& stage, StageBuilder& builder) {
  const std::uint64_t size_bytes = stage.descriptor.header.payload_size_bytes;
  if (size_bytes == 0) return;
  if (stage.get_operation().reads_payload) builder.reads(kPayloadBlock);
  for (const PayloadWindow& get_window : stage.get_operation().payload_windows) {
    if (const ByteRange range = get_window(stage.step, size_bytes); range.size > 0)
      builder.writes(kPayloadBlock, range);
  }
}

void declare_compute_task(const PatchStage& stage, StageBuilder& builder, int task_index) {
  const Operation& kernel = stage.get_operation();
  builder.add_task(kFirstOperation + stage.get_cursor().operation, task_index, kernel.task_kind);
  for (const Field field : kernel.read_fields) builder.reads(get_current_block(field));
  for (const Field field : kernel.written_fields) {
    builder.writes_disjoint(stage.program.get_block(field, FieldCopy::kOutput));
  }
  declare_payload_accesses(stage, builder);
  stage.declare_awaits(builder);
  if (kernel.interior_task_count == 0) {
    declare_contributions(stage, builder);
  } else if (!kernel.contributed_reductions.empty()) {
    builder.writes_disjoint(stage.program.get_block(AuxiliaryBlock::kPartialContributions),
                            get_partial_range(stage, task_index));
  }
}

}  // namespace

bool should_prefetch(const PatchStage& stage) {
  const Operation& operation = stage.get_operation();
  return operation.prefetch_target != kNoOperation &&
         (stage.get_cursor().has_prefetched == 0 || !operation.halo_fields.empty());
}

void declare_kernel_tasks(const PatchStage& stage, StageBuilder& builder) {
  const Program& program = stage.program;
  const Operation& kernel = stage.get_operation();
  const HaloExchange exchange = get_kernel_exchange(stage);
  if (!kernel.halo_fields.empty() && stage.get_cursor().has_prefetched == 0) {
    builder.add_task(kSendHalos, 0, TaskKind::kCommunication);
    for (const Field field : kernel.halo_fields) builder.reads(get_current_block(field));
    exchange.declare_sends(builder);
  }
  declare_compute_task(stage, builder, 0);
  exchange.declare_receives(builder);
  if (should_prefetch(stage)) {
    builder.writes(program.get_block(AuxiliaryBlock::kOrdering));
    declare_prefetch_task(stage, builder);
  }
  for (int index = 1; index <= kernel.interior_task_count; ++index) declare_compute_task(stage, builder, index);
  for (const Field field : kernel.written_fields) {
    builder.allocate_scratch(program.get_block(field, FieldCopy::kOutput),
                             program.fields[field.index].get_size_bytes());
  }
  if (kernel.interior_task_count > 0 && !kernel.contributed_reductions.empty()) {
    const BlockId partials = program.get_block(AuxiliaryBlock::kPartialContributions);
    builder.allocate_scratch(partials, get_partial_range(stage, kernel.interior_task_count + 1).offset);
    builder.add_task(kCombineContributions, 0, TaskKind::kCommunication).reads(partials);
    declare_contributions(stage, builder);
  }
}

void declare_prefetch_task(const PatchStage& stage, StageBuilder& builder) {
  builder.add_task(kPrefetchHalos, 0, TaskKind::kCommunication);
  for (const Field field : get_prefetched_fields(stage)) {
    if (contains_handle(stage.get_operation().written_fields, field)) {
      // The halos come only from the boundary task's cells. Declaring a read of the output would also order this task
      // against the interior tasks, so the ordering block makes it follow the boundary task alone.
      builder.writes_disjoint(stage.program.get_block(field, FieldCopy::kOutput));
      builder.reads(stage.program.get_block(AuxiliaryBlock::kOrdering));
    } else {
      builder.reads(get_current_block(field));
    }
  }
  get_prefetch_exchange(stage).declare_sends(builder);
}

void declare_midpoint_task(const PatchStage& stage, StageBuilder& builder) {
  builder.add_task(kSendMidpointHalos, 0, TaskKind::kCommunication);
  for (const Field field : stage.get_operation().halo_fields) {
    builder.reads(get_current_block(field)).writes(stage.program.get_block(field, FieldCopy::kSubstepBackup));
  }
  get_midpoint_exchange(stage).declare_sends(builder);
}

void finish_kernel(PatchStage& stage, PatchEditor& patch) {
  const Operation& kernel = stage.get_operation();
  for (const Field field : kernel.written_fields) {
    patch.move_block(get_current_block(field), stage.program.fields[field.index].lifetime, patch,
                     stage.program.get_block(field, FieldCopy::kOutput));
  }
  for (const Reduction reduction : kernel.contributed_reductions) {
    stage.descriptor.reduction_rounds[reduction.index] = 1 + stage.get_contribution_round(reduction);
  }
  if (!kernel.halo_fields.empty() && !kernel.is_in_subcycle) {
    ++stage.get_cursor().exchange_count;
    stage.get_cursor().has_prefetched = 0;
  }
}

void run_kernel_task(const PatchStage& stage, TaskContext& task) {
  const Operation& kernel = stage.get_operation();
  const auto task_index = static_cast<int>(task.get_argument());
  const std::span<double> contributions = create_accumulators(stage);
  TaskRegion region(stage, kernel, task, task_index,
                    task_index == 0 ? get_kernel_exchange(stage).receive_halos(task) : std::span<const InputView>{},
                    contributions);
  kernel.kernel(region);
  if (kernel.interior_task_count == 0) {
    submit_contributions(stage, task, contributions);
  } else if (!contributions.empty()) {
    const BlockId partials = stage.program.get_block(AuxiliaryBlock::kPartialContributions);
    std::ranges::copy(as_bytes(contributions),
                      task.write_block(partials, get_partial_range(stage, task_index)).begin());
  }
}

void combine_contributions(const PatchStage& stage, TaskContext& task) {
  const auto partials =
      view_as<double>(task.read_block(stage.program.get_block(AuxiliaryBlock::kPartialContributions)));
  const std::span<double> totals = create_accumulators(stage);
  for (auto partial = partials.begin(); partial != partials.end();) {
    auto total = totals.begin();
    for (const Reduction reduction : stage.get_operation().contributed_reductions) {
      const ReductionSpec& spec = stage.program.reductions[reduction.index];
      for (int index = 0; index < spec.size; ++index, ++total) *total = combine_values(spec.op, *total, *partial++);
    }
  }
  submit_contributions(stage, task, totals);
}

void send_halos(const PatchStage& stage, TaskContext& task) { get_kernel_exchange(stage).send_current_halos(task); }

void prefetch_halos(const PatchStage& stage, TaskContext& task) {
  std::vector<InputView>& sources = get_source_list();
  for (const Field field : get_prefetched_fields(stage)) {
    const bool is_written = contains_handle(stage.get_operation().written_fields, field);
    const BlockId block = stage.program.get_block(field, is_written ? FieldCopy::kOutput : FieldCopy::kCurrent);
    // An unwritten field is an error only if the kernel runs, and receive_halos then reports it.
    if (task.read_block(block).empty()) return;
    sources.push_back(view_field(stage.program.fields[field.index], task.read_block(block)));
  }
  get_prefetch_exchange(stage).send_halos(task, sources);
}

void send_midpoint_halos(const PatchStage& stage, TaskContext& task) {
  std::vector<InputView>& sources = get_source_list();
  for (const Field field : stage.get_operation().halo_fields) {
    const MutableBytes backup = task.write_block(stage.program.get_block(field, FieldCopy::kSubstepBackup));
    const std::span<double> values = view_as<double>(backup);
    const auto final_values = view_as<double>(task.read_block(get_current_block(field)));
    for (std::size_t index = 0; index < values.size(); ++index) {
      values[index] = 0.5 * (values[index] + final_values[index]);
    }
    sources.push_back(view_field(stage.program.fields[field.index], ConstBytes(backup)));
  }
  get_midpoint_exchange(stage).send_halos(task, sources);
}

}  // namespace nudge::mesh
