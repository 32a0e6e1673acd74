// The setups of MultigridSolve, and its tasks that build the hierarchy and test the guess.
#include "mesh/trap_mask.h"
#include "solvers/multigrid_solve.h"

namespace nudge::mesh {

CachedSetup<MultigridSolve::OperatorSetup> MultigridSolve::get_operator_setup(const PatchStage& stage,
                                                                              const TaskContext& task,
                                                                              std::span<const WallSide> walls) const {
  return get_cache().get_setup(stage, SetupKind::kOperator, describe_operator(stage, task, walls), [&] {
    OperatorSetup setup{std::vector<double>(Conductances::count_values(get_grid(), false))};
    const Conductances conductances(get_grid(), false, setup.conductances);
    setup.source_factors = discretize_operator(stage, task, walls, conductances);
    const ScopedTrapMask trap_mask;
    setup.row_sums = compute_row_sums(stage, conductances);
    setup.survey = Survey(stage, conductances, setup.row_sums, setup.source_factors.volume_weights);
    return setup;
  });
}

CachedSetup<std::vector<double>> MultigridSolve::get_level_values(const PatchStage& stage,
                                                                  const CachedSetup<OperatorSetup>& setup,
                                                                  std::span<const Index> extents) const {
  if (extents.size() == 1) return {{setup.setup, &setup->conductances}, setup.serial_number};
  ArrayPacker key;
  key.append_value(setup.serial_number);
  key.append_array(extents);
  return get_cache().get_setup(stage, SetupKind::kCoarseLevels, key,
                               [&] { return coarsen_levels(get_grid(), extents, setup->conductances); });
}

CachedSetup<MultigridSolve::HierarchySetup> MultigridSolve::get_hierarchy_setup(
    const PatchStage& stage, const CachedSetup<OperatorSetup>& setup, std::span<const Index> extents,
    std::span<ArrayUnpacker> messages) const {
  const PatchGrid grid = get_stage_grid(stage);
  const CachedSetup<std::vector<double>> level_values = get_level_values(stage, setup, extents);
  ArrayPacker key;
  key.append_array(std::array<std::uint64_t, 2>{level_values.serial_number, grid.interpolates_traces});
  std::vector<ArrayUnpacker> sides(messages.begin(), messages.end());
  for_each_interface(stage, grid, [&](Link link, const PatchInterface&) {
    link.id = {};
    key.append_value(link);
    ArrayUnpacker& message = take_prefix(messages, 1).front();
    for (std::size_t level = 0; level < extents.size(); ++level) key.append_array(message.read_array());
  });
  return get_cache().get_setup(stage, extents.size() == 1 ? SetupKind::kFineLevel : SetupKind::kHierarchy, key, [&] {
    // pack_hierarchy changes the sides of the levels.
    const std::vector<double> connected_values(level_values->begin(), level_values->end());
    HierarchySetup hierarchy;
    pack_hierarchy(stage, view_levels(grid, extents, connected_values), grid.interpolates_traces, sides,
                   hierarchy.hierarchy, hierarchy.record);
    return hierarchy;
  });
}

std::vector<ArrayUnpacker> MultigridSolve::receive_messages(const PatchStage& stage, const TaskContext& task,
                                                            MessageChannel channel) const {
  std::vector<ArrayUnpacker> messages;
  messages.reserve(stage.get_links().size());
  for (const Link& link : stage.get_links()) {
    if (is_face_along(link, get_grid().axes))
      messages.emplace_back(task.receive(link.id, channel.get_receive_tag(link)));
  }
  return messages;
}

void MultigridSolve::load_right_side(const PatchStage& stage, TaskContext& task, std::span<const WallSide> walls,
                                     const OperatorSetup& setup) const {
  const std::span<double> right_side = write_values(task, blocks_.residual);
  const MutableArray sources = view_dense(right_side.data(), get_grid().extents);
  load_sources(stage, task, setup.source_factors, sources);
  const ScopedTrapMask trap_mask;
  add_wall_sources(walls, setup.source_factors, sources);
  read_properties(stage, task).constant_modes.subtract_source_means(right_side);
  scale_values(-static_cast<int>(get_status(stage).scale_index), right_side);
}

void MultigridSolve::declare_setup(const PatchStage& stage, StageBuilder& builder) const {
  declare_operands(stage, builder.add_task(coarsen_task_).reads(properties_block_).reads(blocks_.direction));
  declare_sends(stage, builder, get_channel(stage, 0));
  declare_operands(stage, builder.add_task(connect_task_).reads(history_block_).writes(blocks_.hierarchy));
  for (const BlockId block : {blocks_.residual, blocks_.image}) {
    builder.creates(block, get_grid().count_cells() * sizeof(double));
  }
  declare_receives(stage, builder, get_channel(stage, 0));
}

void MultigridSolve::coarsen_problem(const PatchStage& stage, TaskContext& task) const {
  const CachedSetup<OperatorSetup> setup = get_operator_setup(stage, task, evaluate_walls(stage, task));
  const ScopedTrapMask trap_mask;
  const PatchGrid grid = get_stage_grid(stage);
  const std::span<const Index> extents = read_properties(stage, task).level_extents;
  const CachedSetup<std::vector<double>> level_values = get_level_values(stage, setup, extents);
  const std::vector<Conductances> levels = view_levels(grid, extents, *level_values);
  const ConstArray guess = grid.view_padded(read_values(task, blocks_.direction).data());
  ArrayPacker message;
  for_each_interface(stage, grid, [&](const Link& link, const PatchInterface& interface) {
    message.clear();
    pack_side_conductances(stage, link, levels, message);
    interface.compute_trace(guess, message.append_zeros(interface.count_faces()));
    send_bytes(task, link.id, get_channel(stage, 0).get_send_tag(link), message.get_bytes());
  });
}

void MultigridSolve::connect_problem(const PatchStage& stage, TaskContext& task) const {
  const std::vector<WallSide> walls = evaluate_walls(stage, task);
  const CachedSetup<OperatorSetup> setup = get_operator_setup(stage, task, walls);
  load_right_side(stage, task, walls, *setup);
  const ScopedTrapMask trap_mask;
  std::vector<ArrayUnpacker> messages = receive_messages(stage, task, get_channel(stage, 0));
  const PatchProperties properties = read_properties(stage, task);
  const CachedSetup<HierarchySetup> hierarchy = get_hierarchy_setup(stage, setup, properties.level_extents, messages);
  store_bytes(task, blocks_.hierarchy, hierarchy->hierarchy.get_bytes());
  const CycleVectors vectors(stage, task, blocks_, get_stage_grid(stage));
  vectors.allocate_coarse_vectors();
  vectors.compute_image([message = messages.begin()](const Link&) mutable { return (message++)->read_array(); });
  ArrayPacker record;
  pack_face_links(stage, get_grid().axes, record);
  record.append_bytes(hierarchy->record.get_bytes());
  record.append_array(get_status(stage).is_regular ? std::span<const double>()
                                                   : vectors.restrict_sources(properties.constant_modes.get_weights()));
  report_direction(stage, task, vectors, record);
}

}  // namespace nudge::mesh
