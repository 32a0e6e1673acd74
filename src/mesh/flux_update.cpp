// add_flux_update: a kernel that applies the divergence of the user's fluxes, and its flux correction.
#include <algorithm>

#include "mesh/flux_correction.h"
#include "mesh/index_check.h"
#include "mesh/kernel_operation.h"
#include "mesh/vector_loops.h"

namespace nudge::mesh {
namespace {

/// The fluxes of a tile along one axis. Those of all axes, with the tile's inputs, then stay in a core's own cache.
constexpr int kTileValueCount = 10 << 10;

/// Calls function(Box) for parts of `box` with whole rows and about `cell_count` cells.
template <typename Function>
void for_each_tile(const Box& box, int cell_count, const Function& function) {
  Index extent{box.get_extent(0), box.get_extent(1), box.get_extent(2)};
  // Thinner tiles would compute too many faces twice.
  while (std::cmp_greater(Box{{}, extent}.count_indices(), cell_count) && std::max(extent[1], extent[2]) > 8) {
    int& longer = extent[extent[1] > extent[2] ? 1 : 2];
    longer = (longer + 1) / 2;
  }
  for (int k = box.lower[2]; k < box.upper[2]; k += extent[2]) {
    for (int j = box.lower[1]; j < box.upper[1]; j += extent[1]) {
      function(Box{{box.lower[0], j, k},
                   {box.upper[0], std::min(j + extent[1], box.upper[1]), std::min(k + extent[2], box.upper[2])}});
    }
  }
}

/// One component of a flux update, in one plane of a tile.
struct DivergencePlane {
  struct Array {
    const double* values;
    std::ptrdiff_t row_stride;
  };

  int row_size;
  int row_count;
  double weight;
  double y_ratio;  ///< The cell size along axis 0, over that along this axis.
  double z_ratio;
  Array factors;  ///< dt over the weighted cell size along axis 0.
  Array state;
  Array input;
  Array x_flux;
  Array y_flux;
  Array z_flux;
  std::ptrdiff_t z_stride;  ///< 0 in 2D.
};

NUDGE_VECTOR_LOOPS void apply_plane(const DivergencePlane plane, double* __restrict output,
                                    std::ptrdiff_t output_stride) {
  for (int j = 0; j < plane.row_count; ++j, output += output_stride) {
    const double* factors = plane.factors.values + j * plane.factors.row_stride;
    const double* state = plane.state.values + j * plane.state.row_stride;
    const double* input = plane.input.values + j * plane.input.row_stride;
    const double* x = plane.x_flux.values + j * plane.x_flux.row_stride;
    const double* y = plane.y_flux.values + j * plane.y_flux.row_stride;
    const double* z = plane.z_flux.values + j * plane.z_flux.row_stride;
    for (int i = 0; i < plane.row_size; ++i) {
      const double inflow = (x[i] - x[i + 1]) + (y[i] - y[i + plane.y_flux.row_stride]) * plane.y_ratio +
                            (z[i] - z[i + plane.z_stride]) * plane.z_ratio;
      output[i] = (1 - plane.weight) * state[i] + plane.weight * (input[i] + factors[i] * inflow);
    }
  }
}

/// The values of `flux` on the largest face of the patch.
std::size_t count_boundary_values(const FieldSpec& flux) {
  const Box cells{{}, shift_index(flux.owned_box.upper, *flux.face_axis, -1)};
  return flux.count_values(cells) / std::ranges::min(std::span(cells.upper).first(flux.dimension_count));
}

/// Views the part of `values` that holds `flux` on one face of the patch.
template <typename Value>
ArrayView<Value> view_boundary_fluxes(std::span<Value> values, const FieldSpec& flux, bool is_upper) {
  const int axis = *flux.face_axis;
  const Box faces = get_layer(flux.owned_box, axis, is_upper ? flux.owned_box.upper[axis] - 1 : 0);
  return make_view(&values[(2 * axis + (is_upper ? 1 : 0)) * count_boundary_values(flux)], faces);
}

class FluxUpdate final : public KernelOperation {
 public:
  FluxUpdate(const Program& program, std::string kernel_name, Field state, TimestepSource dt, FluxFunction compute_flux,
             const RungeKuttaOptions& stage)
      : KernelOperation(std::move(kernel_name)),
        state_(state),
        input_(stage.input.value_or(state)),
        output_(stage.output.value_or(state)),
        weight_(stage.weight),
        dt_(std::move(dt)),
        compute_flux_(std::move(compute_flux)),
        fluxes_(create_flux_specs(program, state)) {
    const FieldSpec& state_spec = program.fields[state.index];
    for (const Field field : {state_, input_, output_}) {
      const FieldSpec& spec = program.fields.at(field.index);
      if (spec.face_axis || spec.component_count != state_spec.component_count ||
          !spec.volume_weight != !state_spec.volume_weight) {
        throw Error(
            fmt::format("flux update '{}' needs '{}' to be a cell field with the component_count and "
                        "volume_weight of '{}'",
                        name, spec.name, state_spec.name));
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

  [[nodiscard]] Field get_output() const { return output_; }
  [[nodiscard]] BlockId get_boundary_fluxes() const { return boundary_fluxes_; }

 private:
  using Fluxes = std::array<OutputView, 3>;

  [[nodiscard]] bool fills_outputs() const override { return true; }

  void declare_boundary_accesses(const PatchStage& stage, StageBuilder& builder) const override {
    if (!needs_flux_correction(stage)) return;
    const std::size_t face_value_count = count_boundary_values(fluxes_[0]);
    builder.writes(boundary_fluxes_)
        .allocate_scratch(boundary_fluxes_, 2 * fluxes_.size() * face_value_count * sizeof(double));
  }

  [[nodiscard]] double get_step_length(const Region& region) const {
    if (const auto* value = std::get_if<double>(&dt_)) return *value;
    if (const auto* scalar = std::get_if<Scalar>(&dt_)) return region.get_scalar(*scalar);
    if (const auto* reduction = std::get_if<Reduction>(&dt_)) return region.get_reduction(*reduction);
    return std::get<std::function<double(const GlobalState&)>>(dt_)(region);
  }

  void update_region(const PatchStage& stage, TaskContext& task, TaskRegion& region) const override {
    const double dt = get_step_length(region) * region.get_step_fraction();
    const bool saves_fluxes = region.get_task_index() == 0 && needs_flux_correction(stage);
    const auto update_tile = [&](const Box& box) {
      region.select_box(box);
      const Fluxes fluxes = compute_fluxes(region, box);
      apply_divergence(stage.program.fields[output_.index], region, box, fluxes, dt);
      if (saves_fluxes) save_boundary_fluxes(view_as<double>(task.write_block(boundary_fluxes_)), box, fluxes, dt);
    };
    for (const Box& box : region.get_boxes())
      for_each_tile(box, kTileValueCount / fluxes_[0].component_count, update_tile);
  }

  /// The views are valid until this thread's next call.
  [[nodiscard]] Fluxes compute_fluxes(Region& region, const Box& box) const {
    thread_local std::array<std::vector<double>, 3> buffers;
    Fluxes views;
    for (int axis = 0; axis < std::ssize(fluxes_); ++axis) {
      Box faces = box;
      ++faces.upper[axis];
      views[axis] = make_scratch_view(buffers[axis], fluxes_[axis], faces);
      std::fill_n(buffers[axis].begin(), fluxes_[axis].count_values(faces), 0.0);
      const AccessRule rule{
          .field = &fluxes_[axis], .interior_box = faces, .is_output = true, .is_interior_task = true};
      views[axis].limits = rule.get_limits();
      compute_flux_(region, axis, views[axis]);
    }
    return views;
  }

  void apply_divergence(const FieldSpec& spec, Region& region, const Box& box, const Fluxes& fluxes, double dt) const {
    const PatchGeometry& geometry = region.get_geometry();
    const InputView state = region.read(state_);
    const InputView input = region.read(input_);
    const OutputView output = region.write(output_);
    const Point& size = geometry.cell_size;
    thread_local std::vector<double> factors;
    factors.assign(box.get_extent(0), dt / size[0]);
    for (int k = box.lower[2]; k < box.upper[2]; ++k) {
      const Box cells = get_layer(box, 2, k);
      if (spec.volume_weight) {
        factors.clear();
        cells.for_each_index(
            [&](const Index& cell) { factors.push_back(dt / (size[0] * get_volume_weight(spec, geometry, cell))); });
      }
      for (int component = 0; component < spec.component_count; ++component) {
        const auto get_array = [&](const auto& view) {
          return DivergencePlane::Array{view.get_address(cells.lower, component), view.strides[1]};
        };
        apply_plane({box.get_extent(0),
                     box.get_extent(1),
                     weight_,
                     size[0] / size[1],
                     size[0] / size[2],
                     {factors.data(), spec.volume_weight ? box.get_extent(0) : 0},
                     get_array(state),
                     get_array(input),
                     get_array(fluxes[0]),
                     get_array(fluxes[1]),
                     get_array(fluxes[spec.dimension_count - 1]),
                     fluxes[2].strides[2]},
                    output.get_address(cells.lower, component), output.strides[1]);
      }
    }
  }

  void save_boundary_fluxes(std::span<double> values, const Box& box, const Fluxes& fluxes, double dt) const {
    for (const FieldSpec& flux : fluxes_) {
      const int axis = *flux.face_axis;
      for (const int layer : {box.lower[axis], box.upper[axis]}) {
        if (layer != 0 && layer != flux.owned_box.upper[axis] - 1) continue;
        const OutputView saved = view_boundary_fluxes(values, flux, layer != 0);
        for (int component = 0; component < flux.component_count; ++component) {
          get_layer(box, axis, layer).for_each_index([&](const Index& face) {
            *saved.get_address(face, component) = weight_ * dt * *fluxes[axis].get_address(face, component);
          });
        }
      }
    }
  }

  Field state_;
  Field input_;
  Field output_;
  double weight_;
  TimestepSource dt_;
  FluxFunction compute_flux_;
  std::vector<FieldSpec> fluxes_;
  BlockId boundary_fluxes_ = 0;  ///< Time-integrated, on the faces of the patch.
};

class FluxUpdateCorrection final : public FluxCorrection {
 public:
  FluxUpdateCorrection(const Program& program, const FluxUpdate& update)
      : FluxCorrection(program, update.get_output()), update_(update) {}

 private:
  void declare_flux_reads(StageBuilder& builder) const override { builder.reads(update_.get_boundary_fluxes()); }
  [[nodiscard]] InputView read_fluxes(const TaskContext& task, const FieldSpec& flux, bool is_upper) const override {
    return view_boundary_fluxes(view_as<double>(task.read_block(update_.get_boundary_fluxes())), flux, is_upper);
  }

  const FluxUpdate& update_;
};

}  // namespace

KernelBuilder SimulationBase::add_flux_operations(std::string name, Field state, TimestepSource dt,
                                                  FluxFunction compute_flux, const RungeKuttaOptions& stage) {
  auto& update = program_->add_operation<FluxUpdate>(*program_, std::move(name), state, std::move(dt),
                                                     std::move(compute_flux), stage);
  if (program_->topology.get_options().max_level > 0 || program_->topology.has_transforms()) {
    append_flux_correction(*program_, std::make_unique<FluxUpdateCorrection>(*program_, update));
  }
  return KernelBuilder(update);
}

}  // namespace nudge::mesh
