// The tasks of MultigridSolve that run the cycles, test the true residual and store the solution.
#include "mesh/trap_mask.h"
#include "solvers/gathered_level.h"
#include "solvers/multigrid_solve.h"

namespace nudge::mesh {

void MultigridSolve::continue_cycle(const PatchStage& stage, TaskContext& task) const {
  const CycleStatus status = get_status(stage);
  const auto segment_index = static_cast<int>(task.get_argument());
  const CycleSegment segment = get_cycle_segment(status.gathered_index, segment_index);
  const CycleVectors vectors(stage, task, blocks_, get_stage_grid(stage));
  vectors.relax_interfaces(segment.level + (segment.prolongs ? 1 : 0),
                           create_trace_receiver(task, get_channel(stage, segment_index - 1)));
  vectors.run_segment(segment, status.get_source_block(blocks_), get_channel(stage, segment_index));
}

void MultigridSolve::end_cycle(const PatchStage& stage, TaskContext& task) const {
  const CycleVectors vectors(stage, task, blocks_, get_stage_grid(stage));
  const int last_segment_index = count_cycle_segments(vectors.get_hierarchy().get_gathered_index()) - 1;
  vectors.compute_image(create_trace_receiver(task, get_channel(stage, last_segment_index)));
  ArrayPacker record;
  report_direction(stage, task, vectors, record);
}

/// With the constants of the nearly singular planes, and scaled like the iteration's vectors.
struct MultigridSolve::TestedSolution {
  /// Adds to `trace` `sign` times what the limiter changes in the interpolation terms. Returns false if that is
  /// nothing.
  bool add_limiter_changes(const PatchStage& stage, const Link& link, double sign, std::span<double> trace) const {
    if (!link.is_finer() || !grid.interpolates_traces || !bounds.has_finite_bound()) return false;
    const PatchInterface interface(grid, get_refined_axes(stage.program.topology), link);
    std::vector<double> terms(trace.size());
    std::vector<double> limited_terms(trace.size());
    interface.add_interpolation_terms(get_array(), terms);
    interface.add_limited_terms(get_array(), bounds, SlopeLimiter::kNone, limited_terms);
    for (std::size_t face = 0; face < trace.size(); ++face) trace[face] += sign * (limited_terms[face] - terms[face]);
    return limited_terms != terms;
  }
  [[nodiscard]] double sum_excess_squares() const {
    std::vector<double> excesses = values;
    bounds.clamp_values(excesses);
    add_multiple(-1, values, excesses.data());
    return compute_inner_product(excesses, excesses);
  }
  [[nodiscard]] ConstArray get_array() const { return view_dense(values.data(), grid.extents); }

  PatchGrid grid;
  SolutionBounds bounds;
  std::vector<double> values;
};

MultigridSolve::TestedSolution MultigridSolve::load_tested_solution(const PatchStage& stage, const TaskContext& task,
                                                                    const CycleVectors& vectors) const {
  const PatchProperties properties = read_properties(stage, task);
  const double scale = get_status(stage).get_scale();
  const Index& extents = get_grid().extents;
  const ConstArray direction = vectors.get_correction(0);
  TestedSolution solution{get_stage_grid(stage), properties.bounds};
  solution.bounds.min *= scale;
  solution.bounds.max *= scale;
  solution.values.reserve(count_elements(extents));
  for_each_row(extents,
               [&](const Index& row) { append_values(solution.values, std::span(&direction[row], extents[0])); });
  properties.constant_modes.add_constants(scale, view_dense(solution.values.data(), extents));
  return solution;
}

/// The solution becomes a guess for the right-hand side, and the iteration starts again from it.
void MultigridSolve::start_test(const PatchStage& stage, TaskContext& task) const {
  const std::vector<WallSide> walls = evaluate_walls(stage, task);
  load_right_side(stage, task, walls, *get_operator_setup(stage, task, walls));
  const ScopedTrapMask trap_mask;
  const PatchGrid grid = get_stage_grid(stage);
  const CycleVectors vectors(stage, task, blocks_, get_stage_grid(stage));
  const MutableArray direction = vectors.get_correction(0);
  const std::span<double> stored_solution = write_values(task, solution_block_);
  copy_values(view_dense(stored_solution.data(), grid.extents), direction);
  std::ranges::fill(stored_solution, 0);
  resize_values(task, history_block_, 0);
  const TestedSolution solution = load_tested_solution(stage, task, vectors);
  for_each_interface(stage, grid, [&](const Link& link, const PatchInterface& interface) {
    const std::span<double> trace = view_as<double>(task.send(
        link.id, get_channel(stage, kTestExchange).get_send_tag(link), interface.count_faces() * sizeof(double)));
    interface.compute_trace(direction, trace);
    solution.add_limiter_changes(stage, link, 1, trace);
  });
}

void MultigridSolve::end_test(const PatchStage& stage, TaskContext& task) const {
  const CycleVectors vectors(stage, task, blocks_, get_stage_grid(stage));
  const TestedSolution solution = load_tested_solution(stage, task, vectors);
  const TraceSource receive_trace = create_trace_receiver(task, get_channel(stage, kTestExchange));
  // report_direction divides by the cell volume, as for the terms of the equations.
  const double volume_square = std::pow(stage.get_geometry().get_cell_volume(), 2);
  std::array<double, kTestProductCount> products{};
  const Stencil stencil = vectors.get_hierarchy().get_level(0).stencil;
  products[kDiagonalSquared] = std::max(stencil.sum_diagonal_squares(solution.get_array()),
                                        stencil.sum_diagonal_squares(vectors.get_correction(0)));
  products[kSolutionSquared] = volume_square * compute_inner_product(solution.values, solution.values);
  products[kExcessSquared] = volume_square * solution.sum_excess_squares();
  std::vector<std::vector<double>> traces;
  // A flux depends on the difference of the two traces, so this patch's change is subtracted from the neighbor's.
  const auto get_trace = [&](const Link& link) {
    const std::span<const double> received = receive_trace(link);
    std::vector<double>& trace = traces.emplace_back(received.begin(), received.end());
    if (solution.add_limiter_changes(stage, link, -1, trace)) ++products[kLimitedLinkCount];
    return std::span<const double>(trace);
  };
  vectors.compute_image(get_trace);
  ArrayPacker record;
  report_direction(stage, task, vectors, record, std::span(products).subspan(kFirstProjection));
}

void MultigridSolve::report_direction(const PatchStage& stage, TaskContext& task, const CycleVectors& vectors,
                                      ArrayPacker& record, std::span<const double> test_products) const {
  const std::span<const double> residual = read_values(task, blocks_.residual);
  const std::span<const double> image = read_values(task, blocks_.image);
  const MutableArray direction = vectors.get_correction(0);
  const std::span<const double> history = read_values(task, history_block_);
  const CycleStatus status = get_status(stage);
  CycleSums sums;
  std::vector<double>& products = sums.products;
  products.resize(kFirstProjection + history.size() / (2 * image.size()));
  for (std::size_t start = 0; start < image.size(); start += kStripValueCount) {
    const std::size_t count = std::min(kStripValueCount, image.size() - start);
    const std::span<const double> residual_strip = residual.subspan(start, count);
    const std::span<const double> image_strip = image.subspan(start, count);
    products[kResidualSquared] += compute_inner_product(residual_strip, residual_strip);
    products[kResidualImage] += compute_inner_product(residual_strip, image_strip);
    products[kImageSquared] += compute_inner_product(image_strip, image_strip);
    for (std::size_t slot = 0; kFirstProjection + slot < products.size(); ++slot) {
      products[kFirstProjection + slot] +=
          compute_inner_product(image_strip, history.subspan(2 * image.size() * slot + start));
    }
    if (!status.is_test()) continue;
    std::vector<double> difference(residual_strip.begin(), residual_strip.end());
    add_multiple(-1, image_strip, difference.data());
    products[kGuessResidual] += compute_inner_product(difference, difference);
  }
  append_values(products, test_products);
  const double cell_volume = stage.get_geometry().get_cell_volume();
  for (double& product : products) product /= cell_volume;
  if (!status.is_regular)
    sums.direction_integrals = read_properties(stage, task).constant_modes.integrate_planes(direction);
  // The root combines these into the next residual, so the inner products need no round trip of their own.
  record.append_array(status.has_action(KrylovAction::kCycleOnResidual) ? vectors.get_gathered_sources()
                                                                        : vectors.restrict_sources(residual));
  record.append_array(vectors.restrict_sources(image));
  get_tree(stage, kCycleRoundTrip).send_summary(task, std::move(sums), &record);
}

void MultigridSolve::store_gathered_system(const PatchStage& stage, TaskContext& task, const PatchGrid& gathered_grid,
                                           std::span<GatheredRecord> records) const {
  ArrayPacker key;
  key.append_value(gathered_grid.extents);
  key.append_value(gathered_grid.axes.to_ulong());
  std::vector<GatheredRecord> level_records(records.begin(), records.end());
  std::vector<double> weights;
  for (GatheredRecord& record : records) {
    key.append_value(record.patch);
    key.append_bytes(take_level_record(record.bytes));
    ArrayUnpacker arrays(record.bytes);
    append_values(weights, arrays.read_array());
    record.bytes = arrays.get_unread_bytes();
  }
  const auto system = get_cache().get_setup(stage, SetupKind::kGatheredLevel, key, [&] {
    ArrayPacker packed;
    GatheredLevel(stage.program.topology, gathered_grid).pack_system(level_records, packed);
    return packed;
  });
  const ConstBytes system_bytes = system->get_bytes(), weight_bytes = std::as_bytes(std::span(weights));
  const MutableBytes block =
      task.resize_block(system_block_, system_bytes.size() + weight_bytes.size(), Lifetime::kStep);
  std::copy_n(weight_bytes.data(), weight_bytes.size(),
              std::copy_n(system_bytes.data(), system_bytes.size(), block.data()));
}

void MultigridSolve::answer_reports(const PatchStage& stage, TaskContext& task) const {
  std::vector<GatheredRecord> records = get_tree(stage, kCycleRoundTrip).receive_records(task);
  PatchGrid gathered_grid = get_stage_grid(stage);
  gathered_grid.extents = read_properties(stage, task).level_extents.back();
  const CycleStatus status = get_status(stage);
  const GatheredLevel gathered_level(stage.program.topology, gathered_grid);
  if (status.has_action(KrylovAction::kTestGuess)) store_gathered_system(stage, task, gathered_grid, records);
  CycleSums sums = get_tree(stage, kCycleRoundTrip).receive_summary<CycleSums>(task);
  std::vector<double>& direction_means = sums.direction_integrals;
  const std::size_t cell_count = gathered_grid.count_cells();
  std::vector<double> residual(records.size() * cell_count), image(residual.size());
  for (std::size_t index = 0; index < records.size(); ++index) {
    ArrayUnpacker arrays(records[index].bytes);
    std::ranges::copy(arrays.read_array(), &residual[index * cell_count]);
    std::ranges::copy(arrays.read_array(), &image[index * cell_count]);
  }
  ArrayUnpacker state(task.read_block(control_block_));
  auto control = state.read_value<KrylovControl>();
  // A test follows the cycle that it tests, and takes a stage too.
  const int cycle = static_cast<int>(status.cycle) - (status.has_action(KrylovAction::kTestSolution) ? 1 : 0);
  const bool is_last_stage = get_progress(stage).stage_index + 3 >= kMaxStageCount;
  const KrylovUpdate update = control.plan_update(
      name, get_problem().tolerance, is_last_stage ? 0 : get_problem().max_cycle_count,
      static_cast<KrylovAction>(status.action), cycle, sums.products, get_problem().accepts_unconverged);
  const std::span<const double> mean_weights = state.read_array();
  direction_means.resize(mean_weights.size());
  std::ranges::transform(direction_means, mean_weights, direction_means.begin(), std::multiplies{});
  std::vector<double> stored_images;
  append_values(stored_images, state.read_array());
  stored_images.resize(update.count_slots() * image.size());
  const std::span<const double> new_image =
      update.apply_values(image, stored_images, 0, image.size(), -1, residual.data());
  std::vector<double> residual_sums;
  if (control.removes_residual_sums() && !status.is_regular) {
    const std::span<const double> mode_weights = read_values(task, system_block_).last(residual.size());
    residual_sums = remove_residual_sums(gathered_grid, mean_weights, mode_weights, residual);
  }
  store_control(task, control_block_, control, mean_weights, stored_images);

  std::vector<double> corrections;
  if (update.step.starts_cycle()) {
    corrections = gathered_level.solve_system(ArrayUnpacker(task.read_block(system_block_)),
                                              update.step.action == KrylovAction::kCycleOnImage ? new_image : residual,
                                              control.uses_gmres());
  }
  ArrayPacker reply;
  reply.append_value(update.step);
  reply.append_array(update.projections);
  reply.append_array(direction_means);
  reply.append_array(residual_sums);
  get_tree(stage, kCycleRoundTrip).send_replies(task, records, reply, {&corrections, 1});
}

void MultigridSolve::apply_reply(const PatchStage& stage, TaskContext& task) const {
  const PatchGrid& grid = get_grid();
  const CycleVectors vectors(stage, task, blocks_, get_stage_grid(stage));
  auto [reply, coarse_correction] = get_tree(stage, kCycleRoundTrip).receive_reply(task);
  const KrylovUpdate update{reply.read_value<KrylovStep>(), reply.read_array()};
  const MutableArray direction = vectors.get_correction(0);
  subtract_from_planes(grid, reply.read_array(), 1, direction);

  const std::span<double> residual = write_values(task, blocks_.residual);
  const std::span<double> image = write_values(task, blocks_.image);
  const std::size_t stride = 2 * image.size();
  const std::span<double> history = resize_values(task, history_block_, update.count_slots() * stride);
  const std::span<double> solution = resize_values(task, solution_block_, image.size());
  const std::span<const double> new_image = update.apply_values(image, history, 0, stride, -1, residual.data());
  if (const std::span<const double> residual_sums = reply.read_array(); !residual_sums.empty()) {
    read_properties(stage, task).constant_modes.subtract_weights(residual_sums, residual);
  }
  std::size_t offset = 0;
  for_each_row(grid.extents, [&](const Index& row) {
    update.apply_values(std::span(&direction[row], grid.extents[0]), history, image.size() + offset, stride, 1,
                        &solution[offset]);
    offset += grid.extents[0];
  });
  // new_image lies in the history, which the resize may move.
  if (update.step.action == KrylovAction::kCycleOnImage) std::ranges::copy(new_image, image.begin());
  resize_values(task, history_block_, update.step.stored_count * stride);

  const int gathered_index = vectors.get_hierarchy().get_gathered_index();
  CycleStatus status = get_status(stage);
  if (!status.has_action(KrylovAction::kTestSolution)) ++status.cycle;
  status.gathered_index = gathered_index;
  const bool omits_interpolation = update.step.action == KrylovAction::kOmitInterpolation;
  if (omits_interpolation) status = {.omits_interpolation = 1};
  status.store_with_action(task, status_block_, omits_interpolation ? KrylovAction::kStart : update.step.action);
  if (!update.step.starts_cycle()) return;
  vectors.restrict_sources(read_values(task, status.get_source_block(blocks_)));
  std::ranges::copy(coarse_correction.read_array(), vectors.get_padded_correction(gathered_index).begin());
  vectors.run_segment(get_cycle_segment(gathered_index, 0), status.get_source_block(blocks_), get_channel(stage, 0, 1));
}

void MultigridSolve::store_solution(const PatchStage& stage, TaskContext& task) const {
  if (get_status(stage).has_result) return contribute_cycle_count(stage, task, 0);
  const MutableArray result = open_result(stage, task);
  const std::span<double> values(result.origin, get_grid().count_cells());
  {
    const ScopedTrapMask trap_mask;
    const std::optional<Field> correction_field = find_replaced_correction(stage);
    const std::span<double> correction =
        correction_field ? write_values(task, get_current_block(*correction_field)) : std::span<double>();
    std::ranges::copy(values.first(correction.size()), correction.begin());
    const PatchProperties properties = read_properties(stage, task);
    std::ranges::copy(read_values(task, solution_block_), values.begin());
    scale_values(static_cast<int>(get_status(stage).scale_index), values);
    properties.constant_modes.add_constants(1, result);
    if (properties.bounds.has_finite_bound()) properties.bounds.clamp_values(values);
    for (std::size_t cell = 0; cell < correction.size(); ++cell) {
      const double change = values[cell] - correction[cell];
      correction[cell] = std::isfinite(change) ? change : 0;
    }
  }
  get_cache().end_solve(stage);
  check_wall_conditions(stage, result);
  contribute_cycle_count(stage, task, std::max<std::uint32_t>(get_status(stage).cycle, 1) - 1);
}

}  // namespace nudge::mesh
