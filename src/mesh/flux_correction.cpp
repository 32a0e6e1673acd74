#include "mesh/flux_correction.h"

#include <algorithm>

#include "mesh/halo.h"

namespace nudge::mesh {
namespace {

bool is_finer_face(const Link& link) { return link.is_finer() && link.is_face(); }
bool is_coarser_face(const Link& link) { return link.is_coarser() && link.is_face(); }

/// In a subcycle a fine patch sends the fluxes of each substep separately, so it needs no flux register.
MessageChannel get_flux_channel(const PatchStage& stage, int fine_substep) {
  return MessageChannel(MessagePurpose::kFlux, stage.get_sequence(), stage.get_substep_time(fine_substep == 1));
}

int count_fine_substeps(const PatchStage& stage) { return stage.get_operation().is_in_subcycle ? 2 : 1; }

void declare_flux_reads(const PatchStage& stage, StageBuilder& builder) {
  for (const Field flux : stage.get_operation().read_fields) builder.reads(get_current_block(flux));
}

void correct_face(const PatchStage& stage, TaskContext& task, const Link& link, const OutputView& state) {
  const Topology& topology = stage.program.topology;
  const int axis = link.get_face_axis();
  const Field flux = stage.get_operation().read_fields[axis];
  const FieldSpec& spec = stage.program.fields[flux.index];
  const Box faces = get_ghost_box(topology, spec, link, 0);
  const InputView coarse_flux = view_field(spec, task.read_block(get_current_block(flux)));
  const int substep_count = count_fine_substeps(stage);
  std::array<InputView, 2> fine_fluxes;
  for (int substep = 0; substep < substep_count; ++substep) {
    const ConstBytes message = task.receive(link.id, get_flux_channel(stage, substep).get_receive_tag(link));
    fine_fluxes[substep] = make_view(view_as<double>(message).data(), faces, spec.component_count);
  }
  const double factor = -link.direction[axis] / topology.get_geometry(stage.id, stage.get_location()).cell_size[axis];
  for (int component = 0; component < spec.component_count; ++component) {
    faces.for_each_index([&](const Index& face) {
      double excess = -coarse_flux(face, component);
      for (int substep = 0; substep < substep_count; ++substep) excess += fine_fluxes[substep](face, component);
      state(shift_index(face, axis, link.direction[axis] > 0 ? -1 : 0), component) += factor * excess;
    });
  }
}

}  // namespace

bool needs_flux_correction(const PatchStage& stage) {
  return std::ranges::any_of(stage.get_links(), is_finer_face) ||
         std::ranges::any_of(stage.get_links(), is_coarser_face);
}

void declare_flux_tasks(const PatchStage& stage, StageBuilder& builder) {
  builder.add_task(kSendFluxes, 0, TaskKind::kCommunication);
  declare_flux_reads(stage, builder);
  for (const Link& link : stage.get_links()) {
    if (is_coarser_face(link)) builder.sends(link.id, get_flux_channel(stage, 0).get_send_tag(link));
  }
  if (std::ranges::none_of(stage.get_links(), is_finer_face)) return;
  builder.add_task(kApplyFluxes, 0, TaskKind::kCommunication);
  builder.writes(get_current_block(stage.get_operation().written_fields.front()));
  declare_flux_reads(stage, builder);
  for (const Link& link : stage.get_links()) {
    for (int substep = 0; is_finer_face(link) && substep < count_fine_substeps(stage); ++substep) {
      builder.receives(link.id, get_flux_channel(stage, substep).get_receive_tag(link));
    }
  }
}

void send_fluxes(const PatchStage& stage, TaskContext& task) {
  const Topology& topology = stage.program.topology;
  for (const Link& link : stage.get_links()) {
    if (!is_coarser_face(link)) continue;
    const Field flux = stage.get_operation().read_fields[link.get_face_axis()];
    const FieldSpec& spec = stage.program.fields[flux.index];
    const std::size_t value_count = spec.count_values(get_ghost_box(topology, spec, link.get_reverse(), 0));
    const MutableBytes message =
        task.send(link.id, get_flux_channel(stage, 0).get_send_tag(link), value_count * sizeof(double));
    pack_ghost_box(topology, spec, link, 0, view_field(spec, task.read_block(get_current_block(flux))),
                   view_as<double>(message).data());
  }
}

void apply_fluxes(const PatchStage& stage, TaskContext& task) {
  const Field field = stage.get_operation().written_fields.front();
  const OutputView state = view_field(stage.program.fields[field.index], task.write_block(get_current_block(field)));
  for (const Link& link : stage.get_links()) {
    if (is_finer_face(link)) correct_face(stage, task, link, state);
  }
}

}  // namespace nudge::mesh
