#include "mesh/regrid_walls.h"

#include "mesh/field_liveness.h"
#include "mesh/walls.h"

namespace nudge::mesh {
namespace {

/// Returns `field` with all its ghost cells, each of which repeats the nearest of the patch's `values`.
OutputView pad_with_nearest_values(const FieldSpec& field, const InputView& values, std::vector<double>& storage) {
  const OutputView padded = make_scratch_view(storage, field, field.get_padded_box());
  field.get_padded_box().for_each_index([&](const Index& index) {
    Index nearest{};
    for (int axis = 0; axis < 3; ++axis) nearest[axis] = std::clamp(index[axis], 0, field.owned_box.upper[axis] - 1);
    for (int component = 0; component < field.component_count; ++component) {
      *padded.get_address(index, component) = *values.get_address(nearest, component);
    }
  });
  return padded;
}

bool touches_kernel_wall(const PatchStage& stage, Field field) {
  const FieldSpec& spec = stage.program.fields[field.index];
  for (int face = 0; face < 2 * spec.dimension_count; ++face) {
    if (spec.boundary_kernels[face / 2] &&
        stage.program.topology.touches_wall(stage.get_location(), face / 2, face % 2 == 1)) {
      return true;
    }
  }
  return false;
}

/// The stages of `field` run its boundary kernel too.
void add_wall_input_backup(Program& program, Field field, Field input) {
  if (!program.is_adaptive()) return;
  const BlockId block = program.reserve_block(
      fmt::format("wall input '{}' of field '{}'", program.fields[input.index].name, program.fields[field.index].name));
  for (std::uint32_t index = 0; index < program.fields.size(); ++index) {
    if (index == field.index || contains_handle(program.stage_fields.list_original_states({index}), field))
      program.fields[index].wall_input_backups.push_back({input, block});
  }
}

}  // namespace

BlockId get_wall_source_block(const FieldSpec& field, Field source) {
  const auto backup = std::ranges::find(field.wall_input_backups, source, &WallInputBackup::input);
  return backup == field.wall_input_backups.end() ? get_current_block(source) : backup->block;
}

void save_wall_inputs(const PatchStage& stage, PatchEditor& patch) {
  const Accesses& accesses = stage.get_operation().accesses;
  for (const Field field : accesses.halo_fields) {
    for (const auto& [input, block] : stage.program.fields[field.index].wall_input_backups) {
      if (stage.program.is_regrid_step(stage.step) && contains_handle(accesses.read_fields, input) &&
          touches_kernel_wall(stage, field)) {
        copy_block(patch, get_current_block(input), block, Lifetime::kStep);
      }
    }
  }
}

std::vector<Field> list_wall_sources(Program& program, Field field) {
  const auto is_set = [](const BoundaryKernel& kernel) { return kernel != nullptr; };
  if (std::ranges::none_of(program.fields[field.index].boundary_kernels, is_set)) return {};
  std::vector<Field> sources{field};
  for (std::size_t slot = 0; slot < sources.size(); ++slot) {
    for (const Field input : program.fields[sources[slot].index].boundary_inputs) {
      if (input.index >= program.fields.size()) throw Error("set_boundary_kernel got an input of another simulation");
      if (!contains_handle(sources, input) && !is_wall_input_in_regrid(program, field, input))
        add_wall_input_backup(program, field, input);
      add_handle(sources, input);
    }
  }
  return sources;
}

std::optional<InputView> evaluate_walls(const PatchStage& stage, const TaskContext& task,
                                        std::span<const Field> sources, const InputView& neighbors) {
  if (sources.empty() || !touches_kernel_wall(stage, sources.front())) return std::nullopt;
  thread_local std::array<std::vector<double>, kMaxFieldCount> buffers;
  std::vector<PaddedField> padded_fields;
  for (const Field source : sources) {
    const FieldSpec& spec = stage.program.fields[source.index];
    const BlockId block_id = get_wall_source_block(stage.program.fields[sources.front().index], source);
    const ConstBytes block = task.read_block(block_id);
    if (block.empty()) return std::nullopt;
    if (spec.halo_width == 0 && block_id == get_current_block(source)) continue;
    padded_fields.push_back(
        {source, pad_with_nearest_values(spec, view_field(spec, block), buffers[padded_fields.size()])});
  }
  const FieldSpec& spec = stage.program.fields[sources.front().index];
  const OutputView result = padded_fields.front().values;
  for (int axis = 0; axis < spec.dimension_count; ++axis) {
    for (const int layer : {-1, spec.owned_box.upper[axis]}) {
      copy_values(spec, neighbors, result, get_layer(spec.owned_box, axis, layer));
    }
  }
  fill_walls(stage, task, padded_fields, 0);
  return make_input_view(result);
}

}  // namespace nudge::mesh
