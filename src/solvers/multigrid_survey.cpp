// The tasks of MultigridSolve that survey the problem and predict the guess.
#include "mesh/kernel_operation.h"
#include "mesh/trap_mask.h"
#include "solvers/guess_prediction.h"
#include "solvers/multigrid_solve.h"

namespace nudge::mesh {

void MultigridSolve::compile_early_guess(Program& program) {
  const int previous_index = get_discovery_index() - 1;
  const EllipticProblem& problem = get_problem();
  if (corrections_.empty() || has_modes() || previous_index < 0 || !accesses.awaited_reductions.empty() ||
      has_component_survey() || program.fields[problem.solution.field.index].lifetime != Lifetime::kPersistent) {
    return;
  }
  // No jump leads to the operation after a kernel, and a kernel changes no scalar.
  auto* kernel = dynamic_cast<KernelOperation*>(program.operations[previous_index].get());
  if (kernel == nullptr || kernel->scope.is_in_subcycle || scope.trial_depth > 0) return;
  std::vector<Operand> inputs = problem.b;
  inputs.insert(inputs.end(), {problem.solution.field, problem.a, problem.wall_offset.value_or(0.0)});
  for (const Operand& input : inputs) {
    if (input.values && contains_handle(kernel->accesses.written_fields, input.values->field)) return;
  }
  kernel->early_sender = this;
  early_guess_task_ = program.add_task_type(name + ".send_guess", [this](const PatchStage& stage, TaskContext& task) {
    send_guess_traces(create_first_stage(stage), task);
  });
}

PatchStage MultigridSolve::create_first_stage(const PatchStage& stage) const {
  PatchStage first_stage = stage;
  first_stage.get_cursor().operation = static_cast<std::uint16_t>(index);
  first_stage.descriptor.operation_state = {0};
  return first_stage;
}

void MultigridSolve::declare_early_tasks(const PatchStage& stage, StageBuilder& builder) const {
  declare_guess_traces(create_first_stage(stage), builder, early_guess_task_.value());
}

void MultigridSolve::declare_guess_traces(const PatchStage& stage, StageBuilder& builder, TaskType task_type) const {
  declare_operands(stage, builder.add_task(task_type).reads(get_result_block()));
  declare_corrections(builder);
  declare_sends(stage, builder, get_channel(stage, kGuessExchange));
}

void MultigridSolve::declare_corrections(StageBuilder& builder) const {
  for (const Field field : corrections_) builder.reads(get_current_block(field));
}

void MultigridSolve::declare_survey(const PatchStage& stage, StageBuilder& builder) const {
  const bool has_sent_guess = early_guess_task_ && get_progress(stage).stage_index == 0;
  if (!corrections_.empty() && !has_sent_guess) declare_guess_traces(stage, builder, send_guess_task_);
  const GatherTree tree = get_tree(stage, kSurveyRoundTrip);
  declare_operands(stage, builder.add_task(survey_task_));
  tree.declare_record(builder);
  if (!corrections_.empty()) {
    declare_receives(stage, builder.reads(get_result_block()), get_channel(stage, kGuessExchange));
    declare_corrections(builder);
  }
  if (tree.is_root()) tree.declare_answer(builder.add_task(answer_survey_task_).writes(control_block_));

  declare_operands(stage, builder.add_task(apply_survey_task_).writes(status_block_).writes(properties_block_));
  declare_reply(tree, builder.writes(blocks_.direction).writes(get_result_block()));
  declare_corrections(builder);
}

std::vector<std::span<const double>> MultigridSolve::read_guess_vectors(const PatchStage& stage,
                                                                        const TaskContext& task) const {
  // A temporary field that nothing has written is 0.
  const bool has_guess = !task.read_block(get_result_block()).empty();
  std::vector vectors{has_guess ? read_component(stage, task, get_problem().solution) : std::span(zeros_)};
  for (const Field field : corrections_) vectors.push_back(read_component(stage, task, field));
  return vectors;
}

void MultigridSolve::send_guess_traces(const PatchStage& stage, TaskContext& task) const {
  const CachedSetup<OperatorSetup> setup = get_operator_setup(stage, task, evaluate_walls(stage, task));
  const std::vector<std::span<const double>> vectors = read_guess_vectors(stage, task);
  const ScopedTrapMask trap_mask;
  const PatchGrid grid = get_stage_grid(stage);
  const std::vector<Conductances> levels = view_levels(grid, {&grid.extents, 1}, setup->conductances);
  ArrayPacker message;
  for_each_interface(stage, grid, [&](const Link& link, const PatchInterface& interface) {
    message.clear();
    pack_side_conductances(stage, link, levels, message);
    for (const std::span<const double> values : vectors) {
      interface.compute_trace(view_dense(values.data(), grid.extents), message.append_zeros(interface.count_faces()));
    }
    send_bytes(task, link.id, get_channel(stage, kGuessExchange).get_send_tag(link), message.get_bytes());
  });
}

std::vector<double> MultigridSolve::compute_guess_products(const PatchStage& stage, const TaskContext& task,
                                                           const CachedSetup<OperatorSetup>& setup,
                                                           std::span<const double> sources) const {
  const PatchGrid grid = get_stage_grid(stage);
  std::vector<ArrayUnpacker> messages = receive_messages(stage, task, get_channel(stage, kGuessExchange));
  const CachedSetup<HierarchySetup> fine_level = get_hierarchy_setup(stage, setup, {&grid.extents, 1}, messages);
  const HierarchyLevel level = PatchHierarchy(grid, fine_level->hierarchy.get_bytes()).get_level(0);
  const std::vector<std::span<const double>> vectors = read_guess_vectors(stage, task);
  const ScratchArray arrays({static_cast<int>(sources.size()), static_cast<int>(vectors.size()) + 1, 1});
  std::span<double> remaining = arrays.get_values();
  std::vector<double> padded(grid.count_padded_cells());
  for (const std::span<const double> values : vectors) {
    copy_values(view_dense(values.data(), grid.extents), grid.view_padded(padded.data()));
    compute_image(
        stage, level, [message = messages.begin()](const Link&) mutable { return (message++)->read_array(); },
        grid.view_padded(padded.data()), take_prefix(remaining, sources.size()));
  }
  std::ranges::transform(sources, arrays.get_values(), remaining.begin(), std::minus{});
  return compute_pair_products(arrays.get_values(), sources.size(), stage.get_geometry().get_cell_volume());
}

void MultigridSolve::survey_problem(const PatchStage& stage, TaskContext& task) const {
  const std::vector<WallSide> walls = evaluate_walls(stage, task);
  const CachedSetup<OperatorSetup> setup = get_operator_setup(stage, task, walls);
  const ScratchArray sources(get_grid().extents);
  load_sources(stage, task, setup->source_factors, sources.get_array());
  const ScopedTrapMask trap_mask;
  Survey survey = setup->survey;
  survey.source_square = ScaledSquare::sum_squares(sources.get_values(), stage.get_geometry().get_cell_volume());
  add_wall_sources(walls, setup->source_factors, sources.get_array());
  // The terms of the walls count for the scale, but not for the norm.
  if (!walls.empty()) survey.source_square.add_square({0, find_scale_index(sources.get_values())});
  survey.add_sources(stage, get_grid(), setup->row_sums, sources.get_values());
  if (!corrections_.empty()) survey.guess_products = compute_guess_products(stage, task, setup, sources.get_values());
  get_tree(stage, kSurveyRoundTrip).send_summary(task, survey);
}

/// The reply has the bounds, the factors of the guess's vectors and the extents of the levels, which are empty if the
/// guess is the solution. Otherwise the scale index, the spare correction, the kinds of the planes and the means of the
/// source follow.
void MultigridSolve::answer_survey(const PatchStage& stage, TaskContext& task) const {
  const GatherTree tree = get_tree(stage, kSurveyRoundTrip);
  const auto survey = tree.receive_summary<Survey>(task);
  const ProblemProperties properties(name, survey);
  const bool is_bounded = !properties.has_plane(PlaneKind::kSingular) &&
                          !(properties.has_level_faces && interpolation_ == LevelInterpolation::kLinear);
  const SolutionBounds bounds = is_bounded ? survey.bounds : kNoBounds;
  const bool has_limiter =
      properties.has_level_faces && bounds.has_finite_bound() && get_stage_grid(stage).interpolates_traces;
  const double source_norm = std::sqrt(survey.source_square.square);
  std::optional<GuessPrediction> prediction;
  if (!corrections_.empty()) prediction.emplace(survey.guess_products, corrections_.size() + 1);
  ArrayPacker reply;
  reply.append_value(bounds);
  reply.append_array(prediction ? prediction->factors : std::vector<double>());
  if (prediction && prediction->max_residual_norm <= get_problem().tolerance * source_norm && !has_limiter &&
      !properties.is_stiff && properties.plane_kinds.empty() && survey.source_square.scale_index == 0) {
    reply.append_array(std::span<const Index>());
    return tree.send_replies(task, {}, reply, {});
  }
  const PatchGrid& grid = get_grid();
  const std::vector<Index> extents = get_status(stage).cycle == 0
                                         ? plan_levels(grid, survey.strengths, properties.patch_count)
                                         : std::vector(2, grid.extents);
  const KrylovControl::Options options{
      .can_start_again =
          extents.back() != grid.extents && properties.patch_count * grid.count_cells() <= kMaxEarlyGatheredCellCount,
      .is_stiff = properties.is_stiff,
      .has_limiter = has_limiter,
      .is_nearly_singular = properties.has_plane(PlaneKind::kNearlySingular)};
  store_control(task, control_block_, {source_norm, options}, properties.mean_weights, {});
  reply.append_array(extents);
  reply.append_value(static_cast<int>(survey.source_square.scale_index));
  reply.append_value(prediction ? prediction->spare_correction_index : 0);
  reply.append_array(properties.plane_kinds);
  reply.append_array(properties.source_means);
  tree.send_replies(task, {}, reply, {});
}

void MultigridSolve::predict_guess(const PatchStage& stage, const TaskContext& task, std::span<const double> factors,
                                   std::span<double> guess) const {
  if (factors.empty()) return;
  const std::vector<std::span<const double>> vectors = read_guess_vectors(stage, task);
  std::array<double, kStripValueCount> change;
  for (std::size_t start = 0; start < guess.size(); start += change.size()) {
    const std::size_t count = std::min(change.size(), guess.size() - start);
    change.fill(0);
    for (std::size_t index = 0; index < factors.size(); ++index) {
      if (factors[index] != 0) add_multiple(factors[index], vectors[index].subspan(start, count), change.data());
    }
    add_multiple(1, std::span(change).first(count), &guess[start]);
  }
}

void MultigridSolve::apply_survey(const PatchStage& stage, TaskContext& task) const {
  const PatchGrid& grid = get_grid();
  ArrayUnpacker reply = get_tree(stage, kSurveyRoundTrip).receive_reply(task).common;
  const auto bounds = reply.read_value<SolutionBounds>();
  const std::span<const double> factors = reply.read_array();
  const auto extents = reply.read_array<Index>();
  const MutableArray result = open_result(stage, task);
  const std::span<double> result_values(result.origin, grid.count_cells());
  CycleStatus status = get_status(stage);
  if (extents.empty()) {
    {
      const ScopedTrapMask trap_mask;
      predict_guess(stage, task, factors, result_values);
      if (bounds.has_finite_bound()) bounds.clamp_values(result_values);
    }
    check_wall_conditions(stage, result);
    get_cache().end_solve(stage);
    status.has_result = 1;
    return status.store_with_action(task, status_block_, KrylovAction::kFinish);
  }
  const CachedSetup<OperatorSetup> setup = get_operator_setup(stage, task, evaluate_walls(stage, task));
  const ScopedTrapMask trap_mask;
  status.scale_index = reply.read_value<int>();
  status.spare_correction_index = reply.read_value<std::size_t>();
  const auto plane_kinds = reply.read_array<PlaneKind>();
  status.is_regular = plane_kinds.empty();
  status.store_with_action(task, status_block_, KrylovAction::kTestGuess);
  ArrayPacker properties;
  properties.append_value(bounds);
  properties.append_array(extents);
  ConstantModes::pack_modes(stage, grid, setup->row_sums, plane_kinds, reply.read_array(),
                            setup->source_factors.volume_weights, properties);
  store_bytes(task, properties_block_, properties.get_bytes());

  // An operand may be the result, so that keeps its values until the end.
  std::vector<double> predicted;
  if (!factors.empty()) {
    append_values(predicted, result_values);
    predict_guess(stage, task, factors, predicted);
  }
  const std::span<double> direction = resize_values(task, blocks_.direction, grid.count_padded_cells());
  copy_values(factors.empty() ? result : view_dense(predicted.data(), grid.extents),
              grid.view_padded(direction.data()));
  read_properties(stage, task).constant_modes.add_constants(-1, grid.view_padded(direction.data()));
  scale_values(-static_cast<int>(status.scale_index), direction);
}

}  // namespace nudge::mesh
