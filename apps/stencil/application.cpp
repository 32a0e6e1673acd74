#include "stencil/application.h"

#include <fmt/format.h>

#include "nudge/mesh.h"
#include "stencil/model.h"

namespace nudge::stencil {
namespace {

constexpr int kMaxRetryCount = 3;
/// Rewriting a larger payload window takes too long for TaskKind::kCommunication.
constexpr std::int64_t kMaxBookkeepingKib = 128;

mesh::MeshOptions create_mesh_options(const Model& model) {
  const Workload& workload = model.get_workload();
  const int side = model.get_root_side();
  return {.root_patches = {side, side, side},
          .patch_cells = workload.mesh.patch_cells,
          .max_level = compute_max_level(workload),
          .regrid_interval = workload.mesh.regrid_interval,
          .step_count = static_cast<std::uint64_t>(workload.steps.count)};
}

/// The reductions to which a kernel contributes.
struct Contributions {
  bool to_decision_sum = false;
  bool to_lagged_summary = false;
};

/// Owns the model and describes one step to the mesh library. The kernels refer to this object.
class StencilProgram {
 public:
  StencilProgram(const Workload& workload, std::uint64_t scale, double cost_scale)
      : model_(workload, scale, cost_scale),
        steps_(workload.steps),
        simulation_(workload.mesh.dimensions, create_mesh_options(model_)) {
    add_configuration();
    add_variables();
    simulation_.set_initializer([this](mesh::Region& region) { initialize_patch(region); });
    if (compute_max_level(workload) > 0) {
      simulation_.set_refinement_criterion([this](const mesh::Region& region) { return tag_patch(region); });
    }
    if (has_retries()) {
      simulation_.add_retry([this] { add_stages(); }, [this](mesh::Control& control) { return should_retry(control); })
          .awaits(decision_sum_);
    } else {
      add_stages();
    }
    if (has_dt_reduction() && has_decisions()) add_summary_kernel();
    if (model_.get_payload().has_owners() && workload.payload.modified_kib > 0) add_payload_kernel();
  }

  [[nodiscard]] const Application& get_application() const { return simulation_; }

 private:
  [[nodiscard]] bool has_dt_reduction() const { return steps_.dt_reduction != DtReduction::kNone; }
  [[nodiscard]] bool has_solver() const { return steps_.solver_iterations[1] > 0; }
  [[nodiscard]] bool has_retries() const { return steps_.retry_probability > 0; }
  [[nodiscard]] bool has_decisions() const { return has_solver() || has_retries(); }

  void add_configuration() {
    auto settings = list_settings(model_.get_workload());
    settings.erase("steps.count");  // A resumed run may be extended.
    for (auto& [key, value] : settings) simulation_.add_configuration("workload." + key, std::move(value));
  }

  void add_variables() {
    const MeshSettings& settings = model_.get_workload().mesh;
    state_ = simulation_.add_field("state", {.halo_width = settings.halo_width,
                                             .repeats_last_ghost = true,
                                             .component_count = settings.fields,
                                             .limits_components_separately = true});
    if (has_dt_reduction()) {
      const mesh::ReductionOptions options{.lag = static_cast<int>(steps_.dt_reduction), .cell_size_exponent = 0};
      lagged_min_ = simulation_.add_reduction("state_min", Min{}, options);
      lagged_sum_ = simulation_.add_reduction("state_sum", Sum{}, options);
    }
    if (has_decisions()) {
      decision_sum_ = simulation_.add_reduction("decision_sum", Sum{}, {.lifetime = Lifetime::kStep});
      decision_history_ = simulation_.add_scalar("decision_history");
    }
  }

  void add_stages() {
    const bool may_skip_solver = steps_.solver_iterations[0] == 0;
    for (int stage = 0; stage < steps_.stages; ++stage) {
      // Without decisions the last stage is known to write the step's final state, which saves the summary kernel.
      const bool is_last = stage == steps_.stages - 1;
      add_update_kernel(fmt::format("stage_{}", stage), stage,
                        {.to_decision_sum = is_last && has_decisions() && may_skip_solver,
                         .to_lagged_summary = is_last && has_dt_reduction() && !has_decisions()});
    }
    if (!has_solver()) return;
    const auto add_body = [this] { add_update_kernel("solver", steps_.stages, {.to_decision_sum = true}); };
    const auto condition = [this](mesh::Control& control) { return should_iterate(control); };
    (may_skip_solver ? simulation_.add_while(condition, add_body) : simulation_.add_do_while(add_body, condition))
        .awaits(decision_sum_);
  }

  void add_update_kernel(std::string name, int first_stage, Contributions contributions) {
    mesh::KernelBuilder kernel = simulation_.add_kernel(
        std::move(name), [=, this](mesh::Region& region) { update_region(region, first_stage, contributions); });
    kernel.reads(state_).writes(state_).set_interior_task_count(steps_.interior_tasks);
    if (has_dt_reduction()) kernel.awaits(lagged_min_).awaits(lagged_sum_);
    if (model_.get_payload().has_owners()) kernel.reads_payload();
    if (contributions.to_decision_sum) kernel.contributes(decision_sum_);
    if (contributions.to_lagged_summary) kernel.contributes(lagged_min_).contributes(lagged_sum_);
  }

  void add_summary_kernel() {
    const auto summarize = [this](mesh::Region& region) {
      contribute_summary(region, region.read(state_), {.to_lagged_summary = true});
    };
    simulation_.add_kernel("summarize", summarize)
        .reads_local(state_)
        .contributes(lagged_min_)
        .contributes(lagged_sum_)
        .set_task_kind(TaskKind::kCommunication);
  }

  void add_payload_kernel() {
    const bool is_small = model_.get_workload().payload.modified_kib <= kMaxBookkeepingKib;
    simulation_.add_kernel("rewrite_payload", [this](mesh::Region& region) { rewrite_payload(region); })
        .reads_payload()
        .writes_payload([this](Step step, std::uint64_t /*size*/) { return model_.get_payload().get_window(step)[0]; })
        .writes_payload([this](Step step, std::uint64_t /*size*/) { return model_.get_payload().get_window(step)[1]; })
        .set_task_kind(is_small ? TaskKind::kCommunication : TaskKind::kCompute);
  }

  void initialize_patch(mesh::Region& region) const {
    const mesh::Index& position = region.get_geometry().position;
    const PayloadModel& payload = model_.get_payload();
    model_.initialize_cells(position, region.write(state_));
    if (payload.is_owner(position)) {
      payload.scramble_range(0, position, Step{0}, 0, region.create_payload(payload.get_size_bytes()));
    }
  }

  void rewrite_payload(mesh::Region& region) const {
    if (region.read_payload().empty()) return;
    const mesh::PatchGeometry& geometry = region.get_geometry();
    for (const ByteRange& range : model_.get_payload().get_window(region.get_step())) {
      model_.get_payload().scramble_range(geometry.level, geometry.position, region.get_step(), range.offset,
                                          region.write_payload(range));
    }
  }

  [[nodiscard]] mesh::Refinement tag_patch(const mesh::Region& region) const {
    const mesh::PatchGeometry& geometry = region.get_geometry();
    const int level = model_.get_flares().get_effect(geometry.level, geometry.position, region.get_step()).refine_level;
    if (geometry.level == level) return mesh::Refinement::kKeep;
    return geometry.level < level ? mesh::Refinement::kRefine : mesh::Refinement::kCoarsen;
  }

  void update_region(mesh::Region& region, int first_stage, Contributions contributions) const {
    const mesh::PatchGeometry& geometry = region.get_geometry();
    const TaskIdentity task{.level = geometry.level,
                            .position = geometry.position,
                            .task_index = region.get_task_index(),
                            .step = region.get_step(),
                            .stage = first_stage + region.get_iteration(),
                            .attempt = region.get_attempt()};
    GlobalInputs globals;
    if (has_dt_reduction())
      globals.lagged_summary = {region.get_reduction(lagged_min_), region.get_reduction(lagged_sum_)};
    if (has_decisions()) globals.decision_history = region.get_scalar(decision_history_);
    const ConstBytes payload = model_.get_payload().has_owners() ? region.read_payload() : ConstBytes();
    const mesh::OutputView output = region.write(state_);
    model_.run_update(task, globals, region.get_boxes(), payload, region.read(state_), output);
    contribute_summary(region, view_as_input(output), contributions);
  }

  void contribute_summary(mesh::Region& region, mesh::InputView values, Contributions contributions) const {
    if (!contributions.to_decision_sum && !contributions.to_lagged_summary) return;
    const Summary summary = model_.get_stencil().summarize_cells(region.get_boxes(), values);
    if (contributions.to_decision_sum) region.contribute(decision_sum_, summary.sum);
    if (contributions.to_lagged_summary) {
      region.contribute(lagged_min_, summary.min);
      region.contribute(lagged_sum_, summary.sum);
    }
  }

  /// Folds the latest global sum into the decision history, and returns the new history: uniform in [0, 1).
  double draw_decision(mesh::Control& control) const {
    const double history = RandomKey(model_.get_workload().seed, RandomStream::kForcing)
                               .derive_from_double(control.get_scalar(decision_history_))
                               .derive_from_double(control.get_reduction(decision_sum_))
                               .get_uniform();
    control.set_scalar(decision_history_, history);
    return history;
  }

  /// Makes the iteration count uniform in steps.solver_iterations.
  bool should_iterate(mesh::Control& control) const {
    const auto [min_count, max_count] = steps_.solver_iterations;
    const int iteration_count = control.get_iteration();
    const double draw = draw_decision(control);
    return iteration_count < min_count || draw * (max_count - iteration_count + 1) >= 1;
  }

  bool should_retry(mesh::Control& control) const {
    return draw_decision(control) < steps_.retry_probability && control.get_attempt() < kMaxRetryCount;
  }

  Model model_;
  StepSettings steps_;
  mesh::SimulationBase simulation_;
  mesh::Field state_;
  mesh::Reduction lagged_min_;
  mesh::Reduction lagged_sum_;
  mesh::Reduction decision_sum_;
  mesh::Scalar decision_history_;
};

}  // namespace

std::shared_ptr<const Application> create_application(const Workload& workload, std::uint64_t scale,
                                                      double cost_scale) {
  const auto program = std::make_shared<const StencilProgram>(workload, scale, cost_scale);
  return {program, &program->get_application()};
}

}  // namespace nudge::stencil
