#include "solvers/multigrid_solve.h"

#include <bit>

#include "mesh/trap_mask.h"

namespace nudge::mesh {

MultigridSolve::MultigridSolve(Program& program, std::string operation_name, const EllipticProblem& problem,
                               std::vector<Field> corrections)
    : FourierSolve(program, std::move(operation_name), problem),
      corrections_(std::move(corrections)),
      zeros_(corrections_.empty() ? 0 : get_grid().count_cells()) {
  std::ranges::copy(corrections_, std::back_inserter(accesses.written_fields));
}

void MultigridSolve::compile(Program& program) {
  for (BlockId* block :
       {&blocks_.hierarchy, &blocks_.residual, &blocks_.direction, &blocks_.image, &blocks_.coarse_vectors,
        &solution_block_, &history_block_, &status_block_, &control_block_, &system_block_, &properties_block_}) {
    *block = reserve_work_block(program);
  }
  // Another number of blocks would change the ids of the stored gather trees of later solves.
  for (int unused = 0; unused < 2; ++unused) reserve_work_block(program);
  interpolation_ = select_interpolation(program, false);
  compile_operand_check(program);
  compile_modes(program, interpolation_, blocks_.residual, status_block_);
  const auto add_task_type = [&](const char* suffix, auto method) {
    return program.add_task_type(name + suffix, [this, method](const PatchStage& stage, TaskContext& task) {
      const ScopedTrapMask trap_mask;
      (this->*method)(stage, task);
    });
  };
  // These call the application's functions, which keep their traps.
  const auto add_trapping_type = [&](const char* suffix, auto method) {
    return program.add_task_type(name + suffix, std::bind_front(method, this));
  };
  send_guess_task_ = add_trapping_type(".send_guess", &MultigridSolve::send_guess_traces);
  survey_task_ = add_trapping_type(".survey", &MultigridSolve::survey_problem);
  apply_survey_task_ = add_trapping_type(".apply_survey", &MultigridSolve::apply_survey);
  coarsen_task_ = add_trapping_type(".coarsen", &MultigridSolve::coarsen_problem);
  connect_task_ = add_trapping_type(".connect", &MultigridSolve::connect_problem);
  start_test_task_ = add_trapping_type(".start_test", &MultigridSolve::start_test);
  store_task_ = add_trapping_type(".store", &MultigridSolve::store_solution);
  answer_survey_task_ = add_task_type(".answer_survey", &MultigridSolve::answer_survey);
  answer_task_ = add_task_type(".answer", &MultigridSolve::answer_reports);
  update_task_ = add_task_type(".update", &MultigridSolve::apply_reply);
  smooth_task_ = add_task_type(".smooth", &MultigridSolve::continue_cycle);
  apply_task_ = add_task_type(".apply", &MultigridSolve::end_cycle);
  end_test_task_ = add_task_type(".end_test", &MultigridSolve::end_test);
  compile_early_guess(program);
}

std::optional<std::uint64_t> MultigridSolve::plan_next_stage(PatchStage& stage, PatchEditor& patch) const {
  if (get_status(stage).has_action(KrylovAction::kFinish)) {
    record_contributions(stage);
    return std::nullopt;
  }
  CycleStatus status = get_status(stage);
  if (status.has_action(KrylovAction::kStart)) {
    status.has_result = patch.read_block(status_block_).empty() ? 0 : 1;
    status.action = static_cast<std::uint32_t>(status.has_result ? KrylovAction::kFinish : KrylovAction::kSurvey);
  } else {
    status = view_as<CycleStatus>(patch.read_block(status_block_)).front();
  }
  if (status.has_result && accesses.contributed_reductions.empty()) return std::nullopt;
  if (status.has_action(KrylovAction::kStart) || status.has_action(KrylovAction::kSurvey)) clear_work_blocks(patch);
  return std::bit_cast<std::uint64_t>(status);
}

std::optional<Field> MultigridSolve::find_replaced_correction(const PatchStage& stage) const {
  const CycleStatus status = get_status(stage);
  if (corrections_.empty() || status.has_result || status.cycle <= 1) return std::nullopt;
  return corrections_[status.spare_correction_index];
}

MultigridSolve::CycleStatus MultigridSolve::get_status(const PatchStage& stage) const {
  auto status = std::bit_cast<CycleStatus>(std::uint64_t{get_progress(stage).parameter});
  if (status.has_action(KrylovAction::kStart) && !has_modes())
    status.action = static_cast<std::uint32_t>(KrylovAction::kSurvey);
  return status;
}

void MultigridSolve::declare_tasks(const PatchStage& stage, StageBuilder& builder) const {
  declare_operand_check(stage, builder);
  if (get_status(stage).has_action(KrylovAction::kFinish)) {
    builder.add_task(store_task_).reads(solution_block_).reads(properties_block_).writes(get_result_block());
    if (const std::optional<Field> field = find_replaced_correction(stage)) builder.writes(get_current_block(*field));
    declare_contributions(stage, builder);
    if (!get_status(stage).has_result) discard_traces(stage, builder);
    return;
  }
  if (get_status(stage).has_action(KrylovAction::kStart))
    return declare_mode_tasks(stage, builder, get_stage_grid(stage).interpolates_traces);
  if (get_status(stage).has_action(KrylovAction::kSurvey)) return declare_survey(stage, builder);
  if (get_status(stage).has_action(KrylovAction::kTestGuess)) {
    declare_setup(stage, builder);
  } else if (get_status(stage).has_action(KrylovAction::kTestSolution)) {
    discard_traces(stage, builder);
    declare_test(stage, builder);
  } else {
    declare_cycle(stage, builder);
  }
  const GatherTree tree = get_tree(stage, kCycleRoundTrip);
  builder.reads(blocks_.residual).writes(blocks_.direction).writes(blocks_.image).writes(blocks_.coarse_vectors);
  const bool reads_properties = !get_status(stage).is_regular || get_status(stage).is_test();
  if (reads_properties) builder.reads(properties_block_);
  tree.declare_record(builder);
  if (tree.is_root()) {
    tree.declare_answer(builder.add_task(answer_task_).reads(properties_block_).writes(control_block_));
    get_status(stage).has_action(KrylovAction::kTestGuess) ? builder.writes(system_block_)
                                                           : builder.reads(system_block_);
  }

  builder.add_task(update_task_).reads(blocks_.hierarchy).writes(status_block_).writes(solution_block_);
  builder.writes(blocks_.residual).writes(blocks_.direction).writes(blocks_.image).writes(blocks_.coarse_vectors);
  if (reads_properties) builder.reads(properties_block_);
  declare_reply(tree, builder.writes(history_block_));
  declare_sends(stage, builder, get_channel(stage, 0, 1));
}

void MultigridSolve::declare_reply(const GatherTree& tree, StageBuilder& builder) const {
  tree.declare_reply(builder);
  // Otherwise one message could make this task ready, so the runtime would visit the root for each record.
  if (tree.is_root()) builder.reads(control_block_);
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

void MultigridSolve::declare_test(const PatchStage& stage, StageBuilder& builder) const {
  declare_operands(stage, builder.add_task(start_test_task_).reads(blocks_.hierarchy).reads(properties_block_));
  builder.writes(solution_block_).writes(blocks_.residual).writes(blocks_.direction).writes(history_block_);
  declare_sends(stage, builder, get_channel(stage, kTestExchange));
  builder.add_task(end_test_task_).reads(blocks_.hierarchy).reads(history_block_);
  declare_receives(stage, builder, get_channel(stage, kTestExchange));
}

/// Messages that no task receives stay in the mailbox until the step ends, and slow a step with many solves.
void MultigridSolve::discard_traces(const PatchStage& stage, StageBuilder& builder) const {
  declare_receives(stage, builder.add_task(stage.program.await_task, 0, TaskKind::kCommunication),
                   get_channel(stage, 0));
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

void MultigridSolve::store_control(TaskContext& task, BlockId block, const KrylovControl& control,
                                   std::span<const double> mean_weights, std::span<const double> stored_images) {
  ArrayPacker packer;
  packer.append_value(control);
  packer.append_array(mean_weights);
  packer.append_array(stored_images);
  store_bytes(task, block, packer.get_bytes());
}

MultigridSolve::PatchProperties MultigridSolve::read_properties(const PatchStage& stage,
                                                                const TaskContext& task) const {
  ArrayUnpacker arrays(task.read_block(properties_block_));
  return {arrays.read_value<SolutionBounds>(), arrays.read_array<Index>(), {stage, get_grid(), arrays}};
}

}  // namespace nudge::mesh
