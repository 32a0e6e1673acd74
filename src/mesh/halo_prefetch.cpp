#include "mesh/halo_prefetch.h"

#include <algorithm>

#include "mesh/halo.h"

namespace nudge::mesh {
namespace {

int find_prefetch_target(const Program& program, const Operation& source) {
  if (!source.can_prefetch()) return kNoOperation;
  std::vector<Field> changed_fields;
  int index = source.list_successors().front();
  // The count ends the search in a loop that has no halo exchange.
  for (int count = 0; count < program.count_operations() && index < program.agreement_operation; ++count) {
    const Operation& operation = *program.operations[index];
    if (operation.scope.is_in_subcycle) break;
    if (!operation.get_exchanged_fields().empty()) {
      const auto is_changed = [&](Field field) { return contains_handle(changed_fields, field); };
      return std::ranges::any_of(operation.get_exchanged_fields(), is_changed) ? kNoOperation : index;
    }
    std::ranges::copy(operation.accesses.written_fields, std::back_inserter(changed_fields));
    index = operation.list_successors().front();
  }
  return kNoOperation;
}

std::span<const Field> get_prefetched_fields(const PatchStage& stage) {
  return stage.program.operations[stage.get_operation().prefetch_target]->get_exchanged_fields();
}

HaloExchange get_prefetch_exchange(const PatchStage& stage) {
  const Operation& operation = stage.get_operation();
  const std::uint32_t sequence = operation.get_exchanged_fields().empty()
                                     ? stage.get_cursor().exchange_count
                                     : stage.get_cursor().get_next_exchange_count();
  return {stage, get_prefetched_fields(stage), MessageChannel(operation.prefetch_target, sequence), kAllLinks,
          stage.program.operations[operation.prefetch_target]->field_specs};
}

/// The block that holds the values which `field` has after the current operation.
BlockId get_final_block(const PatchStage& stage, Field field) {
  const std::vector<Field>& written_fields = stage.get_operation().accesses.written_fields;
  const std::size_t slot = find_handle(written_fields, field);
  return slot < written_fields.size() ? stage.program.get_output_block(slot) : get_current_block(field);
}

void prefetch_halos(const PatchStage& stage, TaskContext& task) {
  std::vector<InputView>& sources = get_source_list();
  for (const Field field : get_prefetched_fields(stage)) {
    const ConstBytes bytes = task.read_block(get_final_block(stage, field));
    // An unwritten field is an error only if the kernel runs, and receive_halos then reports it.
    if (bytes.empty()) return;
    sources.push_back(view_field(stage.program.fields[field.index], bytes));
  }
  get_prefetch_exchange(stage).send_halos(task, sources);
}

}  // namespace

void compile_prefetches(Program& program) {
  program.prefetch_task = program.add_task_type("prefetch_halos", prefetch_halos);
  for (const auto& operation : program.operations)
    operation->prefetch_target = find_prefetch_target(program, *operation);
}

bool should_prefetch(const PatchStage& stage) {
  const Operation& operation = stage.get_operation();
  return operation.prefetch_target != kNoOperation &&
         (stage.get_cursor().has_prefetched == 0 || !operation.get_exchanged_fields().empty());
}

void declare_prefetch_task(const PatchStage& stage, StageBuilder& builder) {
  builder.add_task(stage.program.prefetch_task, 0, TaskKind::kCommunication);
  for (const Field field : get_prefetched_fields(stage)) {
    const BlockId block = get_final_block(stage, field);
    if (block == get_current_block(field)) {
      builder.reads(block);
    } else {
      // The halos come only from the boundary task's cells. Declaring a read of the output would also order this task
      // against the interior tasks, so the ordering block makes it follow the boundary task alone.
      builder.writes_disjoint(block).reads(stage.program.ordering_block);
    }
  }
  get_prefetch_exchange(stage).declare_sends(builder);
}

void count_halo_exchanges(PatchStage& stage) {
  const Operation& operation = stage.get_operation();
  Cursor& cursor = stage.get_cursor();
  const bool has_prefetched = should_prefetch(stage);
  if (!operation.get_exchanged_fields().empty() && !operation.scope.is_in_subcycle) {
    cursor.exchange_count = cursor.get_next_exchange_count();
    cursor.has_prefetched = 0;
  }
  if (has_prefetched) cursor.has_prefetched = 1;
}

void abandon_prefetch(PatchStage& stage) {
  Cursor& cursor = stage.get_cursor();
  if (std::exchange(cursor.has_prefetched, 0) != 0) cursor.exchange_count = cursor.get_next_exchange_count();
}

}  // namespace nudge::mesh
