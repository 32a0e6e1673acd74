// The operations around an IterativeMethod:
//
//   start, [preconditioner, perturb,] operator, advance, [explicit operator, advance,] finish
//
// The start and each advance jump to the part that the method requests. So the user's operations exist once.
#include <fmt/ranges.h>

#include <cmath>

#include "implicit/iterative_method.h"
#include "mesh/halo_prefetch.h"

namespace nudge::mesh {
namespace {

/// The fields of one FieldMap.
struct MapFields {
  Field input;
  Field output;
  int first_operation = kNoOperation;
};

/// What the operations of one loop share.
struct IterationLoop {
  [[nodiscard]] std::size_t get_state_offset() const {
    return sizeof(IterationControl) + shape.count_values() * sizeof(double);
  }

  [[nodiscard]] Workspace open_workspace(TaskContext& task) const {
    const MutableBytes bytes = task.write_block(control_block);
    IterationControl& control = view_as<IterationControl>(bytes).front();
    const auto matrices = view_as<double>(bytes.subspan(sizeof(control))).first(shape.count_values());
    return {control, bytes.subspan(get_state_offset()), FlexibleGmres(task, shape, control.gmres, matrices),
            view_as<double>(task.write_block(vectors_block)), shape.vector_size};
  }

  [[nodiscard]] std::vector<BlockId> list_blocks() const {
    std::vector<BlockId> blocks{control_block, vectors_block};
    blocks.insert(blocks.end(), shape.blocks.begin(), shape.blocks.begin() + std::bit_width(shape.restart_length));
    return blocks;
  }

  /// Returns the values of the map's input, and clears its output.
  [[nodiscard]] std::span<double> open_input(TaskContext& task, const MapFields& map) const {
    const auto open_field = [&](Field field) {
      return view_as<double>(
          task.resize_block(get_current_block(field), shape.vector_size * sizeof(double), Lifetime::kStep));
    };
    std::ranges::fill(open_field(map.output), 0.0);
    return open_field(map.input);
  }

  void perturb_iterate(TaskContext& task, const Workspace& workspace) const {
    const std::span<double> input = open_input(task, implicit_map);
    const std::span<const double> iterate = workspace.get_vector(kIterateVector),
                                  scale = workspace.get_vector(kScaleVector),
                                  direction = workspace.gmres.get_direction();
    const double perturbation = workspace.control.linearization.perturbation * workspace.control.direction_factor;
    for (std::size_t index = 0; index < input.size(); ++index)
      input[index] = iterate[index] + perturbation * scale[index] * direction[index];
  }

  /// Writes the fields that `request` needs.
  void prepare_request(TaskContext& task, const Workspace& workspace, Request request) const {
    workspace.control.request = request;
    if (request == Request::kApplyOperator || request == Request::kApplyExplicit) {
      const MapFields& map = request == Request::kApplyOperator ? implicit_map : *explicit_map;
      std::ranges::copy(workspace.get_vector(kIterateVector), open_input(task, map).begin());
    } else if (request == Request::kIterate && preconditioner) {
      std::ranges::transform(workspace.gmres.get_newest_vector(), workspace.get_vector(kScaleVector),
                             open_input(task, *preconditioner).begin(), std::multiplies());
    } else if (request == Request::kIterate || request == Request::kRescale) {
      perturb_iterate(task, workspace);
    }
  }

  std::unique_ptr<const IterativeMethod> method;
  Field unknown;
  GmresShape shape;
  MapFields implicit_map;
  std::optional<MapFields> explicit_map;
  std::optional<MapFields> preconditioner;
  int finish_operation = kNoOperation;
  BlockId control_block = 0;
  BlockId vectors_block = 0;
  std::optional<BlockId> outer_control_block;  ///< Of the implicit step whose operator contains this loop.
};

/// Has one task by default, which accesses the workspace and the operation's fields.
class LoopOperation : public Operation {
 public:
  LoopOperation(std::string operation_name, std::shared_ptr<IterationLoop> shared_loop)
      : Operation(std::move(operation_name)), loop(std::move(shared_loop)) {}

  void compile(Program& program) override {
    task_type_ = program.add_task_type(name, std::bind_front(&LoopOperation::run_task, this));
  }
  [[nodiscard]] bool has_tasks(const PatchStage& /*stage*/) const final { return true; }
  [[nodiscard]] bool can_prefetch() const final { return false; }
  void declare_tasks(const PatchStage& stage, StageBuilder& builder) const override {
    add_loop_task(builder, 0);
    declare_awaits(stage, builder);
    declare_contributions(stage, builder);
  }

 protected:
  StageBuilder& add_loop_task(StageBuilder& builder, std::uint64_t argument) const {
    builder.add_task(task_type_, argument);
    for (const BlockId block : loop->list_blocks()) builder.writes(block);
    if (loop->outer_control_block) builder.writes(*loop->outer_control_block);
    for (const Field field : accesses.read_fields) builder.reads(get_current_block(field));
    for (const Field field : accesses.written_fields) builder.writes(get_current_block(field));
    return builder;
  }

  std::shared_ptr<IterationLoop> loop;

 private:
  virtual void run_task(const PatchStage& stage, TaskContext& task) const = 0;

  TaskType task_type_ = 0;
};

/// Ends with a jump to what the method has requested.
class RequestOperation : public LoopOperation {
 public:
  RequestOperation(std::string operation_name, std::shared_ptr<IterationLoop> shared_loop)
      : LoopOperation(std::move(operation_name), std::move(shared_loop)) {
    for (const auto& map : {std::optional(loop->implicit_map), loop->explicit_map, loop->preconditioner}) {
      if (map) accesses.written_fields.insert(accesses.written_fields.end(), {map->input, map->output});
    }
  }

  [[nodiscard]] std::vector<int> list_successors() const override {
    return {get_target(Request::kIterate), get_target(Request::kApplyOperator), get_target(Request::kApplyExplicit),
            get_target(Request::kFinish)};
  }

  int finish_stage(PatchStage& stage, StageOutcome& outcome) const override {
    const ConstBytes bytes = outcome.get_patch().read_block(loop->control_block);
    loop->method->set_scalars(bytes.subspan(loop->get_state_offset()), stage.descriptor.scalars);
    if (++stage.get_cursor().branch_count >= kMaxBranchCount)
      throw Error(fmt::format("'{}' has not ended after {} iterations", name, kMaxBranchCount));
    const int target = get_target(view_as<IterationControl>(bytes).front().request);
    if (target != get_target(Request::kIterate)) abandon_prefetch(stage);
    return target;
  }

 private:
  [[nodiscard]] int get_target(Request request) const {
    if (request == Request::kMeasure || request == Request::kReorthogonalize) return index;
    if (request == Request::kFinish) return loop->finish_operation;
    const auto& map = request == Request::kIterate ? loop->preconditioner : loop->explicit_map;
    const bool is_implicit = !map || request == Request::kApplyOperator || request == Request::kRescale;
    return (is_implicit ? loop->implicit_map : *map).first_operation;
  }
};

class StartIteration final : public RequestOperation {
 public:
  using RequestOperation::RequestOperation;

  void compile(Program& program) override {
    RequestOperation::compile(program);
    // A loop in the operator or the preconditioner of another one is deeper.
    const auto reserve_block = [&](const std::string& part) {
      return program.reserve_block(fmt::format("{} of the iteration at depth {}", part, scope.loop_depth));
    };
    loop->control_block = reserve_iteration_control(program, scope.loop_depth + 1);
    if (scope.trial_depth > 0) loop->outer_control_block = reserve_iteration_control(program, scope.trial_depth);
    loop->vectors_block = reserve_block("vectors");
    for (std::size_t part = 0; std::cmp_less(part, std::bit_width(loop->shape.restart_length)); ++part)
      loop->shape.blocks[part] = reserve_block(fmt::format("basis part {}", part));
  }

  int finish_stage(PatchStage& stage, StageOutcome& outcome) const override {
    // The operators see the iteration of the user's loop in the counter of this one.
    auto& iterations = stage.get_cursor().iterations;
    iterations[scope.loop_depth] = scope.loop_depth > 0 ? iterations[scope.loop_depth - 1] : 0;
    return RequestOperation::finish_stage(stage, outcome);
  }

 private:
  class TaskGlobals final : public StageGlobals<GlobalState, TaskContext> {
   public:
    using StageGlobals::StageGlobals;
  };

  void run_task(const PatchStage& stage, TaskContext& task) const override {
    task.resize_block(loop->control_block, loop->get_state_offset() + loop->method->get_state_bytes(), Lifetime::kStep);
    task.resize_block(loop->vectors_block, loop->method->count_vectors() * loop->shape.vector_size * sizeof(double),
                      Lifetime::kStep);
    Workspace workspace = loop->open_workspace(task);
    workspace.control = {};
    // A temporary field that nothing has written is zero.
    std::ranges::copy(view_as<double>(task.read_block(get_current_block(loop->unknown))),
                      workspace.get_vector(kIterateVector).begin());
    loop->prepare_request(task, workspace,
                          loop->method->start_method(workspace, task, TaskGlobals(stage, *this, &task)));
  }
};

class PerturbIterate final : public LoopOperation {
 public:
  using LoopOperation::LoopOperation;

 private:
  void run_task(const PatchStage& /*stage*/, TaskContext& task) const override {
    const Workspace workspace = loop->open_workspace(task);
    std::ranges::transform(view_as<double>(task.read_block(get_current_block(loop->preconditioner->output))),
                           workspace.get_vector(kScaleVector), workspace.gmres.get_direction().begin(), std::divides());
    loop->perturb_iterate(task, workspace);
  }
};

/// Sums what the method or GMRES measures of the field that it reads, and then decides what follows.
class AdvanceIteration final : public RequestOperation {
 public:
  using RequestOperation::RequestOperation;

  void declare_tasks(const PatchStage& stage, StageBuilder& builder) const override {
    add_loop_task(builder, kContribute)
        .contributes(get_private_reduction_key(stage).round, ReductionOperator::kSum, Lifetime::kStep);
    add_loop_task(builder, kDecide).awaits(get_private_reduction_key(stage));
  }

 private:
  enum Phase : std::uint64_t { kContribute, kDecide };

  void run_task(const PatchStage& stage, TaskContext& task) const override {
    Workspace workspace = loop->open_workspace(task);
    const ReductionKey key = get_private_reduction_key(stage);
    if (task.get_argument() == kContribute) return task.contribute(key.round, compute_sums(task, workspace));
    Request request = Request::kFinish;
    try {
      request = select_request(workspace, task.get_reduction(key));
    } catch (const Error& error) {
      // All patches have the same sums, so all end the loop.
      if (!loop->outer_control_block) throw;
      record_trial_failure(task, *loop->outer_control_block, error.what());
    }
    loop->prepare_request(task, workspace, request);
  }

  [[nodiscard]] static bool is_iteration(Request request) {
    return request == Request::kIterate || request == Request::kRescale;
  }

  [[nodiscard]] std::vector<double> compute_sums(const TaskContext& task, Workspace& workspace) const {
    auto values = view_as<double>(task.read_block(get_current_block(accesses.read_fields.front())));
    std::vector<double> invalid_values;
    if (TrialFailure& failure = workspace.control.failure; failure.has_error()) {
      if (!loop->method->is_trial(workspace)) throw Error(failure.message.data());
      failure = {};
      invalid_values.assign(workspace.vector_size, std::numeric_limits<double>::quiet_NaN());
      values = invalid_values;
    }
    const Request request = workspace.control.request;
    if (request == Request::kReorthogonalize) return workspace.gmres.compute_products();
    if (!is_iteration(request)) return loop->method->measure_values(workspace, values);
    compute_image(workspace, values);
    std::vector<double> sums = workspace.gmres.compute_products();
    const std::span<const double> direction = workspace.gmres.get_direction();
    if (loop->preconditioner) sums.push_back(compute_inner_product(direction, direction));
    return sums;
  }

  [[nodiscard]] Request select_request(Workspace& workspace, std::span<const double> sums) const {
    IterationControl& control = workspace.control;
    if (control.request == Request::kReorthogonalize) return complete_iteration(workspace, sums);
    if (!is_iteration(control.request)) return loop->method->apply_sums(workspace, sums);
    if (!loop->preconditioner) return complete_iteration(workspace, sums);
    // The norm is known only now. The next directions are usually similar, so few evaluations are repeated.
    const double norm = std::sqrt(sums.back()), scaled_norm = control.direction_factor * norm;
    if (std::isnormal(norm) && (scaled_norm < control.linearization.min_direction_norm ||
                                scaled_norm > control.linearization.max_direction_norm)) {
      control.direction_factor =
          std::sqrt(control.linearization.min_direction_norm * control.linearization.max_direction_norm) / norm;
      return Request::kRescale;
    }
    return complete_iteration(workspace, sums.first(sums.size() - 1));
  }

  static void compute_image(const Workspace& workspace, std::span<const double> values) {
    const Linearization& linearization = workspace.control.linearization;
    const double identity_factor = linearization.identity_factor;
    const double factor =
        linearization.jacobian_factor / (linearization.perturbation * workspace.control.direction_factor);
    const std::span<double> image = workspace.gmres.get_image();
    const std::span<const double> base = workspace.get_vector(kOperatorValue),
                                  scale = workspace.get_vector(kScaleVector),
                                  direction = workspace.gmres.get_direction();
    for (std::size_t index = 0; index < image.size(); ++index)
      image[index] = identity_factor * direction[index] + factor * (values[index] - base[index]) / scale[index];
  }

  [[nodiscard]] Request complete_iteration(Workspace& workspace, std::span<const double> sums) const {
    const GmresAction action = workspace.gmres.complete_iteration(sums);
    if (action == GmresAction::kReorthogonalize) return Request::kReorthogonalize;
    ++workspace.control.krylov_iteration_count;
    if (action == GmresAction::kIterate) return Request::kIterate;
    workspace.gmres.compute_update(workspace.get_vector(kUpdateVector));
    return loop->method->apply_update(workspace);
  }
};

class FinishIteration final : public LoopOperation {
 public:
  using LoopOperation::LoopOperation;

  int finish_stage(PatchStage& stage, StageOutcome& outcome) const override {
    for (const BlockId block : loop->list_blocks()) outcome.get_patch().resize_block(block, 0, Lifetime::kStep);
    record_contributions(stage);
    return index + 1;
  }

 private:
  void run_task(const PatchStage& stage, TaskContext& task) const override {
    const Workspace workspace = loop->open_workspace(task);
    const FieldSpec& spec = stage.program.fields[loop->unknown.index];
    const MutableBytes result =
        task.resize_block(get_current_block(loop->unknown), spec.get_size_bytes(), spec.lifetime);
    std::ranges::copy(workspace.get_vector(kIterateVector), view_as<double>(result).begin());
    std::vector<double> counts = loop->method->list_counts(workspace);
    submit_contributions(stage, task, counts);
  }
};

void check_iteration_options(const Program& program, const IterationOptions& options) {
  const std::string& name = options.name;
  if (program.open_scope.is_in_subcycle) throw Error(fmt::format("'{}' cannot be inside add_subcycle", name));
  if (!options.apply_operator) throw Error(fmt::format("'{}' has an empty apply_operator or implicit_rate", name));
  check_range(name, "restart_length", options.restart_length, 1, 255);
  std::vector<Field> fields = options.sources;
  fields.insert(fields.begin(), options.unknown);
  for (const Field field : fields) {
    if (field.index >= program.fields.size()) throw Error(fmt::format("'{}' uses a field of another simulation", name));
    const FieldSpec& spec = program.fields[field.index];
    const FieldSpec& unknown = program.fields[options.unknown.index];
    if (!spec.face_axis && spec.component_count == unknown.component_count) continue;
    throw Error(fmt::format("'{}' needs '{}' to be a cell field with the component_count of '{}'", name, spec.name,
                            unknown.name));
  }
  if (!options.counts) return;
  if (options.counts->index >= program.reductions.size() ||
      program.reductions[options.counts->index].op != ReductionOperator::kMax ||
      program.reductions[options.counts->index].size != options.count_size) {
    throw Error(fmt::format("the counts of '{}' need a reduction with Max{{}} and size {}", name, options.count_size));
  }
}

void create_map_fields(SimulationBase& simulation, Program& program, const IterationOptions& options,
                       IterationLoop& loop) {
  using Role = FieldDerivation::Role;
  const auto add_field = [&](const char* prefix, Role role, const std::vector<double>& tolerances = {}) {
    const FieldDerivation derivation{options.unknown, role, options.is_linear || role == Role::kCorrection, tolerances};
    const Field field = simulation.add_field(fmt::format("{} of {}", prefix, options.name),
                                             derivation.derive_options(program.fields[options.unknown.index]));
    program.stage_fields.add_derived_field(field, derivation);
    return field;
  };
  if (options.apply_explicit)
    loop.explicit_map = {add_field("explicit input", Role::kValue), add_field("explicit output", Role::kRate)};
  loop.implicit_map = {add_field("input", Role::kValue, options.absolute_tolerances), add_field("output", Role::kRate)};
  if (options.precondition)
    loop.preconditioner = {add_field("residual", Role::kCorrection), add_field("correction", Role::kCorrection)};
}

}  // namespace

std::string NormHistory::format_norms() const {
  std::vector<double> latest;
  for (std::uint64_t index = count - std::min<std::uint64_t>(count, norms.size()); index < count; ++index)
    latest.push_back(norms[index % norms.size()]);
  return fmt::format("{:.3g}", fmt::join(latest, ", "));
}

void check_positive(std::string_view owner, std::string_view name, double value) {
  if (!(value > 0) || std::isinf(value))
    throw Error(fmt::format("{} of '{}' is {}, but must be positive and finite", name, owner, value));
}

Operation& add_iteration_loop(SimulationBase& simulation, Program& program, const IterationOptions& options,
                              std::unique_ptr<const IterativeMethod> method) {
  check_iteration_options(program, options);
  const auto loop = std::make_shared<IterationLoop>(IterationLoop{std::move(method), options.unknown});
  loop->shape = {program.fields[options.unknown.index].get_size_bytes() / sizeof(double),
                 static_cast<std::size_t>(options.restart_length), options.precondition != nullptr};
  create_map_fields(simulation, program, options, *loop);
  Operation& start = program.add_operation<StartIteration>(options.name + ".start", loop);
  start.accesses.read_fields = options.sources;
  add_handle(start.accesses.read_fields, options.unknown);
  const auto add_map = [&](const FieldMap& add_operations, MapFields& map) {
    map.first_operation = program.count_operations();
    add_operations(map.input, map.output);
  };
  const auto add_operator = [&](const FieldMap& add_operations, MapFields& map) {
    add_map(add_operations, map);
    program.add_operation<AdvanceIteration>(options.name, loop).accesses.read_fields = {map.output};
  };
  // The loop only gives the user's operations the scope of repeated ones. The jumps bypass its own operations.
  simulation.add_do_while(
      [&] {
        if (!options.is_linear) program.open_scope.trial_depth = program.open_scope.loop_depth;
        if (loop->preconditioner) {
          add_map(options.precondition, *loop->preconditioner);
          program.add_operation<PerturbIterate>(options.name + ".perturb", loop).accesses = {
              .read_fields = {loop->preconditioner->output},
              .written_fields = {loop->implicit_map.input, loop->implicit_map.output}};
        }
        add_operator(options.apply_operator, loop->implicit_map);
        if (loop->explicit_map) add_operator(options.apply_explicit, *loop->explicit_map);
      },
      [](Control& /*control*/) { return false; });
  Operation& finish = program.add_operation<FinishIteration>(options.name + ".finish", loop);
  finish.accesses.written_fields = {options.unknown};
  if (options.counts) finish.accesses.contributed_reductions = {*options.counts};
  loop->finish_operation = finish.index;
  return start;
}

}  // namespace nudge::mesh
