#include "mesh/tile_inputs.h"

#include <algorithm>
#include <limits>

namespace nudge::mesh {

void PrefetchList::add_values(const FieldSpec& field, const InputView& view, const Box& box) {
  const StridedPointer first(view, box.lower);
  const std::size_t plane_size = view.strides[1] * box.get_extent(1);
  for (int component = 0; component < field.component_count; ++component) {
    for (int k = 0; k < box.get_extent(2); ++k) {
      const ConstBytes bytes = as_bytes(std::span(first.get_row(0, k, component), plane_size));
      for (std::size_t offset = 0; offset < bytes.size(); offset += detail::PrefetchQueue::kSegmentBytes) {
        segments_.push_back(&bytes[offset]);
      }
    }
  }
}

void PrefetchList::start_prefetching(int row_count) const {
  detail::prefetch_queue = {segments_.data(), segments_.data() + segments_.size(),
                            static_cast<int>((segments_.size() + row_count - 1) / row_count)};
}

void PrefetchList::clear() {
  detail::prefetch_queue = {};
  segments_.clear();
}

bool TileInputs::supports_stage(const PatchStage& stage) {
  const Topology& topology = stage.program.topology;
  for (int face = 0; face < 2 * topology.get_dimension_count(); ++face) {
    if (topology.touches_wall(stage.get_location(), face / 2, face % 2 == 1)) return false;
  }
  const auto repeats_last_ghost = [&](Field field) { return stage.program.fields[field.index].repeats_last_ghost; };
  return !topology.has_transforms() && std::ranges::none_of(stage.get_links(), &Link::is_coarser) &&
         std::ranges::none_of(stage.get_operation().accesses.halo_fields, repeats_last_ghost);
}

void TileInputs::begin_task(const PatchStage& stage, const TaskContext& task, const HaloExchange& exchange,
                            const Index& tile_shape) {
  const std::vector<Field>& fields = stage.get_operation().accesses.halo_fields;
  sources_.clear();
  arrays_.clear();
  views_.clear();
  if (fields.empty()) return;
  for (const ReceivedHalo& halo : exchange.list_received_halos(task)) {
    sources_.push_back({halo.slot, &stage.program.fields[fields[halo.slot].index], halo.get_view(), halo.box});
  }
  for (std::size_t slot = 0; slot < fields.size(); ++slot) {
    const FieldSpec& field = stage.program.fields[fields[slot].index];
    sources_.push_back(
        {slot, &field, view_field(field, task.read_block(get_current_block(fields[slot]))), field.owned_box});
    if (!field.corner_ghosts) add_corner_sources(slot, field);
    const Box box{{}, shift_index(tile_shape, field.face_axis.value_or(-1), 1)};
    arrays_.push_back(acquire_padded_array(field, box, ArrayLayout::kAlignedRows, views_));
    views_.push_back(make_input_view(arrays_.back()));
  }
}

/// Undeclared corner ghosts hold NaN, and not the values of the previous tile.
void TileInputs::add_corner_sources(std::size_t slot, const FieldSpec& field) {
  static const std::vector<double> kRow(3 * detail::kMaxPatchCells + 1, std::numeric_limits<double>::quiet_NaN());
  const auto select_ghosts = [&](Box box, int face) {
    const int axis = face / 2;
    face % 2 == 1 ? box.lower[axis] = field.owned_box.upper[axis] : box.upper[axis] = 0;
    return box;
  };
  for (int face = 2; face < 2 * field.dimension_count; ++face) {
    for (int other_face = 0; other_face / 2 < face / 2; ++other_face) {
      sources_.push_back({slot,
                          &field,
                          {&kRow[detail::kMaxPatchCells]},
                          select_ghosts(select_ghosts(field.get_padded_box(), face), other_face)});
    }
  }
}

std::span<const InputView> TileInputs::copy_tile(const Box& tile) {
  const OverheadScope overhead;
  const Index origin{-tile.lower[0], -tile.lower[1], -tile.lower[2]};
  for (const auto& [slot, field, values, source_box] : sources_) {
    const Box box = intersect_boxes(source_box, field->get_stencil_box(tile));
    if (!box.is_empty()) copy_array({values, box.lower}, {arrays_[slot], shift_box(box, origin).lower}, {*field, box});
  }
  for (std::size_t slot = 0; slot < views_.size(); ++slot) views_[slot].origin = arrays_[slot].get_address(origin);
  return views_;
}

void TileInputs::add_prefetches(const Box& tile, PrefetchList& prefetches) const {
  for (const Source& source : sources_) {
    const Box box = intersect_boxes(source.box, source.field->get_stencil_box(tile));
    if (!box.is_empty()) prefetches.add_values(*source.field, source.values, box);
  }
}

}  // namespace nudge::mesh
