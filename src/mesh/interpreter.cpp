// The Application methods of a simulation: each patch walks through the program, one core stage per operation that has
// tasks. The other operations run between stages.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "mesh/halo_prefetch.h"
#include "mesh/padded_array.h"
#include "mesh/region.h"
#include "mesh/regrid_agreement.h"
#include "mesh/state_checks.h"

namespace nudge::mesh {

std::string SimulationBase::get_kernel_name(std::uint32_t kernel) const {
  return get_compiled_program().task_types.at(kernel).first;
}

std::string SimulationBase::get_block_name(BlockId block) const {
  const std::vector<std::string>& names = get_compiled_program().block_names;
  return block < names.size() ? names[block] : std::string();
}

BlockLayout SimulationBase::get_block_layout(BlockId block) const {
  const Program& program = get_compiled_program();
  const auto field = std::ranges::find(program.persistent_fields, block, get_current_block);
  if (field == program.persistent_fields.end()) return {};
  const FieldSpec& spec = program.fields[field->index];
  const std::uint64_t row_stride = spec.owned_box.upper[0];
  return {spec.dimension_count > 1 ? row_stride : 0,
          spec.dimension_count > 2 ? row_stride * spec.owned_box.upper[1] : 0};
}

std::string SimulationBase::describe_patch(PatchId patch, ConstBytes /*descriptor*/) const {
  const Topology& topology = program_->topology;
  const PatchGeometry geometry = topology.get_geometry(patch, topology.get_numbering().get_location(patch));
  std::vector<std::string> ranges;
  for (int axis = 0; axis < geometry.dimension_count; ++axis) {
    const double lower = geometry.lower[axis];
    ranges.push_back(fmt::format("[{:g}, {:g}]", lower, lower + geometry.patch_shape[axis] * geometry.cell_size[axis]));
  }
  return fmt::format("level {}, position ({}), coordinates {}", geometry.level,
                     fmt::join(std::span(geometry.position).first(geometry.dimension_count), ", "),
                     fmt::join(ranges, " x "));
}

void SimulationBase::initialize_patch(PatchEditor& patch) const {
  const Program& program = get_compiled_program();
  const Topology& topology = program.topology;
  const PatchLocation location = topology.get_numbering().get_location(patch.get_id());
  PatchStage stage(program, patch.get_id(), location);
  stage.descriptor.set_links(topology.create_links(location, topology.list_root_neighborhood(location)));
  for (const auto& data : program.patch_data) data->initialize_patch({stage, patch});
  check_finite_fields(stage, patch, program.persistent_fields, "the initializer");
  stage.descriptor.store_to(patch);
}

void SimulationBase::build_stage(const StageInfo& info, StageBuilder& builder) const {
  const PatchStage stage(get_compiled_program(), info);
  if (stage.program.initial_data && !stage.is_setup_step()) stage.program.initial_data->release_idle_resources();
  const Operation& operation = stage.get_operation();
  // Only the first operation of a step can have a stage without having tasks.
  if (!operation.has_tasks(stage)) return operation.Operation::declare_tasks(stage, builder);
  if (const Operation* agreement = find_overlapped_agreement(stage)) agreement->declare_tasks(stage, builder);
  if (operation.early_sender != nullptr) operation.early_sender->declare_early_tasks(stage, builder);
  operation.declare_tasks(stage, builder);
}

void SimulationBase::run_task(TaskContext& task) const {
  const Program& program = get_compiled_program();
  program.task_types[task.get_kernel()].second(PatchStage(program, task.get_stage()), task);
  release_padded_arrays();
}

void SimulationBase::finish_stage(StageOutcome& outcome) const {
  PatchStage stage(get_compiled_program(), outcome.get_stage());
  if (const Operation* agreement = find_overlapped_agreement(stage)) agreement->finish_stage(stage, outcome);
  count_halo_exchanges(stage);
  do {
    const Operation& operation = stage.get_operation();
    close_awaited_results(stage, outcome.get_patch());
    const std::uint8_t mark = stage.get_cursor().mark;  // The operation that ends the step clears it.
    int next_operation = operation.finish_stage(stage, outcome);
    if (next_operation == kNoOperation) {
      if ((mark & kKeepStepMark) != 0) outcome.keep_step();
      if ((mark & kEndRunMark) != 0) outcome.end_run();
      return;
    }
    if (stage.get_cursor().is_predicting != 0) {
      // No field is dead yet, because the predicted operations run again.
      while (stage.program.operations[next_operation]->is_skipped_in_prediction) ++next_operation;
    } else if (next_operation != operation.index) {  // An operation of several stages follows itself.
      for (const Field field : operation.dead_fields)
        outcome.get_patch().resize_block(get_current_block(field), 0, Lifetime::kStep);
    }
    stage.get_cursor().operation = static_cast<std::uint16_t>(next_operation);
  } while (!stage.get_operation().has_tasks(stage));
  stage.descriptor.store_to(outcome.get_patch());
}

}  // namespace nudge::mesh
