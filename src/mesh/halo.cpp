#include "mesh/halo.h"

#include <algorithm>
#include <limits>
#include <tuple>

namespace nudge::mesh {
namespace {

/// The layers of guard cells beyond the ghost cells.
constexpr int kGuardWidth = 4;

/// A thread's array for one field with its ghost cells. The guard cells and the ghost cells that are never filled hold
/// NaNs, so that a read through get_address that exceeds the halo shows in the result, with the same bits on every
/// thread.
class PaddedArray {
 public:
  [[nodiscard]] OutputView get_view(const FieldSpec& field) {
    const Layout layout{field.owned_box, field.halo_width, field.component_count, field.corner_ghosts};
    if (layout != layout_) {
      const Box box = field.grow_box(field.get_padded_box(), kGuardWidth);
      // The guard cells after one row or plane are also those before the next.
      Box period = box;
      for (int axis = 0; axis < field.dimension_count; ++axis) period.upper[axis] -= kGuardWidth;
      values_.assign(field.count_values(box), std::numeric_limits<double>::quiet_NaN());
      view_ = make_view(values_.data(), period, field.component_count);
      layout_ = layout;
    }
    return view_;
  }

 private:
  using Layout = std::tuple<Box, int, int, bool>;

  Layout layout_;
  std::vector<double> values_;
  OutputView view_;
};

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

void fill_wall(const PatchStage& stage, const FieldSpec& field, int axis, bool is_upper, const OutputView& padded) {
  const Topology& topology = stage.program.topology;
  const PatchGeometry geometry = topology.get_geometry(stage.id, stage.get_location());
  const Box padded_box = field.get_padded_box();
  Box ghosts = field.corner_ghosts ? padded_box : field.owned_box;
  ghosts.lower[axis] = is_upper ? field.owned_box.upper[axis] : padded_box.lower[axis];
  ghosts.upper[axis] = is_upper ? padded_box.upper[axis] : 0;
  const int index_sum = (is_upper ? 2 * geometry.patch_cells : 0) - (field.face_axis == axis ? 0 : 1);
  ghosts.for_each_index([&](const Index& index) {
    WallGhost ghost{axis, is_upper, 0, geometry.get_cell_center(index), geometry.cell_size};
    if (field.face_axis) ghost.coordinates[*field.face_axis] -= 0.5 * geometry.cell_size[*field.face_axis];
    const Index mirror = shift_index(index, axis, index_sum - 2 * index[axis]);
    for (; ghost.component < field.component_count; ++ghost.component) {
      ghost.mirror_value = padded(mirror, ghost.component);
      padded(index, ghost.component) = field.wall(ghost);
    }
  });
}

void fill_walls(const PatchStage& stage, const FieldSpec& field, const OutputView& padded) {
  for (int axis = 0; axis < field.dimension_count; ++axis) {
    for (const bool is_upper : {false, true}) {
      if (stage.program.topology.touches_wall(stage.get_location(), axis, is_upper)) {
        fill_wall(stage, field, axis, is_upper, padded);
      }
    }
  }
}

}  // namespace

Box get_ghost_box(const Topology& topology, const FieldSpec& field, const Link& link, int width) {
  if (!field.corner_ghosts && !link.is_face()) return {};
  const int patch_cells = topology.get_options().patch_cells;
  const auto get_margin = [&](int axis) { return link.direction[axis] != 0 || field.corner_ghosts ? width : 0; };
  const auto get_lower = [&](int axis) { return std::max(link.offset[axis] * (patch_cells / 2), -get_margin(axis)); };
  const auto get_upper = [&](int axis) {
    return std::min((link.offset[axis] + link.size) * (patch_cells / 2), patch_cells + get_margin(axis)) +
           (field.face_axis == axis ? 1 : 0);
  };
  const bool is_3d = field.dimension_count == 3;
  return {{get_lower(0), get_lower(1), is_3d ? get_lower(2) : 0},
          {get_upper(0), get_upper(1), is_3d ? get_upper(2) : 1}};
}

double* pack_ghost_box(const Topology& topology, const FieldSpec& field, const Link& link, int width,
                       const InputView& source, double* values) {
  const Link reverse = link.get_reverse();
  Box box = get_ghost_box(topology, field, reverse, width);
  if (box.is_empty()) return values;
  for (int axis = 0; axis < field.dimension_count; ++axis) {
    const int origin = reverse.offset[axis] * (topology.get_options().patch_cells / 2);
    box.lower[axis] -= origin;
    box.upper[axis] -= origin;
  }
  const auto transfer = link.is_finer() ? prolong_values : link.is_coarser() ? restrict_values : copy_values;
  transfer(field, source, make_view(values, box), box);
  return values + field.count_values(box);
}

std::vector<InputView>& get_source_list() {
  thread_local std::vector<InputView> sources;
  sources.clear();
  return sources;
}

bool HaloExchange::uses_link(const Link& link) const {
  const auto has_corner_ghosts = [this](Field field) { return stage_.program.fields[field.index].corner_ghosts; };
  return link.is_face() || std::ranges::any_of(fields_, has_corner_ghosts);
}

bool HaloExchange::is_receiver(const Link& link) const {
  if (!uses_link(link)) return false;
  return receivers_ == HaloReceivers::kAll || link.is_finer() ||
         (receivers_ == HaloReceivers::kNotCoarser && !link.is_coarser());
}

void HaloExchange::declare_sends(StageBuilder& builder) const {
  for (const Link& link : stage_.get_links()) {
    if (is_receiver(link)) builder.sends(link.id, channel_.get_send_tag(link));
  }
}

void HaloExchange::declare_receives(StageBuilder& builder) const {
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
    std::size_t value_count = 0;
    for (const Field field : fields_) {
      const FieldSpec& spec = program.fields[field.index];
      value_count += spec.count_values(get_ghost_box(program.topology, spec, reverse, spec.halo_width));
    }
    double* values =
        view_as<double>(task.send(link.id, channel_.get_send_tag(link), value_count * sizeof(double))).data();
    for (std::size_t index = 0; index < fields_.size(); ++index) {
      const FieldSpec& spec = program.fields[fields_[index].index];
      values = pack_ghost_box(program.topology, spec, link, spec.halo_width, sources[index], values);
    }
  }
}

void HaloExchange::send_current_halos(TaskContext& task) const {
  std::vector<InputView>& sources = get_source_list();
  for (const Field field : fields_) {
    sources.push_back(view_field(stage_.program.fields[field.index], task.read_block(get_current_block(field))));
  }
  send_halos(task, sources);
}

std::span<const InputView> HaloExchange::receive_halos(TaskContext& task) const {
  if (fields_.empty()) return {};
  const OverheadScope overhead;
  thread_local std::array<PaddedArray, kMaxFieldCount> arrays;
  thread_local std::array<InputView, kMaxFieldCount> views;
  const Program& program = stage_.program;
  const std::span<const Link> links = stage_.get_links();
  for (std::size_t index = 0; index < fields_.size(); ++index) {
    views[index] = view_field(program.fields[fields_[index].index], task.read_block(get_current_block(fields_[index])));
  }
  std::array<const double*, kMaxLinkCount> unread_values;
  for (std::size_t index = 0; index < links.size(); ++index) {
    if (!uses_link(links[index])) continue;
    unread_values[index] =
        view_as<double>(task.receive(links[index].id, channel_.get_receive_tag(links[index]))).data();
  }
  for (std::size_t field_index = 0; field_index < fields_.size(); ++field_index) {
    const FieldSpec& field = program.fields[fields_[field_index].index];
    const OutputView padded = arrays[fields_[field_index].index].get_view(field);
    for (std::size_t index = 0; index < links.size(); ++index) {
      const Box box = get_ghost_box(program.topology, field, links[index], field.halo_width);
      if (box.is_empty()) continue;
      copy_values(field, make_view(unread_values[index], box), padded, box);
      unread_values[index] += field.count_values(box);
      if (field.repeats_last_ghost && links[index].is_finer()) repeat_last_ghost(field, links[index], box, padded);
    }
    // After the halos, so that the patch keeps its own values on the faces that it shares.
    copy_values(field, views[field_index], padded, field.owned_box);
    fill_walls(stage_, field, padded);
    views[field_index] = make_input_view(padded);
  }
  return std::span(views).first(fields_.size());
}

}  // namespace nudge::mesh
