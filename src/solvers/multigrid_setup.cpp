// The tasks of MultigridSolve that survey the problem, solve it directly if possible, and build the hierarchy.
#include "solvers/multigrid_solve.h"
#include "solvers/trap_mask.h"

namespace nudge::mesh {

std::vector<Conductances> MultigridSolve::open_levels(TaskContext& task, std::span<const Index> extents) const {
  std::span<double> storage = resize_values(task, history_block_, Conductances::count_values(get_grid(), false));
  std::vector<Conductances> levels{{get_grid(), false, storage}};
  if (extents.size() == 1) return levels;
  std::size_t value_count = 0;
  for (const Index& level : extents.subspan(1))
    value_count += Conductances::count_values({level, get_grid().axes}, true);
  storage = resize_values(task, coarse_conductances_block_, value_count);
  for (const Index& level : extents.subspan(1)) {
    const PatchGrid grid{level, get_grid().axes};
    levels.emplace_back(grid, true, take_prefix(storage, Conductances::count_values(grid, true)));
  }
  return levels;
}

void MultigridSolve::survey_problem(const PatchStage& stage, TaskContext& task) const {
  const PatchGrid& grid = get_grid();
  const Conductances conductances = open_levels(task, {&grid.extents, 1}).front();
  const std::span<double> residual = resize_values(task, blocks_.residual, grid.count_cells());
  const MutableArray sources = view_dense(residual.data(), grid.extents);
  const std::vector<WallSide> walls = evaluate_walls(stage);
  const SourceFactors factors = discretize_operator(stage, task, walls, conductances);
  load_sources(stage, task, factors, sources);
  ScaledSquare source_square = ScaledSquare::sum_squares(residual, stage.get_geometry().get_cell_volume());
  add_wall_sources(walls, factors, sources);
  const std::vector<double>& volume_weights = factors.volume_weights;
  const ScopedTrapMask trap_mask;
  // The terms of the walls count for the scale, but not for the norm.
  source_square.add_square({0, find_scale_index(residual)});
  ArrayPacker record;
  record.append_value(source_square);
  const std::vector<double> row_sums = compute_row_sums(stage, conductances);
  record.append_value(find_solution_bounds(row_sums, residual));
  record.append_array(survey_patch(stage, grid, row_sums, residual, volume_weights));
  record.append_array(sample_strengths(conductances));
  get_tree(stage, kSurveyRoundTrip).send_record(task, record);
}

/// The reply has the bounds, and then the extents of the levels, the scale index, the kinds of the planes and the means
/// of the source, or no levels and the ends of the modes' lines.
void MultigridSolve::answer_survey(const PatchStage& stage, TaskContext& task) const {
  const GatherTree tree = get_tree(stage, kSurveyRoundTrip);
  std::vector<GatheredRecord> records = tree.receive_records(task);
  std::vector<double> sums;
  std::vector<Point> strengths;
  ScaledSquare source_square;
  SolutionBounds bounds;
  for (GatheredRecord& gathered : records) {
    ArrayUnpacker arrays(gathered.bytes);
    source_square.add_square(arrays.read_value<ScaledSquare>());
    bounds.add_bounds(arrays.read_value<SolutionBounds>());
    accumulate_array(arrays, sums);
    std::ranges::copy(arrays.read_array<Point>(), std::back_inserter(strengths));
    gathered.bytes = arrays.get_unread_bytes();
  }
  const ProblemProperties properties(name, sums, strengths);
  if (properties.has_plane(PlaneKind::kSingular) ||
      (properties.has_level_faces && interpolation_ == LevelInterpolation::kLinear)) {
    bounds = {-SolutionBounds::kInfinity, SolutionBounds::kInfinity};
  }
  ArrayPacker reply;
  reply.append_value(bounds);
  const PatchGrid& grid = get_grid();
  const auto cycle = static_cast<int>(get_status(stage).cycle);
  const std::vector<Index> extents =
      cycle == 0 ? plan_levels(grid, std::move(strengths), records.size()) : std::vector(2, grid.extents);
  const KrylovControl::Options options{
      .can_start_again =
          extents.back() != grid.extents && records.size() * grid.count_cells() <= kMaxEarlyGatheredCellCount,
      .is_stiff = properties.is_stiff,
      .has_limiter =
          properties.has_level_faces && bounds.has_finite_bound() && get_stage_grid(stage).interpolates_traces,
      .is_nearly_singular = properties.has_plane(PlaneKind::kNearlySingular)};
  store_control(task, control_block_, {std::sqrt(source_square.square), options}, properties.mean_weights, {});
  reply.append_array(extents);
  reply.append_value(static_cast<int>(source_square.scale_index));
  reply.append_array(properties.plane_kinds);
  reply.append_array(properties.source_means);
  tree.send_replies(task, records, reply, {});
}

void MultigridSolve::apply_survey(const PatchStage& stage, TaskContext& task) const {
  const PatchGrid& grid = get_grid();
  ArrayUnpacker reply = get_tree(stage, kSurveyRoundTrip).receive_reply(task);
  const auto bounds = reply.read_value<SolutionBounds>();
  const auto extents = reply.read_array<Index>();
  CycleStatus status = get_status(stage);
  status.scale_index = reply.read_value<int>();
  const auto plane_kinds = reply.read_array<PlaneKind>();
  const auto source_means = reply.read_array();
  status.is_regular = plane_kinds.empty();
  status.store_with_action(task, status_block_, KrylovAction::kTestGuess);
  ArrayPacker properties;
  properties.append_value(bounds);
  properties.append_array(extents);
  ConstantModes::pack_modes(stage, grid, read_values(task, history_block_), plane_kinds, source_means,
                            status.is_regular ? std::vector<double>() : evaluate_applied_weights(stage), properties);
  store_bytes(task, properties_block_, properties.get_bytes());
  const std::span<double> right_side = write_values(task, blocks_.residual);
  read_properties(stage, task).constant_modes.subtract_weights(source_means, right_side);
  scale_values(-status.scale_index, right_side);
  store_bytes(task, equations_block_, std::as_bytes(right_side));
}

void MultigridSolve::coarsen_problem(const PatchStage& stage, TaskContext& task) const {
  const PatchGrid grid = get_stage_grid(stage);
  const std::vector<Conductances> levels = open_levels(task, read_properties(stage, task).level_extents);
  for (std::size_t level = 1; level < levels.size(); ++level) coarsen_conductances(levels[level - 1], levels[level]);

  const MutableArray solution = open_result(stage, task);
  const MutableArray guess = grid.view_padded(resize_values(task, blocks_.direction, grid.count_padded_cells()).data());
  for_each_row(grid.extents, [&](const Index& row) { std::copy_n(&solution[row], grid.extents[0], &guess[row]); });
  read_properties(stage, task).constant_modes.add_constants(-1, guess);
  scale_values(-get_status(stage).scale_index, write_values(task, blocks_.direction));
  for_each_interface(stage, grid, [&](const Link& link, const PatchInterface& interface) {
    ArrayPacker message;
    pack_side_conductances(stage, link, levels, message);
    std::vector<double> trace(interface.count_faces());
    interface.compute_trace(guess, trace);
    message.append_array(trace);
    send_bytes(task, link.id, get_channel(stage, 0).get_send_tag(link), message.get_bytes());
  });
}

void MultigridSolve::connect_problem(const PatchStage& stage, TaskContext& task) const {
  std::vector<ArrayUnpacker> messages;
  for_each_interface(stage, get_grid(), [&](const Link& link, const PatchInterface&) {
    messages.emplace_back(task.receive(link.id, get_channel(stage, 0).get_receive_tag(link)));
  });
  ArrayPacker hierarchy;
  ArrayPacker record;
  pack_hierarchy(stage, open_levels(task, read_properties(stage, task).level_extents),
                 get_stage_grid(stage).interpolates_traces, messages, hierarchy, record);
  resize_values(task, history_block_, 0);
  resize_values(task, coarse_conductances_block_, 0);
  store_bytes(task, blocks_.hierarchy, hierarchy.get_bytes());
  resize_values(task, blocks_.image, get_grid().count_cells());
  const CycleVectors vectors(stage, task, blocks_, get_stage_grid(stage));
  vectors.allocate_coarse_vectors();
  vectors.compute_image([message = messages.begin()](const Link&) mutable { return (message++)->read_array(); },
                        write_values(task, blocks_.image));
  record.append_array(get_status(stage).is_regular
                          ? std::span<const double>()
                          : vectors.restrict_sources(read_properties(stage, task).constant_modes.get_weights()));
  report_direction(stage, task, vectors, record);
}

}  // namespace nudge::mesh
