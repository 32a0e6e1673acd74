#include "mesh/program.h"

#include <fmt/format.h>

#include <algorithm>

#include "mesh/control_flow.h"
#include "mesh/field_liveness.h"
#include "mesh/ghost_selection.h"
#include "mesh/halo_prefetch.h"
#include "mesh/halo_reuse.h"
#include "mesh/plotfile_names.h"
#include "mesh/regrid.h"
#include "mesh/stored_weights.h"

namespace nudge::mesh {
namespace {

template <typename Handle>
void check_handles(const Operation& operation, const std::vector<Handle>& handles, std::size_t count) {
  if (std::ranges::any_of(handles, [count](Handle handle) { return handle.index >= count; })) {
    throw Error(fmt::format("'{}' uses a field or reduction of another simulation", operation.name));
  }
}

void reserve_field_blocks(Program& program) {
  program.reserve_block("payload");
  for (const FieldSpec& field : program.fields) program.reserve_block(fmt::format("field '{}'", field.name));
  std::size_t output_count = program.topology.get_options().max_level > 0 ? program.persistent_fields.size() : 0;
  for (const auto& operation : program.operations) {
    output_count = std::max(output_count, operation->accesses.written_fields.size());
  }
  for (std::size_t slot = 0; slot < output_count; ++slot) program.reserve_block(fmt::format("output {}", slot));
}

void compile_operations(Program& program) {
  if (program.operations.empty()) throw Error("the simulation has no kernel; call add_kernel");
  if (program.initial_data) {
    program.initial_data->check_program();
    if (!program.initializer) program.initializer = [](Region& /*region*/) {};
  }
  if (!program.initializer) throw Error("the simulation has no initializer; call set_initializer");
  check_variable_names(program.fields);
  program.stage_fields.inherit_options(program);
  for (const auto& operation : program.operations) check_accesses(program, *operation);
  reserve_field_blocks(program);
  program.patch_data.push_back(create_stored_weights());
  for (const auto& data : program.patch_data) data->reserve_blocks(program);
  compile_reductions(program);
  add_regrid_operations(program);
  for (const auto& operation : program.operations) operation->compile(program);
  program.ordering_block = program.reserve_block("task order");
  reserve_retry_rounds_block(program);
  compile_temporary_backups(program);
  compile_halo_reuse(program);
  compile_ghost_selections(program);
  compile_prefetches(program);
  compile_field_liveness(program);
  if (std::ranges::any_of(program.scalars, &ScalarSpec::is_restored_by_retry))
    program.retry_scalars_block = program.reserve_block("backup of scalars");
}

}  // namespace

void check_range(std::string_view owner, std::string_view name, int value, int min_value, int max_value) {
  if (value < min_value || value > max_value) {
    throw Error(fmt::format("{} of '{}' is {}, but must be from {} to {}", name, owner, value, min_value, max_value));
  }
}

void check_accesses(const Program& program, Operation& operation) {
  Accesses& accesses = operation.accesses;
  check_handles(operation, accesses.halo_fields, program.fields.size());
  for (const Field field : accesses.halo_fields) {
    for (const Field input : program.fields[field.index].boundary_inputs) add_handle(accesses.read_fields, input);
  }
  check_handles(operation, accesses.read_fields, program.fields.size());
  check_handles(operation, accesses.written_fields, program.fields.size());
  check_handles(operation, accesses.awaited_reductions, program.reductions.size());
  check_handles(operation, accesses.contributed_reductions, program.reductions.size());
  std::erase_if(accesses.halo_fields, [&](Field field) { return program.fields.at(field.index).halo_width == 0; });
}

Operation& Program::append_operation(std::unique_ptr<Operation> operation) {
  check_changeable();
  if (count_operations() + 1 >= 1 << kOperationBitCount) {
    throw Error(fmt::format("a step has more than {} kernels and control operations", count_operations()));
  }
  operation->index = count_operations();
  operation->scope = open_scope;
  return *operations.emplace_back(std::move(operation));
}

void Program::check_changeable() const {
  if (is_compiled || !compile_error.empty()) throw Error("a simulation cannot be changed after its first use");
}

void Program::compile() {
  const std::lock_guard lock(compile_mutex);
  if (is_compiled) return;
  if (!compile_error.empty()) throw Error(compile_error);
  try {
    compile_operations(*this);
  } catch (const Error& error) {
    compile_error = error.what();
    throw;
  }
  is_compiled = true;
}

TaskType Program::add_task_type(std::string name, TaskFunction function) {
  task_types.emplace_back(std::move(name), std::move(function));
  return static_cast<TaskType>(task_types.size() - 1);
}

BlockId Program::reserve_block(const std::string& name) {
  const auto block = static_cast<BlockId>(std::ranges::find(block_names, name) - block_names.begin());
  if (block == kMaxBlockCount) {
    throw Error(fmt::format("a patch needs more than {} blocks; make some fields components of one", kMaxBlockCount));
  }
  if (block == block_names.size()) block_names.push_back(name);
  return block;
}

std::uint64_t Program::count_setup_steps() const {
  return criterion && refines_initial_state() ? topology.get_options().max_level : 0;
}

RegridSchedule Program::get_regrid_schedule() const {
  if (!is_adaptive()) return {};
  return {static_cast<std::uint32_t>(topology.get_options().regrid_interval),
          static_cast<std::uint32_t>(count_setup_steps())};
}

int RegridSchedule::count_regrids(Step first_step, int step_count) const {
  int regrid_count = 0;
  for (int offset = 0; interval > 0 && offset < step_count; ++offset) {
    const Step step = first_step + offset;
    if (step.value <= setup_step_count || step.value % interval == 0) ++regrid_count;
  }
  return regrid_count;
}

}  // namespace nudge::mesh
