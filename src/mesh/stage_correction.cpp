#include "mesh/stage_correction.h"

#include "mesh/admissible_cells.h"
#include "mesh/value_range.h"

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

/// The arrays in the block of the first stage's fluxes, each with their layout. A block of their own would change the
/// ids of stored blocks.
enum FirstStageArray : std::size_t { kFluxes, kDifferences, kStartValues, kCorrectedValues, kFirstStageArrayCount };

template <typename Byte>
auto view_array(const BoundaryFluxLayout& layout, std::span<Byte> block, FirstStageArray array, const Link& link) {
  return layout.view_face(block.subspan(array * layout.get_size_bytes()), get_face_number(link));
}

double get_flux_factor(const BoundaryFluxLayout& layout, ConstBytes block) {
  return view_as<double>(block)[layout.count_values()];
}

/// Returns `ratio` times the differences at `faces`. Valid until this thread's next call.
OutputView scale_differences(const FieldSpec& flux, const LinkFaces& faces, const InputView& differences,
                             double ratio) {
  thread_local std::vector<double> storage;
  const OutputView excess = make_scratch_view(storage, flux, faces.box);
  for_each_flux(flux, faces, [&](const Index& face, int component) {
    *excess.get_address(face, component) = ratio * *differences.get_address(face, component);
  });
  return excess;
}

/// The share of `change` that keeps `value` within `range`, which holds valid values, or between that and `estimate`.
/// The estimate counts only as far as it keeps the sign of the range.
double compute_bounded_share(double value, double change, ValueRange range, double estimate) {
  // Otherwise the rounding errors of a uniform component would stop the correction of the others.
  if (std::abs(change) < 1e-14 * std::abs(value)) return 1;
  if (range.min_value >= 0) estimate = std::max(estimate, 0.5 * range.min_value);
  if (range.max_value < 0) estimate = std::min(estimate, 0.5 * range.max_value);
  range.include_value(estimate);
  // The margin keeps rounding errors from passing a bound of 0.
  change *= 1 + 1e-12;
  return range.compute_scale(value, change, change);
}

}  // namespace

StageCorrection::StageCorrection(const Program& program, const Operation& update, const Operation& first_update)
    : Operation("stage_correction"),
      update_(update),
      first_update_(first_update),
      stage_(find_flux_stage(update).value()),
      fluxes_(create_flux_specs(program, stage_.output)) {
  accesses.written_fields = {stage_.output};
  for (const Field field : {stage_.state, stage_.input}) add_handle(accesses.read_fields, field);
}

void StageCorrection::compile(Program& program) {
  is_bounded_ = std::ranges::any_of(
      std::array{stage_.state, find_flux_stage(first_update_).value().output},
      [&](Field field) { return program.fields[field.index].prolongation != Prolongation::kQuadratic; });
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
      .writes(get_current_block(stage_.output))
      .writes(fluxes)
      .writes(get_boundary_flux_block(first_update_));
  if (is_bounded_) builder.reads(get_current_block(stage_.state)).reads(get_current_block(stage_.input));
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
  const MutableBytes block = task.resize_block(get_boundary_flux_block(update_),
                                               kFirstStageArrayCount * layout.get_size_bytes(), Lifetime::kStep);
  thread_local std::vector<double> storage;
  for_each_receiving_link(stage, fluxes_, [&](const Link& link, const LinkFaces& faces) {
    const ConstBytes message = task.receive(link.id, get_channel(stage).get_receive_tag(link));
    const InputView received =
        view_link_fluxes(stage, link, faces, stage_.output, fluxes_[faces.axis], message, storage);
    const OutputView own = view_array(layout, block, kFluxes, link);
    const OutputView differences = view_array(layout, block, kDifferences, link);
    const double dt_ratio = link.is_finer() ? 2 : 1;
    for_each_flux(fluxes_[faces.axis], faces, [&](const Index& face, int component) {
      *differences.get_address(face, component) =
          dt_ratio * *received.get_address(face, component) - *own.get_address(face, component);
    });
  });
}

OutputView StageCorrection::compute_shares(const PatchStage& stage, const TaskContext& task, double ratio) const {
  const BoundaryFluxLayout layout(stage, fluxes_);
  const ConstBytes block = task.read_block(get_boundary_flux_block(first_update_));
  const FieldSpec& spec = stage.program.fields[stage_.output.index];
  const auto view_values = [&](Field field) { return view_field(spec, task.read_block(get_current_block(field))); };
  const InputView state = view_values(stage_.state), input = view_values(stage_.input),
                  output = view_values(stage_.output);
  thread_local std::array<std::vector<double>, 2> buffers;
  const OutputView changes = make_scratch_view(buffers[0], spec, spec.owned_box);
  const OutputView shares = make_scratch_view(buffers[1], spec, spec.owned_box);
  std::ranges::fill(buffers[0], 0.0);
  for_each_receiving_link(stage, fluxes_, [&](const Link& link, const LinkFaces& faces) {
    const InputView differences = view_array(layout, block, kDifferences, link);
    faces.add_fluxes(spec, stage.get_geometry(), scale_differences(fluxes_[faces.axis], faces, differences, ratio),
                     changes);
  });
  for_each_receiving_link(stage, fluxes_, [&](const Link& link, const LinkFaces& faces) {
    const InputView start_values = view_array(layout, block, kStartValues, link);
    const InputView corrected_values = view_array(layout, block, kCorrectedValues, link);
    const auto compute_share = [&](const Index& face, int component) {
      const Index cell = faces.get_cell(face);
      const double value = *output.get_address(cell, component), change = *changes.get_address(cell, component);
      ValueRange range(value);
      range.include_value(*input.get_address(cell, component));
      const double start = range.include_value(is_first_stage() ? *state.get_address(cell, component)
                                                                : *start_values.get_address(face, component));
      const double first = is_first_stage() ? value + change : *corrected_values.get_address(face, component);
      return compute_bounded_share(value, change, range, start + std::max(ratio, 1.0) * (first - start));
    };
    faces.box.for_each_index([&](const Index& face) {
      const int group_size = spec.limits_components_separately ? 1 : spec.component_count;
      for (int first = 0; first < spec.component_count; first += group_size) {
        double share = 1;
        for (int offset = 0; offset < group_size; ++offset)
          share = std::min(share, compute_share(face, first + offset));
        for (int offset = 0; offset < group_size; ++offset)
          *shares.get_address(faces.get_cell(face), first + offset) = share;
      }
    });
  });
  return shares;
}

void StageCorrection::apply_differences(const PatchStage& stage, TaskContext& task) const {
  if (is_first_stage()) store_differences(stage, task);
  const BoundaryFluxLayout layout(stage, fluxes_);
  const MutableBytes own_block = task.write_block(get_boundary_flux_block(update_));
  const MutableBytes first_block = task.write_block(get_boundary_flux_block(first_update_));
  if (get_flux_factor(layout, first_block) == 0) return;
  const double ratio = get_flux_factor(layout, own_block) / get_flux_factor(layout, first_block);
  const OutputView shares = is_bounded_ ? compute_shares(stage, task, ratio) : OutputView{};
  const auto compute_excess = [&](const Link& link, const LinkFaces& faces) {
    const FieldSpec& flux = fluxes_[faces.axis];
    const OutputView excess =
        scale_differences(flux, faces, view_array(layout, ConstBytes(first_block), kDifferences, link), ratio);
    if (!is_bounded_) return excess;
    for_each_flux(flux, faces, [&](const Index& face, int component) {
      *excess.get_address(face, component) *= *shares.get_address(faces.get_cell(face), component);
    });
    return excess;
  };
  const FieldSpec& spec = stage.program.fields[stage_.output.index];
  const OutputView values = view_field(spec, task.write_block(get_current_block(stage_.output)));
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
    const OutputView excess = compute_excess(link, faces), own = view_array(layout, own_block, kFluxes, link);
    for_each_flux(fluxes_[faces.axis], faces, [&](const Index& face, int component) {
      if (!std::ranges::binary_search(rejected_cells, faces.get_cell(face)))
        *own.get_address(face, component) += *excess.get_address(face, component);
    });
    if (!is_bounded_ || !is_first_stage()) return;
    const InputView state = view_field(spec, task.read_block(get_current_block(stage_.state)));
    for (const auto& [array, source] : {std::pair{kStartValues, state}, {kCorrectedValues, make_input_view(values)}}) {
      const OutputView target = view_array(layout, own_block, array, link);
      for_each_flux(fluxes_[faces.axis], faces, [&](const Index& face, int component) {
        *target.get_address(face, component) = *source.get_address(faces.get_cell(face), component);
      });
    }
  });
}

}  // namespace nudge::mesh
