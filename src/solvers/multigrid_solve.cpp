#include "solvers/multigrid_solve.h"

#include <bit>

#include "solvers/gathered_level.h"
#include "solvers/krylov.h"
#include "solvers/problem_survey.h"
#include "solvers/trap_mask.h"

namespace nudge::mesh {
namespace {

constexpr int kSurveyRoundTrip = 0;
constexpr int kCycleRoundTrip = 255;

/// Adds the next array of `record` to `sums`, which is empty or has the same size.
void accumulate_array(ArrayUnpacker& record, std::vector<double>& sums) {
  const std::span<const double> terms = record.read_array();
  sums.resize(terms.size());
  add_multiple(1, terms, sums.data());
}

/// A pivot vanishes where b = 0 isolates a singular region. Multigrid can solve that, or else reports its residuals.
template <typename Function>
void try_direct_solve(const Function& function) {
  try {
    function();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
  }
}

void store_control(TaskContext& task, BlockId block, const KrylovControl& control, std::span<const double> mean_weights,
                   std::span<const double> stored_images) {
  ArrayPacker packer;
  packer.append_value(control);
  packer.append_array(mean_weights);
  packer.append_array(stored_images);
  store_bytes(task, block, packer.get_bytes());
}

/// Lowers the sum of each plane of `values` by its element of `sums`, which may be empty.
void subtract_plane_sums(const PatchGrid& grid, std::span<const double> sums, const MutableArray& values) {
  subtract_from_planes(grid, sums, static_cast<double>(sums.size()) / static_cast<double>(grid.count_cells()), values);
}

/// Rounding errors of large fluxes give the residual of a singular plane a nonzero sum, which no direction can reduce.
/// Removes it from the gathered `residual`, and returns each plane's share per patch.
std::vector<double> remove_residual_sums(const PatchGrid& grid, std::span<const double> mean_weights,
                                         std::span<double> residual) {
  const std::size_t patch_count = residual.size() / grid.count_cells();
  const auto view_patch = [&](std::size_t index) {
    return view_dense(&residual[index * grid.count_cells()], grid.extents);
  };
  std::vector<double> shares(mean_weights.size());
  if (shares.empty()) return shares;
  for (std::size_t index = 0; index < patch_count; ++index) {
    add_multiple(1 / static_cast<double>(patch_count), sum_planes(grid, view_patch(index)), shares.data());
  }
  for (std::size_t plane = 0; plane < shares.size(); ++plane) {
    if (mean_weights[plane] == 0) shares[plane] = 0;
  }
  for (std::size_t index = 0; index < patch_count; ++index) subtract_plane_sums(grid, shares, view_patch(index));
  return shares;
}

}  // namespace

/// The parameter of each stage.
struct MultigridSolve::CycleStatus {
  [[nodiscard]] bool has_action(KrylovAction expected) const { return static_cast<KrylovAction>(action) == expected; }
  [[nodiscard]] BlockId get_source_block(const CycleBlocks& blocks) const {
    return has_action(KrylovAction::kCycleOnImage) ? blocks.image : blocks.residual;
  }

  void store_with_action(TaskContext& task, BlockId block, KrylovAction next_action) {
    action = static_cast<std::uint32_t>(next_action);
    store_bytes(task, block, std::as_bytes(std::span(this, 1)));
  }

  std::uint32_t cycle : 16 = 0;
  std::uint32_t gathered_index : 7 = 0;
  std::uint32_t action : 3 = 0;
  std::uint32_t is_nonsingular : 1 = 0;
  std::int32_t scale_index : 5 = 0;  ///< Of the right-hand side.
};

void MultigridSolve::compile(Program& program) {
  for (BlockId* block :
       {&blocks_.hierarchy, &blocks_.residual, &blocks_.direction, &blocks_.image, &blocks_.coarse_vectors,
        &solution_block_, &history_block_, &coarse_conductances_block_, &status_block_, &control_block_, &system_block_,
        &mode_equations_block_, &level_extents_block_}) {
    *block = reserve_work_block(program);
  }
  modes_ = FourierModes::create_for_grid(program, get_grid());
  const auto add_task_type = [&](const char* suffix, auto method) {
    return program.add_task_type(name + suffix, [this, method](const PatchStage& stage, TaskContext& task) {
      const ScopedTrapMask trap_mask;
      (this->*method)(stage, task);
    });
  };
  // Only these two call the application's functions, which keep their traps.
  survey_task_ = program.add_task_type(name + ".survey", std::bind_front(&MultigridSolve::survey_problem, this));
  store_task_ = program.add_task_type(name + ".store", std::bind_front(&MultigridSolve::store_solution, this));
  answer_survey_task_ = add_task_type(".answer_survey", &MultigridSolve::answer_survey);
  apply_survey_task_ = add_task_type(".apply_survey", &MultigridSolve::apply_survey);
  coarsen_task_ = add_task_type(".coarsen", &MultigridSolve::coarsen_problem);
  connect_task_ = add_task_type(".connect", &MultigridSolve::connect_problem);
  answer_task_ = add_task_type(".answer", &MultigridSolve::answer_reports);
  update_task_ = add_task_type(".update", &MultigridSolve::apply_reply);
  smooth_task_ = add_task_type(".smooth", &MultigridSolve::continue_cycle);
  apply_task_ = add_task_type(".apply", &MultigridSolve::end_cycle);
}

std::optional<std::uint32_t> MultigridSolve::plan_next_stage(PatchStage& stage, PatchEditor& patch) const {
  if (get_status(stage).has_action(KrylovAction::kFinish)) {
    record_contributions(stage);
    return std::nullopt;
  }
  const auto status = view_as<CycleStatus>(patch.read_block(status_block_)).front();
  if (status.has_action(KrylovAction::kSurvey)) clear_work_blocks(patch);
  return std::bit_cast<std::uint32_t>(status);
}

MultigridSolve::CycleStatus MultigridSolve::get_status(const PatchStage& stage) {
  return std::bit_cast<CycleStatus>(get_progress(stage).parameter);
}

void MultigridSolve::declare_tasks(const PatchStage& stage, StageBuilder& builder) const {
  if (get_status(stage).has_action(KrylovAction::kFinish)) {
    return declare_contributions(stage,
                                 builder.add_task(store_task_).reads(solution_block_).writes(get_result_block()));
  }
  if (get_status(stage).has_action(KrylovAction::kSurvey)) return declare_survey(stage, builder);
  if (get_status(stage).has_action(KrylovAction::kTestGuess)) {
    declare_setup(stage, builder);
  } else {
    declare_cycle(stage, builder);
  }
  const GatherTree tree = get_tree(stage, kCycleRoundTrip);
  builder.reads(blocks_.residual).writes(blocks_.direction).writes(blocks_.image).writes(blocks_.coarse_vectors);
  tree.declare_record(builder);
  if (tree.is_root()) {
    tree.declare_answer(
        builder.add_task(answer_task_).reads(level_extents_block_).writes(control_block_).writes(system_block_));
  }

  builder.add_task(update_task_).reads(blocks_.hierarchy).writes(status_block_).writes(solution_block_);
  builder.writes(blocks_.residual).writes(blocks_.direction).writes(blocks_.image).writes(blocks_.coarse_vectors);
  tree.declare_reply(builder.writes(history_block_));
  declare_sends(stage, builder, get_channel(stage, 0, 1));
}

void MultigridSolve::declare_survey(const PatchStage& stage, StageBuilder& builder) const {
  const GatherTree tree = get_tree(stage, kSurveyRoundTrip);
  declare_operands(stage, builder.add_task(survey_task_));
  tree.declare_record(builder.writes(history_block_).writes(blocks_.residual).writes(mode_equations_block_));
  if (tree.is_root()) tree.declare_answer(builder.add_task(answer_survey_task_).writes(control_block_));

  builder.add_task(apply_survey_task_).writes(status_block_).writes(level_extents_block_).writes(mode_equations_block_);
  tree.declare_reply(builder.writes(blocks_.residual).writes(solution_block_));
}

void MultigridSolve::declare_setup(const PatchStage& stage, StageBuilder& builder) const {
  builder.add_task(coarsen_task_).reads(level_extents_block_).writes(history_block_).writes(coarse_conductances_block_);
  declare_sends(stage, builder.writes(blocks_.direction).writes(get_result_block()), get_channel(stage, 0));
  builder.add_task(connect_task_).reads(level_extents_block_).writes(history_block_).writes(coarse_conductances_block_);
  declare_receives(stage, builder.writes(blocks_.hierarchy), get_channel(stage, 0));
}

void MultigridSolve::declare_cycle(const PatchStage& stage, StageBuilder& builder) const {
  const CycleStatus status = get_status(stage);
  const int segment_count = count_cycle_segments(status.gathered_index);
  for (int segment_index = 1; segment_index < segment_count; ++segment_index) {
    const CycleSegment segment = get_cycle_segment(status.gathered_index, segment_index);
    builder.add_task(smooth_task_, segment_index).reads(blocks_.hierarchy);
    if (segment.level == 0) builder.reads(status.get_source_block(blocks_)).writes(blocks_.direction);
    if (segment.level > 0 || segment.prolongs) builder.writes(blocks_.coarse_vectors);
    declare_receives(stage, builder, get_channel(stage, segment_index - 1));
    declare_sends(stage, builder, get_channel(stage, segment_index));
  }
  builder.add_task(apply_task_).reads(blocks_.hierarchy).reads(history_block_);
  declare_receives(stage, builder, get_channel(stage, segment_count - 1));
}

void MultigridSolve::declare_sends(const PatchStage& stage, StageBuilder& builder, MessageChannel channel) const {
  for (const Link& link : stage.get_links()) {
    if (is_face_along(link, get_grid().axes)) builder.sends(link.id, channel.get_send_tag(link));
  }
}

void MultigridSolve::declare_receives(const PatchStage& stage, StageBuilder& builder, MessageChannel channel) const {
  for (const Link& link : stage.get_links()) {
    if (is_face_along(link, get_grid().axes)) builder.receives(link.id, channel.get_receive_tag(link));
  }
}

std::vector<Conductances> MultigridSolve::open_levels(TaskContext& task, std::span<const Index> extents) const {
  std::span<double> storage = resize_values(task, history_block_, Conductances::count_values(get_grid(), false));
  std::vector<Conductances> levels{{get_grid(), false, storage}};
  if (extents.size() == 1) return levels;
  std::size_t value_count = 0;
  for (const Index& level : extents.subspan(1))
    value_count += Conductances::count_values({level, get_grid().axes}, true);
  storage = resize_values(task, coarse_conductances_block_, value_count);
  for (const Index& level : extents.subspan(1)) levels.emplace_back(PatchGrid{level, get_grid().axes}, true, storage);
  return levels;
}

void MultigridSolve::survey_problem(const PatchStage& stage, TaskContext& task) const {
  const PatchGrid& grid = get_grid();
  const Conductances conductances = open_levels(task, {&grid.extents, 1}).front();
  const std::span<double> residual = resize_values(task, blocks_.residual, grid.count_cells());
  const MutableArray sources = view_dense(residual.data(), grid.extents);
  discretize_problem(stage, task, conductances, sources);
  ScaledSquare source_square = ScaledSquare::sum_squares(residual, stage.get_geometry().get_cell_volume());
  apply_wall_conditions(stage, conductances, sources);
  const ScopedTrapMask trap_mask;
  // The terms of the walls count for the scale, but not for the norm.
  source_square.add_square({0, find_scale_index(residual)});
  ArrayPacker record;
  record.append_value(source_square);
  record.append_array(survey_patch(stage, conductances, sources));
  record.append_array(sample_strengths(conductances));
  if (modes_ && modes_->are_independent(conductances)) {
    const LineEquations equations = open_mode_equations(task);
    modes_->load_equations(stage, conductances, sources, equations);
    try_direct_solve([&] { equations.reduce_to_ends(name, stage, record); });
  }
  get_tree(stage, kSurveyRoundTrip).send_record(task, record);
}

LineEquations MultigridSolve::open_mode_equations(TaskContext& task) const {
  return {task, mode_equations_block_, get_grid().extents, modes_.value().get_line_axis()};
}

/// The reply has the extents of the levels, the scale index and the means of the source, or no levels and the ends of
/// the modes' lines.
void MultigridSolve::answer_survey(const PatchStage& stage, TaskContext& task) const {
  const GatherTree tree = get_tree(stage, kSurveyRoundTrip);
  std::vector<GatheredRecord> records = tree.receive_records(task);
  std::vector<double> sums;
  std::vector<Point> strengths;
  ScaledSquare source_square;
  for (GatheredRecord& gathered : records) {
    ArrayUnpacker arrays(gathered.bytes);
    source_square.add_square(arrays.read_value<ScaledSquare>());
    accumulate_array(arrays, sums);
    std::ranges::copy(arrays.read_array<Point>(), std::back_inserter(strengths));
    gathered.bytes = arrays.get_unread_bytes();
  }
  const ProblemSurvey survey(name, sums);
  ArrayPacker reply;
  std::vector<double> ends;
  if (survey.mean_weights.empty() && std::ranges::none_of(records, &ConstBytes::empty, &GatheredRecord::bytes)) {
    const PatchGrid lines{get_grid().extents, 1U << modes_.value().get_line_axis()};
    try_direct_solve(
        [&] { ends = solve_line_system(name, stage.program.topology, lines, OuterCoupling::kToFace, records); });
  }
  if (!ends.empty()) {
    reply.append_array(std::span<const Index>());
    return tree.send_replies(task, records, reply, ends);
  }
  const PatchGrid& grid = get_grid();
  const auto cycle = static_cast<int>(get_status(stage).cycle);
  const std::vector<Index> extents =
      cycle == 0 ? plan_levels(grid, std::move(strengths), records.size()) : std::vector(2, grid.extents);
  const bool can_start_again =
      extents.back() != grid.extents && records.size() * grid.count_cells() <= kMaxEarlyGatheredCellCount;
  store_control(task, control_block_, KrylovControl(std::sqrt(source_square.square), cycle, can_start_again),
                survey.mean_weights, {});
  reply.append_array(extents);
  reply.append_value(static_cast<int>(source_square.scale_index));
  reply.append_array(survey.source_means);
  tree.send_replies(task, records, reply, {});
}

void MultigridSolve::apply_survey(const PatchStage& stage, TaskContext& task) const {
  const PatchGrid& grid = get_grid();
  ArrayUnpacker reply = get_tree(stage, kSurveyRoundTrip).receive_reply(task);
  const auto extents = reply.read_array<Index>();
  CycleStatus status = get_status(stage);
  status.scale_index = extents.empty() ? 0 : reply.read_value<int>();
  status.store_with_action(task, status_block_, extents.empty() ? KrylovAction::kFinish : KrylovAction::kTestGuess);
  if (extents.empty()) {
    const MutableArray amplitudes = view_dense(write_values(task, blocks_.residual).data(), grid.extents);
    open_mode_equations(task).substitute_ends(reply.read_array(), amplitudes);
    return modes_.value().transform_values(
        amplitudes, view_dense(resize_values(task, solution_block_, grid.count_cells()).data(), grid.extents));
  }
  resize_values(task, mode_equations_block_, 0);
  store_bytes(task, level_extents_block_, std::as_bytes(extents));
  subtract_from_planes(grid, reply.read_array(), stage.get_geometry().get_cell_volume(),
                       view_dense(write_values(task, blocks_.residual).data(), grid.extents));
  scale_values(-status.scale_index, write_values(task, blocks_.residual));
}

void MultigridSolve::coarsen_problem(const PatchStage& stage, TaskContext& task) const {
  const PatchGrid& grid = get_grid();
  const std::vector<Conductances> levels = open_levels(task, view_as<Index>(task.read_block(level_extents_block_)));
  for (std::size_t level = 1; level < levels.size(); ++level) coarsen_conductances(levels[level - 1], levels[level]);

  const MutableArray solution = open_result(stage, task);
  const MutableArray guess = grid.view_padded(resize_values(task, blocks_.direction, grid.count_padded_cells()).data());
  for_each_row(grid.extents, [&](const Index& row) { std::copy_n(&solution[row], grid.extents[0], &guess[row]); });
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
  pack_hierarchy(stage, open_levels(task, view_as<Index>(task.read_block(level_extents_block_))), messages, hierarchy,
                 record);
  resize_values(task, history_block_, 0);
  resize_values(task, coarse_conductances_block_, 0);
  store_bytes(task, blocks_.hierarchy, hierarchy.get_bytes());
  resize_values(task, blocks_.image, get_grid().count_cells());
  const CycleVectors vectors(stage, task, blocks_, get_grid().axes);
  vectors.allocate_coarse_vectors();
  vectors.compute_image([message = messages.begin()](const Link&) mutable { return (message++)->read_array(); },
                        write_values(task, blocks_.image));
  report_direction(stage, task, vectors, record);
}

void MultigridSolve::continue_cycle(const PatchStage& stage, TaskContext& task) const {
  const CycleStatus status = get_status(stage);
  const auto segment_index = static_cast<int>(task.get_argument());
  const CycleSegment segment = get_cycle_segment(status.gathered_index, segment_index);
  const CycleVectors vectors(stage, task, blocks_, get_grid().axes);
  vectors.fill_ghosts(segment.level + (segment.prolongs ? 1 : 0),
                      create_trace_receiver(task, get_channel(stage, segment_index - 1)));
  vectors.run_segment(segment, status.get_source_block(blocks_), get_channel(stage, segment_index));
}

void MultigridSolve::end_cycle(const PatchStage& stage, TaskContext& task) const {
  const CycleVectors vectors(stage, task, blocks_, get_grid().axes);
  const int last_segment_index = count_cycle_segments(vectors.get_hierarchy().get_gathered_index()) - 1;
  vectors.compute_image(create_trace_receiver(task, get_channel(stage, last_segment_index)),
                        write_values(task, blocks_.image));
  ArrayPacker record;
  report_direction(stage, task, vectors, record);
}

void MultigridSolve::report_direction(const PatchStage& stage, TaskContext& task, const CycleVectors& vectors,
                                      ArrayPacker& record) const {
  const std::span<const double> residual = read_values(task, blocks_.residual);
  const std::span<const double> image = read_values(task, blocks_.image);
  const MutableArray direction = vectors.get_correction(0);
  const std::span<const double> history = read_values(task, history_block_);
  const CycleStatus status = get_status(stage);
  std::vector<double> products(kFirstProjection + history.size() / (2 * image.size()));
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
    if (!status.has_action(KrylovAction::kTestGuess)) continue;
    std::vector<double> difference(residual_strip.begin(), residual_strip.end());
    add_multiple(-1, image_strip, difference.data());
    products[kGuessResidual] += compute_inner_product(difference, difference);
  }
  const double cell_volume = stage.get_geometry().get_cell_volume();
  for (double& product : products) product /= cell_volume;
  record.append_array(products);
  std::vector<double> direction_integrals;
  if (!status.is_nonsingular) direction_integrals = sum_planes(get_grid(), direction);
  for (double& integral : direction_integrals) integral *= cell_volume;
  record.append_array(direction_integrals);
  // The root combines these into the next residual, so the inner products need no round trip of their own.
  record.append_array(status.has_action(KrylovAction::kCycleOnResidual) ? vectors.get_gathered_sources()
                                                                        : vectors.restrict_sources(residual));
  record.append_array(vectors.restrict_sources(image));
  get_tree(stage, kCycleRoundTrip).send_record(task, record);
}

void MultigridSolve::answer_reports(const PatchStage& stage, TaskContext& task) const {
  std::vector<GatheredRecord> records = get_tree(stage, kCycleRoundTrip).receive_records(task);
  const PatchGrid gathered_grid{view_as<Index>(task.read_block(level_extents_block_)).back(), get_grid().axes};
  const auto cycle = static_cast<int>(get_status(stage).cycle);
  const GatheredLevel gathered_level(stage.program.topology, gathered_grid);
  if (get_status(stage).has_action(KrylovAction::kTestGuess)) {
    ArrayPacker system;
    gathered_level.pack_system(records, system);
    store_bytes(task, system_block_, system.get_bytes());
  }
  std::vector<double> products;
  std::vector<double> direction_means;
  std::vector<double> residual;
  std::vector<double> image;
  for (const GatheredRecord& record : records) {
    ArrayUnpacker arrays(record.bytes);
    accumulate_array(arrays, products);
    accumulate_array(arrays, direction_means);
    append_values(residual, arrays.read_array());
    append_values(image, arrays.read_array());
  }
  ArrayUnpacker state(task.read_block(control_block_));
  auto control = state.read_value<KrylovControl>();
  const KrylovUpdate update = control.plan_update(name, get_problem(), cycle, products);
  const std::span<const double> mean_weights = state.read_array();
  direction_means.resize(mean_weights.size());
  std::ranges::transform(direction_means, mean_weights, direction_means.begin(), std::multiplies{});
  std::vector<double> stored_images;
  append_values(stored_images, state.read_array());
  stored_images.resize(update.count_slots() * image.size());
  const std::span<const double> new_image =
      update.apply_values(image, stored_images, 0, image.size(), -1, residual.data());
  std::vector<double> residual_sums;
  if (control.uses_gmres()) residual_sums = remove_residual_sums(gathered_grid, mean_weights, residual);
  store_control(task, control_block_, control, mean_weights, stored_images);

  std::vector<double> corrections;
  if (update.step.action != KrylovAction::kFinish) {
    corrections = gathered_level.solve_system(ArrayUnpacker(task.read_block(system_block_)),
                                              update.step.action == KrylovAction::kCycleOnImage ? new_image : residual,
                                              control.uses_gmres());
  }
  ArrayPacker reply;
  reply.append_value(update.step);
  reply.append_array(update.projections);
  reply.append_array(direction_means);
  reply.append_array(residual_sums);
  get_tree(stage, kCycleRoundTrip).send_replies(task, records, reply, corrections);
}

void MultigridSolve::apply_reply(const PatchStage& stage, TaskContext& task) const {
  const PatchGrid& grid = get_grid();
  const CycleVectors vectors(stage, task, blocks_, grid.axes);
  ArrayUnpacker reply = get_tree(stage, kCycleRoundTrip).receive_reply(task);
  const KrylovUpdate update{reply.read_value<KrylovStep>(), reply.read_array()};
  const MutableArray direction = vectors.get_correction(0);
  const std::span<const double> direction_means = reply.read_array();
  subtract_from_planes(grid, direction_means, 1, direction);

  const std::span<double> residual = write_values(task, blocks_.residual);
  const std::span<double> image = write_values(task, blocks_.image);
  const std::size_t stride = 2 * image.size();
  const std::span<double> history = resize_values(task, history_block_, update.count_slots() * stride);
  const std::span<double> solution = resize_values(task, solution_block_, image.size());
  const std::span<const double> new_image = update.apply_values(image, history, 0, stride, -1, residual.data());
  subtract_plane_sums(grid, reply.read_array(), view_dense(residual.data(), grid.extents));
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
  CycleStatus status{get_status(stage).cycle + 1U, static_cast<std::uint32_t>(gathered_index), 0,
                     direction_means.empty(), get_status(stage).scale_index};
  status.store_with_action(task, status_block_, update.step.action);
  if (status.has_action(KrylovAction::kFinish) || status.has_action(KrylovAction::kSurvey)) return;
  vectors.restrict_sources(read_values(task, status.get_source_block(blocks_)));
  std::ranges::copy(reply.read_array(), vectors.get_padded_correction(gathered_index).begin());
  vectors.run_segment(get_cycle_segment(gathered_index, 0), status.get_source_block(blocks_), get_channel(stage, 0, 1));
}

void MultigridSolve::store_solution(const PatchStage& stage, TaskContext& task) const {
  const MutableArray result = open_result(stage, task);
  const ConstArray solution = view_dense(read_values(task, solution_block_).data(), result.extents);
  {
    const ScopedTrapMask trap_mask;
    for_each_row(result.extents, [&](const Index& row) {
      std::copy_n(&solution[row], result.extents[0], &result[row]);
      scale_values(get_status(stage).scale_index, std::span(&result[row], result.extents[0]));
    });
  }
  check_wall_conditions(stage, result);
  contribute_cycle_count(stage, task, std::max<std::uint32_t>(get_status(stage).cycle, 1) - 1);
}

}  // namespace nudge::mesh
