#include "mesh/flux_correction.h"

#include <algorithm>

#include "mesh/admissible_cells.h"
#include "mesh/component_signs.h"
#include "mesh/connection_transform.h"
#include "mesh/halo.h"
#include "mesh/volume_weights.h"

namespace nudge::mesh {
namespace {

bool has_flux_role(const PatchStage& stage, FluxRole role) {
  return std::ranges::any_of(stage.get_links(), [&](const Link& link) { return get_flux_role(stage, link) == role; });
}

/// Adds the axis of `faces` to the `axes` of each component whose `excess` is not 0.
void add_corrected_axis(const LinkFaces& faces, const OutputView& excess, std::span<std::bitset<3>> axes) {
  for (int component = 0; std::cmp_less(component, axes.size()); ++component) {
    const std::span fluxes(excess.get_address(faces.box.lower, component), faces.box.count_indices());
    if (std::ranges::any_of(fluxes, [](double flux) { return flux != 0; })) axes[component].set(faces.axis);
  }
}

/// Takes the fluxes from face fields.
class FieldFluxCorrection final : public FluxCorrection {
 public:
  FieldFluxCorrection(const Program& program, Field state, const std::vector<Field>& fluxes)
      : FluxCorrection(program, state), fields_(program.fields) {
    accesses.read_fields = fluxes;
  }

  void compile(Program& program) override {
    for (const Field flux : accesses.read_fields) check_last_writer(program, flux);
    FluxCorrection::compile(program);
  }

 private:
  /// A loop or subcycle that ends before the correction leaves only its last fluxes, unless its kernel sums them.
  void check_last_writer(const Program& program, Field flux) const {
    for (int writer_index = index - 1; writer_index > scope.repeat_start; --writer_index) {
      const Operation& writer = *program.operations[writer_index];
      if (!contains_handle(writer.accesses.written_fields, flux)) continue;
      if (writer.scope.repeat_start == scope.repeat_start || contains_handle(writer.accesses.read_fields, flux)) return;
      throw Error(fmt::format(
          "kernel '{}' replaces the fluxes '{}' in each {}, so add_flux_correction must be inside the same body, not "
          "after it",
          writer.name, fields_[flux.index].name,
          writer.scope.is_in_subcycle ? "substep of add_subcycle" : "iteration of a loop"));
    }
  }

  void declare_flux_reads(StageBuilder& builder) const override {
    for (const Field flux : accesses.read_fields) builder.reads(get_current_block(flux));
  }

  [[nodiscard]] InputView read_fluxes(const PatchStage& /*stage*/, const TaskContext& task, const FieldSpec& flux,
                                      bool /*is_upper*/) const override {
    const Field field = accesses.read_fields[*flux.face_axis];
    return view_field(fields_[field.index], task.read_block(get_current_block(field)));
  }

  const std::vector<FieldSpec>& fields_;
};

}  // namespace

LinkFaces::LinkFaces(const PatchStage& stage, const Link& link, std::span<const FieldSpec> fluxes)
    : axis(link.get_face_axis()),
      is_upper(link.direction[axis] > 0),
      box(get_ghost_box(stage.program.topology, fluxes[axis], link)) {}

void LinkFaces::add_fluxes(const FieldSpec& spec, const PatchGeometry& geometry, const OutputView& excess,
                           const OutputView& state) const {
  thread_local std::vector<double> storage;
  const OutputView weights =
      spec.volume_weight ? tabulate_volume_weights(spec, geometry, get_cells(), storage) : OutputView{};
  box.for_each_index([&](const Index& face) {
    const Index cell = get_cell(face);
    const double weight = spec.volume_weight ? *weights.get_address(cell) : 1;
    const double factor = (is_upper ? -1 : 1) / (geometry.cell_size[axis] * weight);
    for (int component = 0; component < spec.component_count; ++component) {
      *state.get_address(cell, component) += factor * *excess.get_address(face, component);
    }
  });
}

void send_link_fluxes(const PatchStage& stage, TaskContext& task, const Link& link, MessageTag tag,
                      const FieldSpec& flux, const InputView& fluxes) {
  const Box faces = get_sent_box(stage.program.topology, flux, link.get_reverse());
  const MutableBytes message = task.send(link.id, tag, flux.count_values(faces) * sizeof(double));
  (link.is_coarser() ? restrict_values : copy_values)(flux, fluxes, make_view(view_as<double>(message).data(), faces),
                                                      faces);
}

InputView view_link_fluxes(const PatchStage& stage, const Link& link, const LinkFaces& faces, Field state,
                           const FieldSpec& flux, ConstBytes message, std::vector<double>& storage) {
  const InputView fluxes = make_view(view_as<double>(message).data(), faces.box);
  const Connection* connection = stage.program.topology.find_transform(stage.get_location(), link);
  if (connection == nullptr) return fluxes;
  const OutputView copy = make_scratch_view(storage, flux, faces.box);
  copy_values(flux, fluxes, copy, faces.box);
  apply_transform(stage.program.topology, *connection, flux,
                  {state, true, faces.is_upper, stage.get_geometry(), faces.box, copy});
  return make_input_view(copy);
}

void SimulationBase::add_flux_correction(Field state, const std::vector<Field>& fluxes) {
  const FieldSpec& state_spec = program_->fields.at(state.index);
  bool is_valid = !state_spec.face_axis && std::cmp_equal(fluxes.size(), state_spec.dimension_count);
  for (int axis = 0; is_valid && axis < state_spec.dimension_count; ++axis) {
    const FieldSpec& flux = program_->fields.at(fluxes[axis].index);
    is_valid = flux.face_axis == axis && flux.component_count == state_spec.component_count;
  }
  if (!is_valid) {
    throw Error(
        fmt::format("the flux correction of '{}' needs a cell field and {} face fields in axis order, each "
                    "with {} components",
                    state_spec.name, state_spec.dimension_count, state_spec.component_count));
  }
  program_->add_operation<FieldFluxCorrection>(*program_, state, fluxes);
}

std::vector<FieldSpec> create_flux_specs(const Program& program, Field state) {
  const FieldSpec& spec = program.fields.at(state.index);
  std::vector<FieldSpec> fluxes(spec.dimension_count);
  for (int axis = 0; axis < spec.dimension_count; ++axis) {
    fluxes[axis] = create_field_spec(program.topology, "flux of " + spec.name,
                                     {.component_count = spec.component_count, .face_axis = axis});
  }
  return fluxes;
}

std::bitset<6> find_corrected_faces(const PatchStage& stage) {
  std::bitset<6> is_corrected;
  for (const Link& link : stage.get_links()) {
    if (get_flux_role(stage, link) == FluxRole::kNone) continue;
    const int axis = link.get_face_axis();
    is_corrected.set(2 * axis + (link.direction[axis] > 0 ? 1 : 0));
  }
  return is_corrected;
}

FluxCorrection::FluxCorrection(const Program& program, Field state)
    : Operation("flux_correction"), state_(state), fluxes_(create_flux_specs(program, state)) {
  accesses.written_fields = {state};
}

void FluxCorrection::compile(Program& program) {
  send_task_ = program.add_task_type("send_fluxes", std::bind_front(&FluxCorrection::send_fluxes, this));
  apply_task_ = program.add_task_type("apply_fluxes", std::bind_front(&FluxCorrection::apply_fluxes, this));
  if (!can_reject(program)) return;
  rejection_task_ =
      program.add_task_type("apply_rejected_fluxes", std::bind_front(&FluxCorrection::apply_rejected_fluxes, this));
}

bool FluxCorrection::can_reject(const Program& program) const {
  const FieldSpec& spec = program.fields[state_.index];
  return spec.is_admissible || (follows_stages && needs_sign_limits(spec));
}

/// In a subcycle a fine patch sends the fluxes of each substep separately, so it needs no flux register.
MessageChannel FluxCorrection::get_channel(const PatchStage& stage, int fine_substep) const {
  return {index, stage.get_cursor().get_branch_sequence(), stage.get_substep_time(fine_substep == 1)};
}

void FluxCorrection::declare_tasks(const PatchStage& stage, StageBuilder& builder) const {
  if (has_flux_role(stage, FluxRole::kSender)) {
    declare_flux_reads(builder.add_task(send_task_, 0, TaskKind::kCommunication));
    for (const Link& link : stage.get_links()) {
      if (get_flux_role(stage, link) == FluxRole::kSender)
        builder.sends(link.id, get_channel(stage, 0).get_send_tag(link));
    }
  }
  if (has_flux_role(stage, FluxRole::kReceiver)) {
    declare_flux_reads(builder.add_task(apply_task_, 0, TaskKind::kCommunication).writes(get_current_block(state_)));
    for (const Link& link : stage.get_links()) {
      if (get_flux_role(stage, link) != FluxRole::kReceiver) continue;
      for (int substep = 0; substep < count_fine_substeps(link); ++substep) {
        builder.receives(link.id, get_channel(stage, substep).get_receive_tag(link));
      }
      if (can_reject(stage.program)) builder.sends(link.id, get_rejection_tag(stage, link));
    }
  }
  // After the task that applies fluxes, for which the finer neighbors wait.
  bool has_rejection_task = false;
  for (const Link& link : stage.get_links()) {
    if (!awaits_rejection(stage, link)) continue;
    if (!std::exchange(has_rejection_task, true)) {
      builder.add_task(rejection_task_, 0, TaskKind::kCommunication).writes(get_current_block(state_));
      if (const auto block = stage.program.fields[state_.index].unrepaired_cells_block) builder.writes(*block);
    }
    builder.receives(link.id, get_channel(stage, 0).get_receive_tag(link));
  }
}

bool FluxCorrection::awaits_rejection(const PatchStage& stage, const Link& link) const {
  // A coarser neighbor answers once for two substeps.
  return can_reject(stage.program) && get_flux_role(stage, link) == FluxRole::kSender &&
         (!scope.is_in_subcycle || !link.is_coarser() || stage.get_cursor().substep % 2 == 1);
}

void FluxCorrection::send_fluxes(const PatchStage& stage, TaskContext& task) const {
  for (const Link& link : stage.get_links()) {
    if (get_flux_role(stage, link) != FluxRole::kSender) continue;
    const int axis = link.get_face_axis();
    send_link_fluxes(stage, task, link, get_channel(stage, 0).get_send_tag(link), fluxes_[axis],
                     read_fluxes(stage, task, fluxes_[axis], link.direction[axis] > 0));
  }
}

OutputView FluxCorrection::compute_excess(const PatchStage& stage, const TaskContext& task, const Link& link,
                                          std::vector<double>& storage) const {
  const LinkFaces link_faces(stage, link, fluxes_);
  const auto [axis, is_upper, faces] = link_faces;
  const InputView coarse_flux = read_fluxes(stage, task, fluxes_[axis], is_upper);
  std::array<InputView, 2> fine_fluxes;
  for (int substep = 0; substep < count_fine_substeps(link); ++substep) {
    const ConstBytes message = task.receive(link.id, get_channel(stage, substep).get_receive_tag(link));
    thread_local std::array<std::vector<double>, 2> buffers;
    fine_fluxes[substep] = view_link_fluxes(stage, link, link_faces, state_, fluxes_[axis], message, buffers[substep]);
  }
  const OutputView excess = make_scratch_view(storage, fluxes_[axis], faces);
  for (int component = 0; component < fluxes_[axis].component_count; ++component) {
    faces.for_each_index([&](const Index& face) {
      double& value = *excess.get_address(face, component) = -*coarse_flux.get_address(face, component);
      for (int substep = 0; substep < count_fine_substeps(link); ++substep) {
        value += *fine_fluxes[substep].get_address(face, component);
      }
    });
  }
  return excess;
}

void FluxCorrection::apply_fluxes(const PatchStage& stage, TaskContext& task) const {
  const FieldSpec& spec = stage.program.fields[state_.index];
  const OutputView state = view_field(spec, task.write_block(get_current_block(state_)));
  const auto for_each_sender = [&](const auto& function) {
    for (const Link& link : stage.get_links()) {
      if (get_flux_role(stage, link) == FluxRole::kReceiver) function(link, LinkFaces(stage, link, fluxes_));
    }
  };
  SavedCells saved_cells(spec, state);
  if (spec.is_admissible) {
    for_each_sender([&](const Link& /*link*/, const LinkFaces& faces) { saved_cells.save_box(faces.get_cells()); });
  }
  const bool keeps_signs = follows_stages && needs_sign_limits(spec);
  thread_local std::vector<double> buffer, uncorrected;
  if (keeps_signs) uncorrected.assign(state.origin, state.origin + spec.count_values(spec.owned_box));
  std::vector<std::bitset<3>> corrected_axes(keeps_signs ? spec.component_count : 0);
  for_each_sender([&](const Link& link, const LinkFaces& faces) {
    const OutputView excess = compute_excess(stage, task, link, buffer);
    add_corrected_axis(faces, excess, corrected_axes);
    faces.add_fluxes(spec, stage.get_geometry(), excess, state);
  });
  std::vector<double> rejected_shares;
  if (keeps_signs)
    redistribute_correction(spec, stage.get_geometry(), corrected_axes, uncorrected.data(), state.origin,
                            &rejected_shares);
  const std::vector<Index> rejected_cells = saved_cells.list_invalidated_cells();
  // The messages stay empty.
  if (rejected_cells.empty() && rejected_shares.empty()) return;
  saved_cells.restore_cells(rejected_cells);
  const auto get_rejected_share = [&](const Index& cell, int component) -> double {
    if (keeps_signs) return *make_view(rejected_shares.data(), spec.owned_box).get_address(cell, component);
    return std::ranges::binary_search(rejected_cells, cell) ? 1 : 0;
  };
  for_each_sender([&](const Link& link, const LinkFaces& faces) {
    const OutputView excess = compute_excess(stage, task, link, buffer);
    const MutableBytes message =
        task.send(link.id, get_rejection_tag(stage, link), spec.count_values(faces.box) * sizeof(double));
    const OutputView rejected = make_view(view_as<double>(message).data(), faces.box);
    faces.box.for_each_index([&](const Index& face) {
      for (int component = 0; component < spec.component_count; ++component) {
        const double share = get_rejected_share(faces.get_cell(face), component);
        *rejected.get_address(face, component) = share > 0 ? -share * *excess.get_address(face, component) : 0;
      }
    });
  });
}

void FluxCorrection::apply_rejected_fluxes(const PatchStage& stage, TaskContext& task) const {
  const Topology& topology = stage.program.topology;
  std::vector<std::pair<const Link*, ConstBytes>> messages;
  for (const Link& link : stage.get_links()) {
    if (!awaits_rejection(stage, link)) continue;
    const ConstBytes message = task.receive(link.id, get_channel(stage, 0).get_receive_tag(link));
    if (!message.empty()) messages.emplace_back(&link, message);
  }
  if (messages.empty()) return;
  const FieldSpec& spec = stage.program.fields[state_.index];
  const OutputView state = view_field(spec, task.write_block(get_current_block(state_)));
  SavedCells saved_cells(spec, state);
  for (const auto& [link, message] : messages) saved_cells.save_box(LinkFaces(stage, *link, fluxes_).get_cells());
  std::vector<double> buffer, uncorrected;
  if (!spec.is_admissible) uncorrected.assign(state.origin, state.origin + spec.count_values(spec.owned_box));
  std::vector<std::bitset<3>> corrected_axes(spec.component_count);
  for (const auto& [link, message] : messages) {
    const LinkFaces faces(stage, *link, fluxes_);
    const FieldSpec& flux = fluxes_[faces.axis];
    const InputView rejected =
        make_view(view_as<double>(message).data(), get_sent_box(topology, flux, link->get_reverse()));
    const OutputView excess = make_scratch_view(buffer, flux, faces.box);
    (link->is_coarser() ? repeat_values : copy_values)(flux, rejected, excess, faces.box);
    if (const Connection* connection = topology.find_transform(stage.get_location(), *link)) {
      apply_transform(topology, *connection, flux,
                      {state_, true, faces.is_upper, stage.get_geometry(), faces.box, excess});
    }
    add_corrected_axis(faces, excess, corrected_axes);
    faces.add_fluxes(spec, stage.get_geometry(), excess, state);
  }
  // The amount that returns can have left the cell at the face in the second substep.
  if (!spec.is_admissible)
    return redistribute_correction(spec, stage.get_geometry(), corrected_axes, uncorrected.data(), state.origin);
  for (const Index& cell : saved_cells.list_invalidated_cells()) {
    if (mix_until_admissible(spec, stage.get_geometry(), state, cell) || !spec.unrepaired_cells_block) continue;
    const BlockId block = *spec.unrepaired_cells_block;
    view_as<Index>(task.resize_block(block, task.read_block(block).size() + sizeof(Index), Lifetime::kStep)).back() =
        cell;
  }
}

}  // namespace nudge::mesh
