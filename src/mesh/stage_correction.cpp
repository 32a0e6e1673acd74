#include "mesh/stage_correction.h"

#include "mesh/admissible_cells.h"

namespace nudge::mesh {
namespace {

int get_face_number(const Link& link) {
  return 2 * link.get_face_axis() + (link.direction[link.get_face_axis()] > 0 ? 1 : 0);
}

template <typename Function>
void for_each_receiving_link(const PatchStage& stage, std::span<const FieldSpec> fluxes, const Function& function) {
  for (const Link& link : stage.get_links()) {
    if (get_flux_role(stage, link) == FluxRole::kReceiver) function(link, LinkFaces(stage, link, fluxes));
  }
}

template <typename Function>
void for_each_flux(const FieldSpec& flux, const LinkFaces& faces, const Function& function) {
  for (int component = 0; component < flux.component_count; ++component)
    faces.box.for_each_index([&](const Index& face) { function(face, component); });
}

}  // namespace

StageCorrection::StageCorrection(const Program& program, const Operation& update, const Operation& first_update)
    : Operation("stage_correction"),
      update_(update),
      first_update_(first_update),
      output_(find_flux_stage(update).value().output),
      fluxes_(create_flux_specs(program, output_)) {
  accesses.written_fields = {output_};
}

void StageCorrection::compile(Program& program) {
  differences_block_ = program.reserve_block(fmt::format("flux differences {}", first_update_.index));
  send_task_ = program.add_task_type("send_stage_fluxes", std::bind_front(&StageCorrection::send_fluxes, this));
  apply_task_ = program.add_task_type("apply_stage_fluxes", std::bind_front(&StageCorrection::apply_differences, this));
}

FluxRole StageCorrection::get_role(const PatchStage& stage, const Link& link) const {
  const FluxRole role = get_flux_role(stage, link);
  const bool has_message = is_first_stage() && (!link.is_coarser() || stage.get_cursor().substep % 2 == 0);
  return role == FluxRole::kSender && !has_message ? FluxRole::kNone : role;
}

bool StageCorrection::has_role(const PatchStage& stage, FluxRole role) const {
  return std::ranges::any_of(stage.get_links(), [&](const Link& link) { return get_role(stage, link) == role; });
}

bool StageCorrection::has_tasks(const PatchStage& stage) const {
  return has_role(stage, FluxRole::kSender) || has_role(stage, FluxRole::kReceiver);
}

void StageCorrection::declare_tasks(const PatchStage& stage, StageBuilder& builder) const {
  const BlockId fluxes = get_boundary_flux_block(update_);
  if (has_role(stage, FluxRole::kSender)) {
    builder.add_task(send_task_, 0, TaskKind::kCommunication).reads(fluxes);
    for (const Link& link : stage.get_links()) {
      if (get_role(stage, link) == FluxRole::kSender) builder.sends(link.id, get_channel(stage).get_send_tag(link));
    }
  }
  if (!has_role(stage, FluxRole::kReceiver)) return;
  builder.add_task(apply_task_, 0, TaskKind::kCommunication)
      .writes(get_current_block(output_))
      .writes(fluxes)
      .writes(differences_block_);
  for (const Link& link : stage.get_links()) {
    if (is_first_stage() && get_role(stage, link) == FluxRole::kReceiver)
      builder.receives(link.id, get_channel(stage).get_receive_tag(link));
  }
}

void StageCorrection::send_fluxes(const PatchStage& stage, TaskContext& task) const {
  const BoundaryFluxLayout layout(stage, fluxes_);
  for (const Link& link : stage.get_links()) {
    if (get_role(stage, link) != FluxRole::kSender) continue;
    send_link_fluxes(stage, task, link, get_channel(stage).get_send_tag(link), fluxes_[link.get_face_axis()],
                     layout.view_face(task.read_block(get_boundary_flux_block(update_)), get_face_number(link)));
  }
}

void StageCorrection::store_differences(const PatchStage& stage, TaskContext& task) const {
  const BoundaryFluxLayout layout(stage, fluxes_);
  const ConstBytes own_block = task.read_block(get_boundary_flux_block(update_));
  const MutableBytes block = task.resize_block(differences_block_, layout.get_size_bytes(), Lifetime::kStep);
  view_as<double>(block).back() = view_as<double>(own_block).back();
  thread_local std::vector<double> storage;
  for_each_receiving_link(stage, fluxes_, [&](const Link& link, const LinkFaces& faces) {
    const ConstBytes message = task.receive(link.id, get_channel(stage).get_receive_tag(link));
    const InputView received = view_link_fluxes(stage, link, faces, output_, fluxes_[faces.axis], message, storage);
    const InputView own = layout.view_face(own_block, get_face_number(link));
    const OutputView differences = layout.view_face(block, get_face_number(link));
    const double dt_ratio = link.is_finer() ? 2 : 1;
    for_each_flux(fluxes_[faces.axis], faces, [&](const Index& face, int component) {
      *differences.get_address(face, component) =
          dt_ratio * *received.get_address(face, component) - *own.get_address(face, component);
    });
  });
}

void StageCorrection::apply_differences(const PatchStage& stage, TaskContext& task) const {
  if (is_first_stage()) store_differences(stage, task);
  const BoundaryFluxLayout layout(stage, fluxes_);
  const MutableBytes own_block = task.write_block(get_boundary_flux_block(update_));
  const ConstBytes block = task.read_block(differences_block_);
  if (view_as<double>(block).back() == 0) return;
  const double ratio = view_as<double>(own_block).back() / view_as<double>(block).back();
  thread_local std::vector<double> storage;
  const auto compute_excess = [&](const Link& link, const LinkFaces& faces) {
    const OutputView excess = make_scratch_view(storage, fluxes_[faces.axis], faces.box);
    const InputView differences = layout.view_face(block, get_face_number(link));
    for_each_flux(fluxes_[faces.axis], faces, [&](const Index& face, int component) {
      *excess.get_address(face, component) = ratio * *differences.get_address(face, component);
    });
    return excess;
  };
  const FieldSpec& spec = stage.program.fields[output_.index];
  const OutputView values = view_field(spec, task.write_block(get_current_block(output_)));
  SavedCells saved_cells(spec, values);
  if (spec.is_admissible)
    for_each_receiving_link(stage, fluxes_,
                            [&](const Link&, const LinkFaces& faces) { saved_cells.save_box(faces.get_cells()); });
  for_each_receiving_link(stage, fluxes_, [&](const Link& link, const LinkFaces& faces) {
    faces.add_fluxes(spec, stage.get_geometry(), compute_excess(link, faces), values);
  });
  const std::vector<Index> rejected_cells = saved_cells.list_invalidated_cells();
  if (!rejected_cells.empty()) saved_cells.restore_cells(rejected_cells);
  for_each_receiving_link(stage, fluxes_, [&](const Link& link, const LinkFaces& faces) {
    const OutputView excess = compute_excess(link, faces), own = layout.view_face(own_block, get_face_number(link));
    for_each_flux(fluxes_[faces.axis], faces, [&](const Index& face, int component) {
      if (!std::ranges::binary_search(rejected_cells, faces.get_cell(face)))
        *own.get_address(face, component) += *excess.get_address(face, component);
    });
  });
}

}  // namespace nudge::mesh
