#include "mesh/halo.h"

#include <algorithm>
#include <bit>

#include "mesh/connection_transform.h"
#include "mesh/edge_extrapolation.h"
#include "mesh/ghost_selection.h"
#include "mesh/prolongation.h"
#include "mesh/volume_weights.h"
#include "mesh/walls.h"

namespace nudge::mesh {
namespace {

/// Fills the ghost layers beyond `covered`, the ghost box of a finer face neighbor, with its outermost layer.
void repeat_last_ghost(const FieldSpec& field, const Link& link, const Box& covered, const OutputView& padded) {
  const int axis = link.get_face_axis();
  const bool is_upper = link.direction[axis] > 0;
  const int last_layer = is_upper ? covered.upper[axis] - 1 : covered.lower[axis];
  Box uncovered = covered;
  uncovered.lower[axis] = is_upper ? covered.upper[axis] : -field.halo_width;
  uncovered.upper[axis] = is_upper ? field.owned_box.upper[axis] + field.halo_width : covered.lower[axis];
  for (int component = 0; component < field.component_count; ++component) {
    uncovered.for_each_index([&](const Index& index) {
      padded(index, component) = padded(shift_index(index, axis, last_layer - index[axis]), component);
    });
  }
}

/// The owner's lower corner, in its own cells from that of the neighbor.
[[gnu::always_inline]] inline Index get_origin_in_neighbor(const Topology& topology, const Link& link) {
  const Index lower = topology.get_neighbor_box(link).lower;
  return {-lower[0], -lower[1], -lower[2]};
}

/// What the finer neighbor at `link` of the patch at `coarse` knows beyond the faces of that patch.
PatchFaceData find_face_data(const Topology& topology, const FieldSpec& field, const PatchLocation& coarse,
                             const Link& link) {
  // The values of the finer patch are in another frame beyond a transform.
  const bool has_same_frame = topology.find_transform(coarse, link) == nullptr;
  PatchFaceData faces{};
  for (int axis = 0; axis < field.dimension_count; ++axis) {
    for (const bool is_upper : {false, true}) {
      const bool is_shared_face = link.is_face() && link.direction[axis] == (is_upper ? 1 : -1);
      const bool is_known = has_same_frame && (field.prolongs_from_ghosts || (is_shared_face && !field.corner_ghosts));
      FaceData& face = faces[axis][is_upper] = is_known ? FaceData::kFine : FaceData::kExtrapolated;
      if (topology.touches_wall(coarse, axis, is_upper)) face = FaceData::kWall;
    }
  }
  return faces;
}

/// Fills `box` of the message for the finer neighbor at `link`. get_send_depth must cover what this reads.
void pack_coarse_values(const PatchStage& stage, const FieldSpec& field, const Link& link, const InputView& source,
                        const OutputView& message, const Box& box) {
  const PatchFaceData faces = find_face_data(stage.program.topology, field, stage.get_location(), link);
  Box owned = box;
  for (int axis = 0; axis < field.dimension_count; ++axis) {
    owned.lower[axis] = std::max(box.lower[axis], 0);
    owned.upper[axis] = std::min(box.upper[axis], field.owned_box.upper[axis]);
  }
  if (owned != box) std::fill_n(message.get_address(box.lower), field.count_values(box), 0.0);
  copy_values(field, source, message, owned);
  for (int axis = 0; axis < field.dimension_count; ++axis) {
    for (const bool is_upper : {false, true}) {
      const int layer = is_upper ? field.owned_box.upper[axis] : -1;
      const FaceData face = faces[axis][is_upper];
      if (layer < box.lower[axis] || layer >= box.upper[axis] || face == FaceData::kFine) continue;
      extrapolate_layer(field, source, message, axis, get_layer(owned, axis, layer), face == FaceData::kWall);
    }
  }
}

/// Fills the ghost cells under coarser neighbors. `padded` has all other values but those beyond walls.
/// For a face field it also overwrites the faces that those neighbors share with finer patches.
void prolong_ghosts(const PatchStage& stage, const FieldSpec& field, std::span<const ReceivedHalo> halos,
                    const OutputView& padded) {
  const Topology& topology = stage.program.topology;
  // Calls function(halo, shift, ghosts). `shift` moves a view to the neighbor's origin, from which `ghosts` counts.
  const auto for_each_halo = [&](const auto& function) {
    for (const ReceivedHalo& halo : halos) {
      const Index origin = get_origin_in_neighbor(topology, *halo.link);
      const auto shift = [&](const OutputView& view) {
        return move_origin(view, {-origin[0], -origin[1], -origin[2]});
      };
      function(halo, shift, shift_box(get_ghost_box(topology, field, *halo.link), origin));
    }
  };
  const auto prolong_into = [&](const OutputView& target) {
    for_each_halo([&](const ReceivedHalo& halo, const auto& shift, const Box& ghosts) {
      // Unlike get_neighbor_location, this has the true coordinates beyond a periodic boundary or a connection.
      const PatchLocation location = topology.get_numbering().get_location(halo.link->id);
      const CoarsePatch coarse{halo.get_view(), make_input_view(shift(padded)),
                               find_face_data(topology, field, location, halo.link->get_reverse()),
                               topology.get_geometry(halo.link->id, location)};
      prolong_values(field, coarse, shift(target), ghosts);
    });
  };
  // The ghost box of a face field includes own faces, which the prolongation of another halo reads.
  if (!field.prolongs_from_ghosts && !field.face_axis) return prolong_into(padded);
  if (field.prolongs_from_ghosts) {
    for_each_halo([&](const ReceivedHalo& halo, const auto& shift, const Box& ghosts) {
      prolong_constant(field, halo.get_view(), shift(padded), ghosts);
    });
  }
  thread_local std::vector<double> buffer;
  const OutputView results = make_scratch_view(buffer, field, field.grow_box(field.owned_box, field.exchange_width));
  prolong_into(results);
  for_each_halo([&](const ReceivedHalo& /*halo*/, const auto& shift, const Box& ghosts) {
    copy_values(field, make_input_view(shift(results)), shift(padded), ghosts);
  });
}

/// False if the message over `link` has nothing of `field`.
bool carries_field(const FieldSpec& field, const Link& link) {
  for (int axis = 0; axis < 3 && field.sent_ghosts; ++axis) {
    if (link.direction[axis] != 0 && field.sent_ghosts->widths[axis] == 0) return false;
  }
  return field.has_ghosts_toward(link.direction);
}

/// Null if the message over `link` has the whole halo of `field`, if any.
const GhostSubset* find_sent_subset(const FieldSpec& field, const Link& link) {
  return field.sent_ghosts && !link.is_finer() && !link.is_coarser() ? &*field.sent_ghosts : nullptr;
}

std::size_t count_sent_values(const FieldSpec& field, const Link& link, const Box& box) {
  return box.count_indices() * count_sent_components(field, link);
}

/// Copies `box` of the components that travel over `link`. The message, which is the target if `is_packing` and else
/// the source, has only those.
void copy_sent_values(const FieldSpec& field, const Link& link, StridedPointer<const double> source,
                      StridedPointer<double> target, const Box& box, bool is_packing) {
  const GhostSubset* subset = find_sent_subset(field, link);
  ArrayExtents extents(field, box);
  if (subset == nullptr || subset->omitted_components == 0) return copy_array(source, target, extents);
  extents.component_count = 1;
  for (int component = 0; component < field.component_count; ++component) {
    const bool is_sent = subset->has_component(component);
    if (is_sent) copy_array(source, target, extents);
    if (is_sent || is_packing) source.first += source.component_stride;
    if (is_sent || !is_packing) target.first += target.component_stride;
  }
}

/// True if receive_halos writes ghost cells that are not among the read_ghosts of `field`.
bool fills_unread_ghosts(const PatchStage& stage, const FieldSpec& field) {
  const Topology& topology = stage.program.topology;
  if (field.sent_ghosts != field.read_ghosts) return true;
  for (int face = 0; face < 2 * field.dimension_count; ++face) {
    if (topology.touches_wall(stage.get_location(), face / 2, face % 2 == 1)) return true;
  }
  return std::ranges::any_of(stage.get_links(), [&](const Link& link) {
    return carries_field(field, link) && find_sent_subset(field, link) == nullptr;
  });
}

Box get_received_box(const Topology& topology, const FieldSpec& field, const Link& link) {
  return (link.is_coarser() ? get_sent_box : get_ghost_box)(topology, field, link);
}

}  // namespace

int count_sent_components(const FieldSpec& field, const Link& link) {
  const GhostSubset* subset = find_sent_subset(field, link);
  return field.component_count - (subset ? std::popcount(subset->omitted_components) : 0);
}

void unpack_halo(const FieldSpec& field, const ReceivedHalo& halo, const OutputView& target, const Box& box) {
  StridedPointer source(halo.values, halo.box);
  source.first = source.get_row(box.lower[1] - halo.box.lower[1], box.lower[2] - halo.box.lower[2], 0) +
                 (box.lower[0] - halo.box.lower[0]);
  copy_sent_values(field, *halo.link, source, {target, box.lower}, box, false);
}

Box get_ghost_box(const Topology& topology, const FieldSpec& field, const Link& link) {
  if (!carries_field(field, link)) return {};
  const GhostSubset* subset = find_sent_subset(field, link);
  const Box neighbor = topology.get_neighbor_box(link);
  const auto get_margin = [&](int axis) {
    if (link.direction[axis] == 0) {
      auto corner = link.direction;
      corner[axis] = 1;
      if (!field.corner_ghosts || !field.has_ghosts_toward(corner)) return 0;
    }
    return subset ? subset->widths[axis] : field.exchange_width;
  };
  const auto get_lower = [&](int axis) { return std::max(neighbor.lower[axis], -get_margin(axis)); };
  const auto get_upper = [&](int axis) {
    return std::min(neighbor.upper[axis], topology.get_cell_box().upper[axis] + get_margin(axis)) +
           (field.face_axis == axis ? 1 : 0);
  };
  const bool is_3d = field.dimension_count == 3;
  return {{get_lower(0), get_lower(1), is_3d ? get_lower(2) : 0},
          {get_upper(0), get_upper(1), is_3d ? get_upper(2) : 1}};
}

Box get_sent_box(const Topology& topology, const FieldSpec& field, const Link& link) {
  const Box box = shift_box(get_ghost_box(topology, field, link), get_origin_in_neighbor(topology, link));
  return link.is_coarser() && !box.is_empty() ? get_prolongation_stencil(field, box) : box;
}

int get_send_depth(const Topology& topology, const FieldSpec& field) {
  if (field.halo_width == 0) return 0;
  int depth = field.exchange_width;
  if (topology.get_options().max_level > 0) {
    // Restriction reads two layers per ghost layer, which also covers the centered stencils of prolongation.
    depth = std::max(2 * field.exchange_width, kQuadraticCellCount);
    // find_face_data makes the sender extrapolate along the normal only at a transform, or for some corners.
    if (field.prolongation == Prolongation::kLimited &&
        (topology.has_transforms() || (field.corner_ghosts && !field.has_all_corners()))) {
      depth = std::max(depth, kSmoothnessCellCount);
    }
  }
  return depth + (field.face_axis ? 1 : 0);
}

std::vector<InputView>& get_source_list() {
  thread_local std::vector<InputView> sources;
  sources.clear();
  return sources;
}

bool HaloExchange::uses_link(const Link& link) const {
  return std::ranges::any_of(fields_, [&](Field field) { return carries_field(specs_[field.index], link); });
}

bool HaloExchange::is_receiver(const Link& link) const {
  return uses_link(link) && receivers_[&link - stage_.get_links().data()];
}

void HaloExchange::declare_sends(StageBuilder& builder) const {
  for (const Link& link : stage_.get_links()) {
    if (is_receiver(link)) builder.sends(link.id, channel_.get_send_tag(link));
  }
}

void HaloExchange::declare_receives(StageBuilder& builder) const {
  for (const Field field : all_fields_.subspan(fields_.size())) builder.reads(specs_[field.index].halo_block.value());
  if (fields_.empty()) return;
  for (const Link& link : stage_.get_links()) {
    if (uses_link(link)) builder.receives(link.id, channel_.get_receive_tag(link));
  }
}

void HaloExchange::send_halos(TaskContext& task, std::span<const InputView> sources) const {
  const Program& program = stage_.program;
  for (const Link& link : stage_.get_links()) {
    if (!is_receiver(link)) continue;
    const Link reverse = link.get_reverse();
    thread_local constinit std::array<Box, kMaxFieldCount> boxes;
    std::size_t value_count = 0;
    for (std::size_t index = 0; index < fields_.size(); ++index) {
      const FieldSpec& spec = specs_[fields_[index].index];
      boxes[index] = get_sent_box(program.topology, spec, reverse);
      value_count += count_sent_values(spec, link, boxes[index]);
    }
    double* values =
        view_as<double>(task.send(link.id, channel_.get_send_tag(link), value_count * sizeof(double))).data();
    for (std::size_t index = 0; index < fields_.size(); ++index) {
      const FieldSpec& spec = specs_[fields_[index].index];
      const Box& box = boxes[index];
      if (box.is_empty()) continue;
      if (link.is_finer()) {
        pack_coarse_values(stage_, spec, link, sources[index], make_view(values, box), box);
      } else if (link.is_coarser()) {
        restrict_weighted_values(spec, stage_.get_geometry(), sources[index], make_view(values, box), box, false);
      } else {
        copy_sent_values(spec, link, {sources[index], box.lower}, {values, box}, box, true);
      }
      values += count_sent_values(spec, link, box);
    }
  }
}

void HaloExchange::send_current_halos(TaskContext& task) const {
  std::vector<InputView>& sources = get_source_list();
  for (const Field field : fields_) {
    sources.push_back(view_field(specs_[field.index], task.read_block(get_current_block(field))));
  }
  send_halos(task, sources);
}

std::span<const ReceivedHalo> HaloExchange::list_received_halos(const TaskContext& task) const {
  thread_local std::vector<ReceivedHalo> halos;
  halos.clear();
  // Returns the end of the halo's values.
  const auto add_halo = [&](std::size_t slot, const Link& link, const double* values) {
    const FieldSpec& field = specs_[all_fields_[slot].index];
    const Box box = get_received_box(stage_.program.topology, field, link);
    // The halos of a field that no kernel has written are empty.
    if (box.is_empty() || values == nullptr) return values;
    halos.push_back({slot, &link, values, box});
    return values + count_sent_values(field, link, box);
  };
  for (const Link& link : stage_.get_links()) {
    if (fields_.empty() || !uses_link(link)) continue;
    const double* values = view_as<double>(task.receive(link.id, channel_.get_receive_tag(link))).data();
    for (std::size_t slot = 0; slot < fields_.size(); ++slot) values = add_halo(slot, link, values);
  }
  for (std::size_t slot = fields_.size(); slot < all_fields_.size(); ++slot) {
    const double* values = view_as<double>(task.read_block(specs_[all_fields_[slot].index].halo_block.value())).data();
    for (const Link& link : stage_.get_links()) values = add_halo(slot, link, values);
  }
  return halos;
}

void HaloExchange::declare_saved_halos(StageBuilder& builder, Field field) const {
  const FieldSpec& spec = specs_[field.index];
  std::size_t value_count = 0;
  for (const Link& link : stage_.get_links())
    value_count += spec.count_values(get_received_box(stage_.program.topology, spec, link));
  builder.creates(spec.halo_block.value(), value_count * sizeof(double));
}

void HaloExchange::save_halos(TaskContext& task, Field field) const {
  const FieldSpec& spec = specs_[field.index];
  double* values = view_as<double>(task.write_block(spec.halo_block.value())).data();
  for (const ReceivedHalo& halo : list_received_halos(task)) {
    if (all_fields_[halo.slot] == field) values = std::copy_n(halo.values, spec.count_values(halo.box), values);
  }
}

std::span<const InputView> HaloExchange::receive_halos(TaskContext& task, int loop_depth, ArrayLayout layout) const {
  if (all_fields_.empty()) return {};
  const OverheadScope overhead;
  thread_local std::array<InputView, kMaxFieldCount> views;
  const Program& program = stage_.program;
  const std::span<const ReceivedHalo> halos = list_received_halos(task);
  for (const ReceivedHalo& halo : halos) {
    prefetch_start({halo.values, count_sent_values(specs_[all_fields_[halo.slot].index], *halo.link, halo.box)});
  }
  thread_local std::vector<PaddedField> wall_fields, selected_fields;
  wall_fields.clear();
  selected_fields.clear();
  for (std::size_t field_index = 0; field_index < all_fields_.size(); ++field_index) {
    const FieldSpec& field = specs_[all_fields_[field_index].index];
    const InputView current = view_field(field, task.read_block(get_current_block(all_fields_[field_index])));
    const OutputView padded = acquire_padded_array(field, layout, std::span(views).first(field_index));
    thread_local std::vector<ReceivedHalo> coarse_halos;
    coarse_halos.clear();
    std::ranges::copy_if(halos, std::back_inserter(coarse_halos),
                         [&](const ReceivedHalo& halo) { return halo.slot == field_index && halo.link->is_coarser(); });
    const auto copy_unprolonged_values = [&] {
      for (const ReceivedHalo& halo : halos) {
        if (halo.slot != field_index || halo.link->is_coarser()) continue;
        unpack_halo(field, halo, padded, halo.box);
        if (field.repeats_last_ghost && halo.link->is_finer()) repeat_last_ghost(field, *halo.link, halo.box, padded);
      }
      // After the halos, so that the patch keeps its own values on the faces that it shares.
      copy_values(field, current, padded, field.owned_box);
    };
    copy_unprolonged_values();
    if (!coarse_halos.empty()) {
      prolong_ghosts(stage_, field, coarse_halos, padded);
      if (field.face_axis) copy_unprolonged_values();
    }
    if (program.topology.has_transforms()) transform_ghosts(stage_, all_fields_[field_index], field, padded);
    if (field.fills_walls) wall_fields.push_back({all_fields_[field_index], padded});
    if (field.read_ghosts) selected_fields.push_back({all_fields_[field_index], padded});
    views[field_index] = make_input_view(padded);
  }
  fill_walls(stage_, task, wall_fields, loop_depth);
  for (const PaddedField& padded : selected_fields) {
    const FieldSpec& field = specs_[padded.field.index];
    if (fills_unread_ghosts(stage_, field)) invalidate_unread_ghosts(field, padded.values);
  }
  return std::span(views).first(all_fields_.size());
}

}  // namespace nudge::mesh
