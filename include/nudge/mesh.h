// Block-structured adaptive meshes in 2D and 3D, on the core API.
//
// A Simulation describes one step as a program: kernels, loops and control functions that every patch runs in the
// order in which they were added. The library derives the tasks, halo exchanges and regridding. See docs/guide/mesh.md.
#pragma once

#include <array>
#include <concepts>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <variant>
#include <vector>

#include "nudge/core.h"
#include "nudge/mesh_implicit.h"
#include "nudge/mesh_kernel.h"
#include "nudge/mesh_options.h"
#include "nudge/mesh_particles.h"
#include "nudge/mesh_schedule.h"
#include "nudge/mesh_solvers.h"
#include "nudge/mesh_types.h"
#include "nudge/parameters.h"

namespace nudge {

/// The operators of mesh::SimulationBase::add_reduction.
template <ReductionOperator Operator>
using ReductionOperatorConstant = std::integral_constant<ReductionOperator, Operator>;
using Sum = ReductionOperatorConstant<ReductionOperator::kSum>;
using Min = ReductionOperatorConstant<ReductionOperator::kMin>;
using Max = ReductionOperatorConstant<ReductionOperator::kMax>;

}  // namespace nudge

namespace nudge::mesh {

enum class Refinement : std::uint8_t { kCoarsen, kKeep, kRefine };

using KernelFunction = std::function<void(Region&)>;
using BoundaryKernel = std::function<void(WallRegion&)>;
using RefinementCriterion = std::function<Refinement(const Region&)>;
/// Returns the bytes that `step` rewrites in a payload of `size_bytes` > 0. May be empty.
using PayloadWindow = std::function<ByteRange(Step step, std::uint64_t size_bytes)>;

/// Sets `flux` at the faces that Region::for_each_face visits for `axis`. It may skip the faces on walls, or a whole
/// component, whose flux is then 0.
using FluxFunction = std::function<void(Region&, int axis, const OutputView& flux)>;
/// The fluxes along each axis, for a function that sets them all. The last has no values in 2D.
using FluxArrays = std::array<OutputView, 3>;
/// The length of a whole step. A reduction is awaited; those that a function reads need awaits.
using TimestepSource = std::variant<double, Scalar, Reduction, std::function<double(const GlobalState&)>>;

namespace detail {
/// The user's function of a flux update.
struct FluxSource {
  std::function<void(Region&, int axis, const FluxArrays& fluxes)> compute_fluxes;
  bool sets_all_axes = false;  ///< It then ignores `axis`.
};
}  // namespace detail

class KernelOperation;
class Operation;
struct Program;

/// Declares what a kernel accesses.
class KernelBuilder {
 public:
  explicit KernelBuilder(KernelOperation& operation) : operation_(&operation) {}

  /// With its ghost cells, if it has a halo_width.
  KernelBuilder& reads(Field field);
  /// With only some of its ghost cells. This replaces an earlier declaration, such as that of a flux update's input.
  KernelBuilder& reads(Field field, GhostSelection ghosts);
  /// Without ghost cells, which saves the exchange.
  KernelBuilder& reads_local(Field field);
  /// The kernel sets every value of its region: its first execution and its audits fail if it skips one. A temporary
  /// field that neither this kernel reads nor an earlier one writes may be sparse, and is zero elsewhere.
  KernelBuilder& writes(Field field);
  KernelBuilder& awaits(Reduction reduction);
  KernelBuilder& contributes(Reduction reduction);
  KernelBuilder& reads_payload();
  /// May be repeated. Only for kernels that read no ghost cells, outside add_retry.
  KernelBuilder& writes_payload(PayloadWindow window);
  /// With 0, the default, one task updates the whole patch. Otherwise a kernel that reads ghost cells runs as a
  /// boundary task, which waits for the halos, and this many independent interior tasks, which do not.
  KernelBuilder& set_interior_task_count(int task_count);
  /// kCommunication marks microseconds of bookkeeping, which run ahead of compute tasks.
  KernelBuilder& set_task_kind(TaskKind kind);
  /// For a kernel between the stages of a subcycle, where flux corrections are deferred. Promises that it only adds
  /// terms to the uncorrected fields, or derives other quantities from them, and neither scales nor copies them.
  KernelBuilder& allow_uncorrected_fields();

 private:
  KernelOperation* operation_;
};

/// Declares the reductions that a control function, a condition or the factor of an Operand reads.
class ControlBuilder {
 public:
  explicit ControlBuilder(Operation& operation) : operation_(&operation) {}
  ControlBuilder& awaits(Reduction reduction);

 private:
  Operation* operation_;
};

/// The part of Simulation that does not depend on the dimension count. Invalid options throw Error at once; an invalid
/// program throws Error at first use. Copies share one program, which must not change after first use.
class SimulationBase : public Application {
 public:
  /// Adds the kernels and nested constructs of a loop. Called once, immediately.
  using Body = std::function<void()>;
  using Condition = std::function<bool(Control&)>;

  SimulationBase(int dimension_count, const MeshOptions& options);
  /// A copy that has lost the type of a subclass throws Error at first use.
  SimulationBase(const SimulationBase& other);
  SimulationBase& operator=(const SimulationBase& other);
  ~SimulationBase() override = default;

  Field add_field(std::string name, FieldOptions options = {});
  /// Declares a species of particles. See docs/guide/particles.md.
  template <ParticleType Type>
  Species<Type> add_particles(const std::string& name, ParticleOptions<Type> options = {}) {
    return {add_species(name, detail::erase_particle_type(std::move(options)))};
  }
  Reduction add_reduction(std::string name, ReductionOperator op, ReductionOptions options = {});
  /// For --from: the lag and cell_size_exponent that `reduction` had in the source. Only used where the source does not
  /// record them, which earlier versions of the library did not.
  void set_source_options(Reduction reduction, const ReductionOptions& options);
  /// A global variable that control functions set and that persists across steps, such as "time".
  Scalar add_scalar(std::string name, double initial_value = 0);
  /// Records a value that affects the output, so that a node or a resumed run with another value is refused.
  void add_configuration(const std::string& name, std::string value);

  /// Writes the persistent fields of a whole patch, which start as zero.
  void set_initializer(KernelFunction initializer);
  /// Takes the initial values and levels from a file, after the initializer. Steps 1 to max_level then only refine.
  void set_import(ImportOptions options);
  /// Calls set_import if `input` has the key "import.path". run_main does this for a program with an input file.
  void read_import_options(Parameters& input);
  /// Creates the first particles of `species` in each patch. It may read the initial fields, without ghost cells.
  template <typename Type>
  void set_particle_initializer(Species<Type> species, const ParticleFunction& initializer) {
    set_species_initializer(species.index, initializer);
  }
  /// The criterion may read every persistent field, and the ghost cells of `halo_fields`. A patch changes by at most
  /// one level per regrid. 2:1 balance may refine it or prevent its coarsening; coarsening needs all its siblings.
  void set_refinement_criterion(RefinementCriterion criterion, const std::vector<Field>& halo_fields = {});
  /// Called for each patch that a regrid creates, after its fields have been prolonged or restricted. It may change
  /// them in place, for example to evaluate a metric or an equilibrium at the new resolution.
  void set_regrid_hook(KernelFunction hook);
  /// `kernel` sets the ghost cells of `field` beyond the walls of `axis` whenever they are read. It may read all
  /// scalars, and the current values of the fields `inputs`. Prolongation::kLimited also calls it when a patch at the
  /// wall refines, with the values at the end of the step.
  void set_boundary_kernel(Field field, int axis, const std::vector<Field>& inputs, BoundaryKernel kernel);

  KernelBuilder add_kernel(std::string name, KernelFunction kernel);
  /// Advances `state` by -dt div flux, and conserves its integral across levels. compute_flux(region, axis, flux) is a
  /// FluxFunction, and may read `state` with ghost cells. With `auto axis`, the axis is a compile-time constant.
  /// If the axes share intermediate values, use compute_flux(region, const FluxArrays& fluxes) instead.
  /// The input and output of `stage` inherit the wall, boundary kernels, is_admissible, prolongation
  /// and connection transforms of `state`, unless they have their own. They need its volume_weight.
  template <typename Function>
  KernelBuilder add_flux_update(const std::string& name, Field state, const TimestepSource& dt, Function compute_flux,
                                const RungeKuttaOptions& stage = {}) {
    constexpr bool kSetsAllAxes = std::invocable<const Function&, Region&, const FluxArrays&>;
    const auto dispatch_axis = [compute_flux = std::move(compute_flux)](Region& region, [[maybe_unused]] int axis,
                                                                        const FluxArrays& fluxes) {
      if constexpr (kSetsAllAxes) {
        detail::call_with_wide_vectors([&] { compute_flux(region, fluxes); });
      } else {
        const auto call_for_axis = [&](auto constant_axis) {
          if (axis != constant_axis) return;
          detail::call_with_wide_vectors([&] { compute_flux(region, decltype(constant_axis){}, fluxes[axis]); });
        };
        call_for_axis(std::integral_constant<int, 0>{});
        call_for_axis(std::integral_constant<int, 1>{});
        call_for_axis(std::integral_constant<int, 2>{});
      }
    };
    return add_flux_operations(name, state, dt, {dispatch_axis, kSetsAllAxes}, stage);
  }
  ParticleKernelBuilder add_particle_kernel(std::string name, ParticleFunction function);
  ControlBuilder add_control(std::function<void(Control&)> function);
  ControlBuilder add_while(Condition should_continue, const Body& body);
  ControlBuilder add_do_while(const Body& body, Condition should_continue);
  /// Runs `body`. While `should_reject` then holds, restores the fields and an implicit step's time, and runs it again.
  ControlBuilder add_retry(const Body& body, Condition should_reject);
  /// A patch of level l runs `body` 2^l times. Its kernels contribute to no reduction. Ghost values from other
  /// levels are linear in time.
  void add_subcycle(const Body& body);
  /// Restores conservation at coarse-fine faces. `fluxes` has one face field per axis, holding the time-integrated
  /// fluxes F with which the preceding kernels changed `state` by (F(i) - F(i + 1)) / (cell_size volume_weight).
  void add_flux_correction(Field state, const std::vector<Field>& fluxes);
  /// Solves by multigrid, or directly if the problem has one axis. A solve that does not converge fails the step.
  ControlBuilder add_elliptic_solve(std::string name, const EllipticProblem& problem);
  ControlBuilder add_tridiagonal_solve(std::string name, const TridiagonalProblem& problem);
  ControlBuilder add_axis_sum(std::string name, const AxisSum& sum);
  /// These two add up to 6 temporary fields. The step fails if they do not converge.
  void add_krylov_solve(const std::string& name, const KrylovProblem& problem);
  ControlBuilder add_implicit_step(const std::string& name, const ImplicitProblem& problem);

  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override;
  [[nodiscard]] std::uint64_t get_step_count() const override;
  [[nodiscard]] std::string get_kernel_name(std::uint32_t kernel) const override;
  [[nodiscard]] std::string get_block_name(BlockId block) const override;
  [[nodiscard]] BlockLayout get_block_layout(BlockId block) const override;
  [[nodiscard]] std::string describe_patch(PatchId patch, ConstBytes descriptor) const override;
  [[nodiscard]] std::vector<std::string> list_warnings() const override;
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override;
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override;
  void initialize_patch(PatchEditor& patch) const override;
  [[nodiscard]] std::string check_initial_data(Step step) const override;
  [[nodiscard]] Continuation plan_continuation(
      const std::map<std::string, std::string>& former_configuration) const override;
  [[nodiscard]] TilePosition get_tile_grid() const override;
  [[nodiscard]] TilePosition get_tile_position(PatchId patch) const override;
  [[nodiscard]] PatchRange get_tile_patches(const TilePosition& position) const override;
  void build_stage(const StageInfo& stage, StageBuilder& builder) const override;
  void run_task(TaskContext& task) const override;
  void finish_stage(StageOutcome& outcome) const override;

 private:
  [[nodiscard]] const Program& get_compiled_program() const;
  std::uint32_t add_species(std::string name, detail::SpeciesOptions options);
  void set_species_initializer(std::uint32_t species, ParticleFunction initializer);
  KernelBuilder add_flux_operations(std::string name, Field state, TimestepSource dt, detail::FluxSource flux_source,
                                    const RungeKuttaOptions& stage);

  std::shared_ptr<Program> program_;
  bool is_copy_of_subclass_ = false;
};

template <int DimensionCount>
class Simulation : public SimulationBase {
  static_assert(DimensionCount == 2 || DimensionCount == 3);

 public:
  explicit Simulation(const MeshOptions& options) : SimulationBase(DimensionCount, options) {}
};

namespace detail {

using SimulationFactory = std::function<std::shared_ptr<SimulationBase>(Parameters&)>;
int run_simulation_main(int argc, char** argv, const SimulationFactory& create_simulation);

}  // namespace detail

}  // namespace nudge::mesh

namespace nudge {

/// As run_main of nudge/main.h, for a simulation that has no input file.
int run_main(int argc, char** argv, const mesh::SimulationBase& simulation);
/// As run_main of nudge/main.h. Keys of the input file that `create_simulation` does not read are refused, and the
/// values that it reads become part of the configuration. It returns a Simulation, or a subclass of one.
template <std::invocable<Parameters&> Factory,
          typename Result = std::remove_cvref_t<std::invoke_result_t<Factory&, Parameters&>>>
requires std::derived_from<Result, mesh::SimulationBase>
int run_main(int argc, char** argv, Factory create_simulation) {
  return mesh::detail::run_simulation_main(argc, argv, [&](Parameters& input) {
    // Unlike make_shared, this constructs the result in place, so its kernels may refer to it.
    return std::shared_ptr<mesh::SimulationBase>(new Result(create_simulation(input)));
  });
}

}  // namespace nudge
