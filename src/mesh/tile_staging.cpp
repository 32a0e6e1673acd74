#include "mesh/tile_staging.h"

#include <algorithm>
#include <vector>

#include "mesh/index_check.h"
#include "mesh/walls.h"

namespace nudge::mesh {
namespace {

/// Smaller inputs stay in an L2 cache, and one copy of the whole patch is faster.
constexpr std::size_t kMinInputBytes = 768 << 10;
constexpr std::uint64_t kPointerViolation = 1;

thread_local std::vector<InputView> window_views;

/// Views this thread's window number `slot` as that of `tile`, which has at most `tile_shape`.
OutputView view_window(std::size_t slot, const FieldSpec& field, const Index& tile_shape, const Box& tile) {
  thread_local std::array<std::vector<double>, kMaxFieldCount> buffers;
  Box array_box = shift_box(field.grow_box({{}, tile_shape}, field.halo_width), tile.lower);
  array_box.upper[0] += -array_box.get_extent(0) & (kCacheLineValueCount - 1);
  // Until its run is discarded, a function may read any cell of the patch through a pointer.
  const Box patch_box = field.grow_box(field.owned_box, field.halo_width + detail::kMaxConstantOffset);
  const std::size_t margin = std::size_t{1} * array_box.get_extent(0) *
                             (patch_box.get_extent(1) + (patch_box.get_extent(2) - 1) * array_box.get_extent(1));
  std::vector<double>& buffer = buffers[slot];
  buffer.resize(std::max(buffer.size(), field.count_values(array_box) + 2 * margin));
  OutputView view = make_view(buffer.data() + margin, array_box, field.component_count);
  view.origin = align_down(view.origin);
  return view;
}

/// False if some ghost values of `field` may depend on cells outside a window.
bool has_local_ghosts(const FieldSpec& field) {
  const auto is_set = [](const BoundaryKernel& kernel) { return kernel != nullptr; };
  return !field.face_axis && !field.repeats_last_ghost && std::ranges::none_of(field.boundary_kernels, is_set);
}

}  // namespace

TileStaging::TileStaging(const PatchStage& stage, const TaskContext& task, const HaloExchange& exchange,
                         const Index& tile_shape)
    : stage_(stage),
      task_(task),
      fields_(stage.get_operation().accesses.halo_fields),
      specs_(stage.get_operation().get_field_specs(stage.program.fields)),
      halos_(exchange.list_received_halos(task)),
      tile_shape_(tile_shape) {
  window_views.resize(fields_.size());
}

std::span<const InputView> TileStaging::get_views() const { return window_views; }

InputView TileStaging::view_patch(std::size_t slot) const {
  return view_field(get_spec(slot), task_.read_block(get_current_block(fields_[slot])));
}

Box TileStaging::get_missing_box(const FieldSpec& field, const Box& tile) const {
  const int last_axis = field.dimension_count - 1;
  Box box = field.grow_box(tile, field.halo_width);
  if (get_layer(tile_, last_axis, tile_.upper[last_axis]) == get_layer(tile, last_axis, tile.lower[last_axis])) {
    box.lower[last_axis] += 2 * field.halo_width;
  }
  return box;
}

void TileStaging::stage_tile(const Box& tile) {
  const OverheadScope overhead;
  for (std::size_t slot = 0; slot < fields_.size(); ++slot) {
    const FieldSpec& field = get_spec(slot);
    const int last_axis = field.dimension_count - 1;
    const Box missing_box = get_missing_box(field, tile);
    Box kept_box = field.grow_box(tile, field.halo_width);
    const OutputView window = view_window(slot, field, tile_shape_, tile);
    kept_box.upper[last_axis] = missing_box.lower[last_axis];
    // Source and target may overlap, but each layer moves to a lower one, and layers are copied in ascending order.
    if (!kept_box.is_empty()) {
      copy_values(field, make_input_view(view_window(slot, field, tile_shape_, tile_)), window, kept_box);
    }
    for (const ReceivedHalo& halo : halos_) {
      const Box box = intersect_boxes(halo.box, missing_box);
      if (halo.slot == slot && !box.is_empty()) unpack_halo(field, halo, window, box);
    }
    const Box cells = intersect_boxes(field.owned_box, missing_box);
    if (!cells.is_empty()) copy_values(field, view_patch(slot), window, cells);
    if (field.fills_walls) {
      PaddedField padded{fields_[slot], window, missing_box};
      fill_walls(stage_, task_, {&padded, 1}, stage_.get_operation().scope.loop_depth);
    }
    window_views[slot] = make_input_view(window);
    window_views[slot].limits.pointer_violations = kPointerViolation;
  }
  tile_ = tile;
}

void TileStaging::for_each_source(const Box& tile,
                                  absl::FunctionRef<void(const InputView&, const Box&)> function) const {
  for (const ReceivedHalo& halo : halos_) {
    const FieldSpec& field = get_spec(halo.slot);
    function(make_view(halo.values, halo.box, count_sent_components(field, *halo.link)),
             intersect_boxes(halo.box, get_missing_box(field, tile)));
  }
  for (std::size_t slot = 0; slot < fields_.size(); ++slot) {
    function(view_patch(slot), intersect_boxes(get_spec(slot).owned_box, get_missing_box(get_spec(slot), tile)));
  }
}

detail::IndexLimits get_window_limits(const detail::IndexLimits& patch_limits) {
  detail::IndexLimits limits = patch_limits;
  limits.included = {};
  limits.rule = nullptr;
  limits.pointer_violations = kPointerViolation;
  return limits;
}

void TileStagingControl::consider_operation(const Program& program, const Operation& operation) {
  std::size_t input_bytes = 0;
  for (const Field field : operation.accesses.halo_fields) {
    const FieldSpec& spec = program.fields[field.index];
    if (!has_local_ghosts(spec)) return;
    input_bytes += spec.count_values(spec.get_padded_box()) * sizeof(double);
  }
  if (input_bytes >= kMinInputBytes && !program.topology.has_transforms()) state_ = State::kUntested;
}

bool TileStagingControl::select_task(const PatchStage& stage) const {
  return state_ != State::kDisabled && !detail::has_unchecked_views &&
         std::ranges::none_of(stage.get_links(), &Link::is_coarser);
}

void TileStagingControl::run_kernel(ConstBytes output, absl::FunctionRef<void()> run_by_tiles,
                                    absl::FunctionRef<void()> run_on_patch) {
  if (!try_speculative_run(run_by_tiles)) {
    state_ = State::kDisabled;
    return run_on_patch();
  }
  if (state_ == State::kEnabled) return;
  // No check sees an access through ArrayView::origin.
  const std::vector<std::byte> tiled_output(output.begin(), output.end());
  run_on_patch();
  State expected = State::kUntested;
  if (std::ranges::equal(tiled_output, output)) {
    state_.compare_exchange_strong(expected, State::kEnabled);
  } else {
    state_ = State::kDisabled;
  }
}

}  // namespace nudge::mesh
