// The tasks of MultigridSolve on the root of the gather tree, and on its inner patches if the gathered level is
// distributed. A record has the setup, which is empty after the first stage, and then the residual and the image.
#include "solvers/gathered_level.h"
#include "solvers/multigrid_solve.h"
#include "solvers/subtree_system.h"

namespace nudge::mesh {

/// The records of the patches that are gathered, or of the children in a distributed level.
struct MultigridSolve::GatheredReports {
  GatheredReports(const TaskContext& task, const GatherTree& tree) : records(tree.receive_records(task)) {
    for (GatheredRecord& record : records) {
      ArrayUnpacker arrays(record.bytes);
      record.bytes = arrays.read_array<std::byte>();
      append_values(mode_weights, arrays.read_array());
      append_values(residual, arrays.read_array());
      append_values(image, arrays.read_array());
    }
  }

  /// Updates the residual, as the patches do theirs. Returns the source of the next cycle.
  std::span<const double> apply_update(const KrylovUpdate& update, std::vector<double>& stored_images) {
    stored_images.resize(update.count_slots() * image.size());
    const std::span<const double> new_image =
        update.apply_values(image, stored_images, 0, image.size(), -1, residual.data());
    return update.step.action == KrylovAction::kCycleOnImage ? new_image : residual;
  }

  std::vector<GatheredRecord> records;  ///< With the bytes of their setups.
  std::vector<double> mode_weights;     ///< Of the ConstantModes, in the first stage.
  std::vector<double> residual;
  std::vector<double> image;
};

GatherTree MultigridSolve::get_report_tree(const PatchStage& stage) const {
  const GatherTree tree = get_tree(stage, kCycleRoundTrip);
  return get_status(stage).is_distributed ? tree.get_subtree_if_inner() : tree;
}

void MultigridSolve::declare_answers(const PatchStage& stage, StageBuilder& builder) const {
  const GatherTree tree = get_tree(stage, kCycleRoundTrip);
  if (tree.is_root()) {
    tree.declare_answer(
        builder.add_task(answer_task_).reads(properties_block_).writes(control_block_).writes(system_block_));
  } else if (tree.is_inner() && get_status(stage).is_distributed) {
    tree.declare_merge(builder.add_task(merge_task_).reads(properties_block_).writes(system_block_));
    tree.declare_split(builder.add_task(split_task_).reads(system_block_).writes(control_block_));
  }
}

PatchGrid MultigridSolve::get_gathered_grid(const PatchStage& stage, const TaskContext& task) const {
  PatchGrid grid = get_stage_grid(stage);
  grid.extents = read_properties(stage, task).level_extents.back();
  return grid;
}

void MultigridSolve::store_gathered_system(const PatchStage& stage, TaskContext& task,
                                           const GatheredReports& reports) const {
  const CycleStatus status = get_status(stage);
  if (!status.has_action(KrylovAction::kTestGuess)) return;
  const PatchGrid grid = get_gathered_grid(stage, task);
  ArrayPacker key;
  key.append_value(grid.extents);
  key.append_array(std::array<std::uint64_t, 2>{grid.axes.to_ulong(), status.is_distributed});
  std::vector<ConstBytes> setups;
  for (const GatheredRecord& record : reports.records) {
    key.append_value(record.patch);
    key.append_array(setups.emplace_back(record.bytes));
  }
  const auto system = get_cache().get_setup(stage, SetupKind::kGatheredLevel, key, [&] {
    ArrayPacker packed;
    if (status.is_distributed) {
      SubtreeSystem::pack_system(setups, packed);
    } else {
      GatheredLevel(stage.program.topology, grid).pack_system(reports.records, packed);
    }
    return packed;
  });
  const ConstBytes bytes = system->get_bytes();
  const std::span<double> block =
      resize_values(task, system_block_, bytes.size() / sizeof(double) + reports.mode_weights.size());
  std::ranges::copy(bytes, std::as_writable_bytes(block).begin());
  std::ranges::copy(reports.mode_weights, block.last(reports.mode_weights.size()).begin());
}

void MultigridSolve::merge_reports(const PatchStage& stage, TaskContext& task) const {
  const GatherTree tree = get_tree(stage, kCycleRoundTrip);
  const GatheredReports reports(task, tree.get_subtree());
  store_gathered_system(stage, task, reports);
  const SubtreeSystem system(ArrayUnpacker(task.read_block(system_block_)));
  ArrayPacker record;
  record.append_array(get_status(stage).has_action(KrylovAction::kTestGuess) ? system.get_setup() : ConstBytes());
  record.append_array(std::span<const double>());
  record.append_array(system.reduce_sources(reports.residual));
  record.append_array(system.reduce_sources(reports.image));
  tree.get_upper_tree().send_summary(task, tree.get_subtree().receive_summary<CycleSums>(task), &record);
}

void MultigridSolve::split_reply(const PatchStage& stage, TaskContext& task) const {
  const GatherTree tree = get_tree(stage, kCycleRoundTrip);
  GatheredReports reports(task, tree.get_subtree());
  GatherReply reply = tree.get_upper_tree().receive_reply(task);
  ArrayPacker common;
  common.append_bytes(reply.common.get_unread_bytes());
  const KrylovUpdate update{reply.common.read_value<KrylovStep>(), reply.common.read_array()};
  std::vector<double> stored_images;
  append_values(stored_images, read_values(task, control_block_));
  const std::span<const double> sources = reports.apply_update(update, stored_images);
  store_bytes(task, control_block_, std::as_bytes(std::span(stored_images)));
  if (!update.step.starts_cycle()) return tree.get_subtree().send_replies(task, {}, common, {});
  const SubtreeSystem system(ArrayUnpacker(task.read_block(system_block_)));
  tree.get_subtree().send_child_replies(task, common, system.solve_system(sources, reply.own.read_array()));
}

void MultigridSolve::answer_reports(const PatchStage& stage, TaskContext& task) const {
  const GatherTree tree = get_tree(stage, kCycleRoundTrip);
  const CycleStatus status = get_status(stage);
  const PatchGrid gathered_grid = get_gathered_grid(stage, task);
  GatheredReports reports(task, tree);
  store_gathered_system(stage, task, reports);
  auto [products, direction_means] = tree.receive_summary<CycleSums>(task);
  ArrayUnpacker state(task.read_block(control_block_));
  auto control = state.read_value<KrylovControl>();
  // A test follows the cycle that it tests, and takes a stage too.
  const int cycle = static_cast<int>(status.cycle) - (status.has_action(KrylovAction::kTestSolution) ? 1 : 0);
  const bool is_last_stage = get_progress(stage).stage_index + 3 >= kMaxStageCount;
  const KrylovUpdate update =
      control.plan_update(name, get_problem().tolerance, is_last_stage ? 0 : get_problem().max_cycle_count,
                          static_cast<KrylovAction>(status.action), cycle, products, get_problem().accepts_unconverged);
  const std::span<const double> mean_weights = state.read_array();
  direction_means.resize(mean_weights.size());
  std::ranges::transform(direction_means, mean_weights, direction_means.begin(), std::multiplies{});
  std::vector<double> stored_images;
  append_values(stored_images, state.read_array());
  const std::span<const double> sources = reports.apply_update(update, stored_images);
  std::vector<double> residual_sums;
  if (control.removes_residual_sums() && !status.is_regular && !status.is_distributed) {
    const std::span<const double> mode_weights = read_values(task, system_block_).last(reports.residual.size());
    residual_sums = remove_residual_sums(gathered_grid, mean_weights, mode_weights, reports.residual);
  }
  store_control(task, control_block_, control, mean_weights, stored_images);

  ArrayPacker reply;
  reply.append_value(update.step);
  reply.append_array(update.projections);
  reply.append_array(direction_means);
  reply.append_array(residual_sums);
  if (!update.step.starts_cycle()) return tree.send_replies(task, {}, reply, {});
  const ArrayUnpacker system(task.read_block(system_block_));
  if (status.is_distributed)
    return tree.send_child_replies(task, reply, SubtreeSystem(system).solve_system(sources, {}));
  const std::vector<double> corrections =
      GatheredLevel(stage.program.topology, gathered_grid).solve_system(system, sources, control.uses_gmres());
  tree.send_replies(task, reports.records, reply, {&corrections, 1});
}

}  // namespace nudge::mesh
