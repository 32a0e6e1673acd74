#include "mesh/flux_update.h"

#include <algorithm>
#include <cstring>

#include "mesh/divergence.h"
#include "mesh/flux_correction.h"
#include "mesh/index_check.h"
#include "mesh/kernel_operation.h"

namespace nudge::mesh {
namespace {

/// The fluxes of a tile along one axis. Those of all axes, with the tile's inputs, then stay in the cache.
constexpr std::size_t kTileValueCount = 10 << 10;

/// A tile has whole rows. Each computes its own faces along axis 1 in 3D, and the margins of its tables, so thin tiles
/// repeat much work. Along the last axis, a tile can take its lowest faces from the tile before.
Index compute_tile_shape(const FieldSpec& field, bool sets_all_axes) {
  const int last_axis = field.dimension_count - 1;
  Index shape = field.owned_box.upper;
  for (const auto& [axis, min_extent] : {std::pair{last_axis, sets_all_axes ? 16 : 4}, std::pair{1, 16}}) {
    while (field.count_values({{}, shape}) > kTileValueCount && shape[axis] >= 2 * min_extent - 1) {
      shape[axis] = (shape[axis] + 1) / 2;
    }
  }
  return shape;
}

Box get_tile_faces(const Box& tile, int axis) { return {tile.lower, shift_index(tile.upper, axis, 1)}; }

/// The last axis varies fastest. Valid until this thread's next call.
std::span<const Box> list_tiles(std::span<const Box> boxes, const Index& shape) {
  thread_local std::vector<Box> tiles;
  tiles.clear();
  for (const Box& box : boxes) {
    for (int j = box.lower[1]; j < box.upper[1]; j += shape[1]) {
      for (int k = box.lower[2]; k < box.upper[2]; k += shape[2]) {
        tiles.push_back(intersect_boxes(box, shift_box({{}, shape}, {0, j, k})));
      }
    }
  }
  return tiles;
}

/// A flux function is bound by arithmetic, so its loops over `tile` prefetch what `divergence` accesses after them,
/// and then what `staging`, unless it is null, copies for `next_tile`.
void prefetch_in_loops(const Divergence& divergence, const Box& tile, const TileStaging* staging,
                       const Box& next_tile) {
  thread_local std::vector<const std::byte*> segments;
  segments.clear();
  const auto add_segments = [&](const InputView& view, const Box& box) {
    if (box.is_empty()) return;
    const StridedPointer rows(view, box.lower);
    for (int component = 0; component < view.component_count; ++component) {
      for (int k = 0; k < box.get_extent(2); ++k) {
        const ConstBytes plane =
            as_bytes(std::span(rows.get_row(0, k, component), rows.row_stride * box.get_extent(1)));
        for (std::size_t offset = 0; offset < plane.size(); offset += detail::PrefetchQueue::kSegmentBytes) {
          segments.push_back(&plane[offset]);
        }
      }
    }
  };
  if (divergence.state.origin != divergence.input.origin) add_segments(divergence.state, tile);
  add_segments(make_input_view(divergence.output), tile);
  if (staging != nullptr && !next_tile.is_empty()) staging->for_each_source(next_tile, add_segments);
  const std::size_t face_count = divergence.field.dimension_count * tile.count_indices();
  const std::size_t size_bytes = segments.size() * detail::PrefetchQueue::kSegmentBytes;
  detail::prefetch_queue = {segments.data(), segments.data() + segments.size(),
                            static_cast<std::ptrdiff_t>(size_bytes / face_count + 1)};
}

class FluxUpdate final : public KernelOperation {
 public:
  FluxUpdate(const Program& program, std::string kernel_name, Field state, TimestepSource dt,
             detail::FluxSource flux_source, const RungeKuttaOptions& stage)
      : KernelOperation(std::move(kernel_name)),
        state_(state),
        input_(stage.input.value_or(state)),
        output_(stage.output.value_or(state)),
        weight_(stage.weight),
        dt_(std::move(dt)),
        flux_source_(std::move(flux_source)),
        fluxes_(create_flux_specs(program, state)),
        tile_shape_(compute_tile_shape(program.fields[state.index], flux_source_.sets_all_axes)) {
    const FieldSpec& state_spec = program.fields[state.index];
    for (const Field field : {state_, input_, output_}) {
      const FieldSpec& spec = program.fields.at(field.index);
      if (spec.face_axis || spec.component_count != state_spec.component_count) {
        throw Error(fmt::format("flux update '{}' needs '{}' to be a cell field with the component_count of '{}'", name,
                                spec.name, state_spec.name));
      }
    }
    KernelBuilder builder(*this);
    builder.reads(input_).reads_local(state_).writes(output_);
    if (const auto* reduction = std::get_if<Reduction>(&dt_)) builder.awaits(*reduction);
  }

  void compile(Program& program) override {
    const auto is_sum = [&](Reduction reduction) {
      return program.reductions[reduction.index].op == ReductionOperator::kSum;
    };
    if (accesses.written_fields.size() > 1 || !payload_windows.empty() ||
        std::ranges::any_of(accesses.contributed_reductions, is_sum)) {
      throw Error(
          fmt::format("flux update '{}' visits some faces twice, so it cannot write anything but its fluxes or "
                      "contribute to a sum; use a kernel for that",
                      name));
    }
    KernelOperation::compile(program);
    boundary_fluxes_ = program.reserve_block(fmt::format("boundary fluxes {}", scope.is_in_subcycle ? index : 0));
  }

  [[nodiscard]] FluxStage get_flux_stage() const { return {state_, input_, output_, weight_}; }
  [[nodiscard]] BlockId get_boundary_fluxes() const { return boundary_fluxes_; }
  [[nodiscard]] BoundaryFluxLayout get_boundary_layout(const PatchStage& stage) const { return {stage, fluxes_}; }

 private:
  [[nodiscard]] bool fills_outputs() const override { return true; }
  [[nodiscard]] std::optional<Index> get_tile_shape() const override { return tile_shape_; }

  void declare_boundary_accesses(const PatchStage& stage, StageBuilder& builder) const override {
    const BoundaryFluxLayout layout = get_boundary_layout(stage);
    if (layout.count_values() > 0) builder.creates(boundary_fluxes_, layout.get_size_bytes());
  }

  [[nodiscard]] double get_step_length(const Region& region) const {
    if (const auto* value = std::get_if<double>(&dt_)) return *value;
    if (const auto* scalar = std::get_if<Scalar>(&dt_)) return region.get_scalar(*scalar);
    if (const auto* reduction = std::get_if<Reduction>(&dt_)) return region.get_reduction(*reduction);
    return std::get<std::function<double(const GlobalState&)>>(dt_)(region);
  }

  void update_region(const PatchStage& stage, TaskContext& task, TaskRegion& region) const override {
    if (region.get_boxes().empty()) return;
    const FieldSpec& field = stage.program.fields[output_.index];
    Divergence divergence{.field = field,
                          .geometry = region.get_geometry(),
                          .dt = get_step_length(region) * region.get_step_fraction(),
                          .weight = weight_,
                          .output = region.write(output_)};
    const auto read_without_limits = [&](Field source) {
      InputView view = region.read(source);
      view.limits = {};
      return view;
    };
    const bool is_boundary_task = region.get_task_index() == 0;
    const BoundaryFluxLayout layout = get_boundary_layout(stage);
    const InputView factors =
        compute_divergence_factors(field, region.get_geometry(), divergence.dt, get_bounding_box(region.get_boxes()));
    TileStaging* const staging = region.get_tile_staging();
    const std::span<const Box> tiles = list_tiles(region.get_boxes(), tile_shape_);
    for (std::size_t tile_index = 0; tile_index < tiles.size(); ++tile_index) {
      const Box& tile = tiles[tile_index];
      if (staging != nullptr) staging->stage_tile(tile);
      if (staging != nullptr || tile_index == 0) {
        divergence.state = read_without_limits(state_);
        divergence.input = read_without_limits(input_);
      }
      prefetch_in_loops(divergence, tile, staging, tile_index + 1 < tiles.size() ? tiles[tile_index + 1] : Box{});
      const FluxViews fluxes = compute_fluxes(region, tile, tile_index > 0 ? tiles[tile_index - 1] : Box{});
      divergence.apply_fluxes(tile, fluxes, factors);
      if (is_boundary_task) save_boundary_fluxes(task, layout, tile, fluxes, weight_ * divergence.dt);
    }
  }

  /// The views are valid until this thread's next call, which passes `tile` as `former_tile`.
  [[nodiscard]] FluxViews compute_fluxes(TaskRegion& region, const Box& tile, const Box& former_tile) const {
    thread_local std::vector<double> shared_buffer;
    const int last_axis = static_cast<int>(fluxes_.size()) - 1;
    const FieldSpec& last_flux = fluxes_[last_axis];
    const Box shared_faces = get_layer(tile, last_axis, tile.lower[last_axis]);
    // A contribution, or the flux along another axis, might depend on both faces of a cell.
    const bool shares_faces = !former_tile.is_empty() && !flux_source_.sets_all_axes &&
                              accesses.contributed_reductions.empty() &&
                              get_layer(former_tile, last_axis, former_tile.upper[last_axis]) == shared_faces;
    const OutputView shared_fluxes = make_scratch_view(shared_buffer, last_flux, shared_faces);
    if (shares_faces) {
      copy_values(last_flux, make_input_view(view_buffer(former_tile, last_axis)), shared_fluxes, shared_faces);
    }
    FluxArrays arrays;
    FluxViews views;
    for (int axis = 0; axis <= last_axis; ++axis) {
      arrays[axis] = clear_buffer(tile, axis);
      views[axis] = make_input_view(arrays[axis]);
      if (flux_source_.sets_all_axes && axis < last_axis) continue;
      call_flux_function(region, tile, axis, arrays, shares_faces && axis == last_axis ? axis : -1);
    }
    if (shares_faces) copy_values(last_flux, make_input_view(shared_fluxes), arrays[last_axis], shared_faces);
    return views;
  }

  /// Views this thread's buffer for `axis` as the faces of `tile`.
  [[nodiscard]] OutputView view_buffer(const Box& tile, int axis) const {
    thread_local std::array<std::vector<double>, 3> buffers;
    const Box faces = get_tile_faces(tile, axis);
    buffers[axis].resize(std::max(buffers[axis].size(), fluxes_[axis].count_values(faces) + kCacheLineValueCount));
    return make_view(align_down(buffers[axis].data() + kCacheLineValueCount), faces, fluxes_[axis].component_count);
  }

  [[nodiscard]] OutputView clear_buffer(const Box& tile, int axis) const {
    const OutputView view = view_buffer(tile, axis);
    std::memset(view.get_address(tile.lower), 0, view.component_count * view.component_stride * sizeof(double));
    return view;
  }

  /// Sets the faces of `tile` along `axis`, or along all axes if the function does. See Region::set_flux_axis.
  void call_flux_function(TaskRegion& region, const Box& tile, int axis, FluxArrays arrays, int known_face_axis) const {
    const bool sets_all_axes = flux_source_.sets_all_axes;
    std::array<AccessRule, 3> rules;
    for (int flux_axis = 0; flux_axis < std::ssize(fluxes_); ++flux_axis) {
      if (flux_axis != axis && !sets_all_axes) continue;
      rules[flux_axis] = {.field = &fluxes_[flux_axis],
                          .interior_box = get_tile_faces(tile, flux_axis),
                          .is_output = true,
                          .is_interior_task = true};
      arrays[flux_axis].limits = rules[flux_axis].get_limits();
    }
    // A rule without a field allows no index.
    if (sets_all_axes && fluxes_.size() == 2) arrays[2].limits = rules[2].get_limits();
    region.select_flux_box(tile, sets_all_axes ? TaskRegion::kAllAxes : axis, known_face_axis);
    flux_source_.compute_fluxes(region, axis, arrays);
  }

  void check_outputs(const PatchStage& stage, TaskContext& /*task*/, const RegionShape& shape,
                     std::span<const MutableBytes> outputs, std::bitset<3> face_loop_axes,
                     const RegionReplay& replay_region) const override {
    replay_region(outputs, [&](TaskRegion& region) {
      for (const Box& tile : list_tiles(shape.boxes, tile_shape_)) {
        for (int axis = 0; axis < std::ssize(fluxes_); ++axis) {
          check_written_fluxes(stage, fluxes_[axis], get_tile_faces(tile, axis), face_loop_axes[axis],
                               [&](std::span<const MutableBytes> flux) {
                                 if (OutputAccessObserver::is_active()) region.set_speculative(false);
                                 FluxArrays arrays;
                                 for (int other = 0; other < std::ssize(fluxes_) && flux_source_.sets_all_axes;
                                      ++other) {
                                   arrays[other] = clear_buffer(tile, other);
                                 }
                                 arrays[axis] = make_view(view_as<double>(flux[0]).data(), get_tile_faces(tile, axis),
                                                          fluxes_[axis].component_count);
                                 call_flux_function(region, tile, axis, arrays, -1);
                               });
        }
      }
    });
  }

  void save_boundary_fluxes(TaskContext& task, const BoundaryFluxLayout& layout, const Box& tile,
                            const FluxViews& fluxes, double factor) const {
    for (int face = 0; face < 2 * std::ssize(fluxes_); ++face) {
      const int axis = face / 2;
      const Box faces = intersect_boxes(layout.get_face_box(face), get_tile_faces(tile, axis));
      if (faces.is_empty()) continue;
      const MutableBytes block = task.write_block(boundary_fluxes_);
      view_as<double>(block).back() = factor;
      const OutputView saved = layout.view_face(block, face);
      for (int component = 0; component < fluxes_[axis].component_count; ++component) {
        faces.for_each_index([&](const Index& index) {
          *saved.get_address(index, component) = factor * *fluxes[axis].get_address(index, component);
        });
      }
    }
  }

  Field state_;
  Field input_;
  Field output_;
  double weight_;
  TimestepSource dt_;
  detail::FluxSource flux_source_;
  std::vector<FieldSpec> fluxes_;
  Index tile_shape_;
  BlockId boundary_fluxes_ = 0;
};

class FluxUpdateCorrection final : public FluxCorrection {
 public:
  FluxUpdateCorrection(const Program& program, Field output, std::vector<FluxTerm> terms)
      : FluxCorrection(program, output), terms_(std::move(terms)) {}

 private:
  static const FluxUpdate& get_update(const FluxTerm& term) { return static_cast<const FluxUpdate&>(*term.update); }

  void declare_flux_reads(StageBuilder& builder) const override {
    for (const FluxTerm& term : terms_) builder.reads(get_update(term).get_boundary_fluxes());
  }
  [[nodiscard]] InputView read_fluxes(const PatchStage& stage, const TaskContext& task, const FieldSpec& flux,
                                      bool is_upper) const override {
    const int face = 2 * flux.face_axis.value() + (is_upper ? 1 : 0);
    const BoundaryFluxLayout layout = get_update(terms_.front()).get_boundary_layout(stage);
    const auto view_term = [&](const FluxTerm& term) {
      return layout.view_face(task.read_block(get_update(term).get_boundary_fluxes()), face);
    };
    if (terms_.size() == 1 && terms_.front().weight == 1) return view_term(terms_.front());
    const Box faces = layout.get_face_box(face);
    thread_local std::vector<double> sums;
    sums.assign(flux.count_values(faces), 0.0);
    for (const FluxTerm& term : terms_) {
      const double* values = view_term(term).get_address(faces.lower);
      for (double& sum : sums) sum += term.weight * *values++;
    }
    return make_view<const double>(sums.data(), faces);
  }

  std::vector<FluxTerm> terms_;
};

}  // namespace

std::optional<FluxStage> find_flux_stage(const Operation& operation) {
  const auto* update = dynamic_cast<const FluxUpdate*>(&operation);
  return update == nullptr ? std::nullopt : std::optional(update->get_flux_stage());
}

BlockId get_boundary_flux_block(const Operation& update) {
  return dynamic_cast<const FluxUpdate&>(update).get_boundary_fluxes();
}

bool is_flux_update_correction(const Operation& operation) {
  return dynamic_cast<const FluxUpdateCorrection*>(&operation) != nullptr;
}

std::unique_ptr<FluxCorrection> create_flux_update_correction(const Program& program, Field output,
                                                              std::vector<FluxTerm> terms) {
  return std::make_unique<FluxUpdateCorrection>(program, output, std::move(terms));
}

KernelBuilder SimulationBase::add_flux_operations(std::string name, Field state, TimestepSource dt,
                                                  detail::FluxSource flux_source, const RungeKuttaOptions& stage) {
  auto& update = program_->add_operation<FluxUpdate>(*program_, std::move(name), state, std::move(dt),
                                                     std::move(flux_source), stage);
  for (const auto& field : {stage.input, stage.output}) program_->stage_fields.add_stage(field.value_or(state), state);
  if (program_->topology.get_options().max_level > 0 || program_->topology.has_transforms()) {
    program_->append_operation(create_flux_update_correction(*program_, update.get_flux_stage().output, {{&update}}));
  }
  return KernelBuilder(update);
}

}  // namespace nudge::mesh
