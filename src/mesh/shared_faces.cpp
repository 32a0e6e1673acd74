#include "mesh/shared_faces.h"

#include "mesh/connection_transform.h"
#include "mesh/face_replacement.h"
#include "mesh/prolongation.h"
#include "mesh/volume_weights.h"

namespace nudge::mesh {
namespace {

/// True if a patch with `change` copies the faces of its neighbor at `link`.
bool copies_faces(const Link& link, Refinement change, Refinement neighbor_change) {
  if (change == Refinement::kCoarsen) return link.is_coarser() && neighbor_change == Refinement::kKeep;
  if (change != Refinement::kRefine || link.is_coarser()) return false;
  return link.is_finer() || (neighbor_change == Refinement::kRefine && link.direction[link.get_face_axis()] < 0);
}

/// The patch's own faces that its neighbor at `link` touches.
Box get_shared_box(const Topology& topology, const FieldSpec& field, const Link& link) {
  Box neighbor = topology.get_neighbor_box(link);
  ++neighbor.upper[link.get_face_axis()];
  return intersect_boxes(neighbor, field.owned_box);
}

/// As get_shared_box, at the resolution of the patch's children.
Box get_refined_shared_box(const Topology& topology, const FieldSpec& field, const Link& link) {
  const Box box = refine_box(field, get_shared_box(topology, field, link));
  return get_layer(box, link.get_face_axis(), box.lower[link.get_face_axis()]);
}

/// Converts `box` of `faces`, which the patch of `stage` has received from `link`, to its frame.
void transform_faces(const PatchStage& stage, Field field, const Link& link, const Box& box, OutputView faces) {
  const Topology& topology = stage.program.topology;
  const Connection* connection = topology.find_transform(stage.get_location(), link);
  if (connection == nullptr) return;
  faces.limits.included = convert_to_ranges(box);
  // These values are stored, so they must keep their bounds like prolonged ones.
  FieldSpec spec = stage.program.fields[field.index];
  spec.clamps_twist_shift = true;
  apply_transform(topology, *connection, spec,
                  {field, false, link.direction[link.get_face_axis()] > 0, stage.get_geometry(), box, faces});
}

LinkSet get_sending_links(const PatchStage& stage) { return stage.descriptor.operation_state[0]; }
LinkSet get_receiving_links(const PatchStage& stage) { return stage.descriptor.operation_state[1]; }
bool is_refining(const PatchStage& stage) {
  return stage.get_cursor().get_regrid_summary().change == Refinement::kRefine;
}

template <typename Function>
void for_each_selected_link(const PatchStage& stage, LinkSet links, const Function& function) {
  for (std::size_t index = 0; const Link& link : stage.get_links()) {
    if (links[index++]) function(link);
  }
}

}  // namespace

void ShareFacesOperation::compile(Program& program) {
  std::ranges::copy_if(program.persistent_fields, std::back_inserter(fields_),
                       [&](Field field) { return program.is_adaptive() && program.fields[field.index].face_axis; });
  if (fields_.empty()) return;
  plan_block_ = reserve_plan_block(program);
  faces_block_ = program.reserve_block("shared faces");
  send_task_ = program.add_task_type("send_shared_faces", std::bind_front(&ShareFacesOperation::send_faces, this));
  receive_task_ =
      program.add_task_type("receive_shared_faces", std::bind_front(&ShareFacesOperation::receive_faces, this));
}

template <typename Function>
void ShareFacesOperation::for_each_field(const PatchStage& stage, const Link& link, const Function& function) const {
  for (const Field field : fields_) {
    const FieldSpec& spec = stage.program.fields[field.index];
    // The other prolongations of a face use only the values on that face.
    const bool is_needed = link.is_finer() || link.is_coarser() || spec.prolongation == Prolongation::kLimited;
    if (spec.face_axis == link.get_face_axis() && is_needed) function(field, spec);
  }
}

LinkSet ShareFacesOperation::select_sharing_links(const PatchStage& stage, const PatchEditor& patch,
                                                  bool is_receiver) const {
  if (fields_.empty()) return {};
  const RegridPlan& plan = view_as<RegridPlan>(patch.read_block(plan_block_))[0];
  return select_links(stage, [&](const Link& link) {
    bool has_fields = false;
    for_each_field(stage, link, [&](Field /*field*/, const FieldSpec& /*spec*/) { has_fields = true; });
    if (!link.is_face() || !has_fields) return false;
    const Refinement neighbor_change = plan.link_changes[&link - stage.get_links().data()];
    // The initializer sets the children of a setup step.
    if (stage.is_setup_step() && (is_receiver ? plan.change : neighbor_change) == Refinement::kRefine) return false;
    return is_receiver ? copies_faces(link, plan.change, neighbor_change)
                       : copies_faces(link.get_reverse(), neighbor_change, plan.change);
  });
}

int ShareFacesOperation::finish_stage(PatchStage& stage, StageOutcome& outcome) const {
  if (has_tasks(stage)) {
    stage.descriptor.operation_state.clear();
    return index + 1;
  }
  const LinkSet sending_links = select_sharing_links(stage, outcome.get_patch(), false);
  const LinkSet receiving_links = select_sharing_links(stage, outcome.get_patch(), true);
  if (sending_links.none() && receiving_links.none()) return index + 1;
  stage.descriptor.operation_state = {sending_links.to_ullong(), receiving_links.to_ullong()};
  return index;
}

void ShareFacesOperation::declare_tasks(const PatchStage& stage, StageBuilder& builder) const {
  const MessageChannel channel(index, 0);
  if (get_sending_links(stage).any()) {
    builder.add_task(send_task_, 0, TaskKind::kCommunication);
    for (const Field field : fields_) {
      builder.reads(get_current_block(field));
      const BlockId source_block = source_.get_source_block(stage.program, field);
      if (is_refining(stage) && source_block != get_current_block(field)) builder.reads(source_block);
    }
    for_each_selected_link(stage, get_sending_links(stage),
                           [&](const Link& link) { builder.sends(link.id, channel.get_send_tag(link)); });
  }
  if (get_receiving_links(stage).none()) return;
  builder.add_task(receive_task_, 0, TaskKind::kCommunication);
  if (is_refining(stage)) {
    builder.writes(faces_block_);
  } else {
    for (const Field field : fields_) builder.writes(get_current_block(field));
  }
  for_each_selected_link(stage, get_receiving_links(stage),
                         [&](const Link& link) { builder.receives(link.id, channel.get_receive_tag(link)); });
}

void ShareFacesOperation::send_faces(const PatchStage& stage, TaskContext& task) const {
  const Topology& topology = stage.program.topology;
  for_each_selected_link(stage, get_sending_links(stage), [&](const Link& link) {
    const bool prolongs = !link.is_finer() && !link.is_coarser();
    std::vector<double> values;
    for_each_field(stage, link, [&](Field field, const FieldSpec& spec) {
      const Box box = (prolongs ? get_refined_shared_box : get_shared_box)(topology, spec, link);
      const std::size_t offset = values.size();
      values.resize(offset + spec.count_values(box));
      const OutputView faces = make_view(&values[offset], box);
      if (prolongs) {
        const ConstBytes block = task.read_block(source_.get_source_block(stage.program, field));
        prolong_values(spec, source_.view_source(stage, field, block), faces, box);
      } else {
        copy_values(spec, view_field(spec, task.read_block(get_current_block(field))), faces, box);
      }
    });
    const ConstBytes bytes = as_bytes(std::span(values));
    std::copy(bytes.begin(), bytes.end(),
              task.send(link.id, MessageChannel(index, 0).get_send_tag(link), bytes.size()).begin());
  });
}

void ShareFacesOperation::receive_faces(const PatchStage& stage, TaskContext& task) const {
  std::size_t size_bytes = 0;
  for_each_selected_link(stage, get_receiving_links(stage), [&](const Link& link) {
    const ConstBytes message = task.receive(link.id, MessageChannel(index, 0).get_receive_tag(link));
    if (is_refining(stage)) {
      size_bytes += message.size();
      std::copy(message.begin(), message.end(),
                task.resize_block(faces_block_, size_bytes, Lifetime::kStep).last(message.size()).begin());
      return;
    }
    // The restriction of repeated values gives exactly the neighbor's.
    const double* values = view_as<double>(message).data();
    for_each_field(stage, link, [&](Field field, const FieldSpec& spec) {
      const Box box = get_shared_box(stage.program.topology, spec, link);
      const int axis = link.get_face_axis();
      const Box coarse_box = get_layer(coarsen_box(spec, box), axis, box.lower[axis] >> spec.level_shifts[axis]);
      const OutputView faces = view_field(spec, task.write_block(get_current_block(field)));
      repeat_values(spec, make_view(values, coarse_box), faces, box);
      transform_faces(stage, field, link, box, faces);
      values += spec.count_values(coarse_box);
    });
  });
}

void ShareFacesOperation::copy_to_child(const PatchStage& stage, const PatchEditor& parent,
                                        const PatchStage& child_stage, PatchEditor& child) const {
  const LinkSet links = select_sharing_links(stage, parent, true);
  if (links.none()) return;
  const double* values = view_as<double>(parent.read_block(faces_block_)).data();
  std::vector<double> buffer;
  for_each_selected_link(stage, links, [&](const Link& link) {
    for_each_field(stage, link, [&](Field field, const FieldSpec& spec) {
      const Index origin = get_child_box(spec, child_stage.get_location(), false).lower;
      const Box received_box =
          shift_box(get_refined_shared_box(stage.program.topology, spec, link), {-origin[0], -origin[1], -origin[2]});
      const InputView received =
          make_view(std::exchange(values, values + spec.count_values(received_box)), received_box);
      const Box box = intersect_boxes(received_box, spec.owned_box);
      if (box.is_empty()) return;
      const OutputView faces = make_scratch_view(buffer, spec, box);
      copy_values(spec, received, faces, box);
      transform_faces(child_stage, field, link, box, faces);
      replace_faces(child_stage, child, field, make_input_view(faces), box);
    });
  });
}

}  // namespace nudge::mesh
