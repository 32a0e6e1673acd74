#include "solvers/axis_sum.h"

namespace nudge::mesh {

AxisSumOperation::AxisSumOperation(Program& program, std::string operation_name, const AxisSum& sum)
    : CollectiveOperation(program, std::move(operation_name), sum.result, sum.source, sum.axes), sum_(sum) {
  add_operand(program, "the source", sum.source);
  add_operand(program, "the weight", sum.weight, sum.is_average ? kCoefficientRange : OperandRange{});
  const std::array<Operand, 3> operands{sum.source, sum.weight, sum.result.field};
  volume_weight_ = OperationWeight(program, name, sum.weighting, get_grid(), operands);
  const AxisSet axes = get_grid().axes;
  for (const Connection& connection : program.topology.get_options().connections) {
    if (!axes[connection.axis]) continue;
    if (connection.transform) {
      throw Error(
          fmt::format("'{}' cannot sum along axis {}, which has a connection with a transform", name, connection.axis));
    }
    for (int axis = 0; axis < 3; ++axis) {
      const bool is_twisted = connection.twist_shift && connection.twist_shift->axis == axis;
      if (axes[axis] || (!is_twisted && connection.to[axis] == connection.from.lower[axis])) continue;
      throw Error(
          fmt::format("'{0}' sums along axis {1}, where a connection shifts cells along axis {2}; add {2} to its axes",
                      name, connection.axis, axis));
    }
  }
}

void AxisSumOperation::compile(Program& program) {
  interpolation_ = select_interpolation(program, true);
  compile_operand_check(program);
  records_block_ = borrow_search_block();
  sum_task_ = program.add_task_type(name + ".sum", std::bind_front(&AxisSumOperation::sum_patch, this));
  answer_task_ = program.add_task_type(name + ".answer", std::bind_front(&AxisSumOperation::answer_sums, this));
  write_task_ = program.add_task_type(name + ".write", std::bind_front(&AxisSumOperation::write_result, this));
}

void AxisSumOperation::declare_tasks(const PatchStage& stage, StageBuilder& builder) const {
  declare_operand_check(stage, builder);
  declare_operands(stage, builder.add_task(sum_task_));
  if (get_batch_size() > 1) builder.writes(records_block_).writes(get_result_block());
  if (!ends_batch()) return;
  get_tree(stage).declare_record(builder);
  if (get_tree(stage).is_root()) get_tree(stage).declare_answer(builder.add_task(answer_task_));
  get_tree(stage).declare_reply(builder.add_task(write_task_).writes(get_result_block()));
}

void AxisSumOperation::include_volume_weight(const PatchStage& stage, const MutableArray& weights) const {
  if (!volume_weight_.is_applied() && !volume_weight_.needs_check()) return;
  const std::vector<double> factors = volume_weight_.evaluate_cells(stage);
  if (volume_weight_.is_applied()) return multiply_elements(factors, weights);
  const std::optional<int> axis = volume_weight_.find_varying_axis(stage, factors);
  if (axis && !volume_weight_.is_included_in(weights, view_dense(factors.data(), weights.extents))) {
    volume_weight_.throw_weighting_error(stage, *axis, "the weight");
  }
}

void AxisSumOperation::sum_patch(const PatchStage& stage, TaskContext& task) const {
  const PatchGrid& grid = get_grid();
  double cell_measure = 1;
  grid.for_each_axis([&, sizes = stage.get_geometry().cell_size](int axis) { cell_measure *= sizes[axis]; });
  std::vector<double> storage(2 * grid.count_cells());
  const MutableArray sources = view_dense(storage.data(), grid.extents);
  const MutableArray weights = view_dense(&storage[grid.count_cells()], grid.extents);
  load_operand(stage, task, "the source", sum_.source, sources);
  load_operand(stage, task, "the weight", sum_.weight, weights, cell_measure);
  include_volume_weight(stage, weights);

  const std::size_t profile_size = count_elements(get_grid().get_profile_extents());
  std::vector<double> profiles(2 * profile_size);
  const MutableArray source_sums = grid.broadcast_profile(profiles.data());
  const MutableArray weight_sums = grid.broadcast_profile(&profiles[profile_size]);
  Box{{}, grid.extents}.for_each_index([&](const Index& cell) {
    source_sums[cell] += weights[cell] * sources[cell];
    weight_sums[cell] += weights[cell];
  });
  if (!sum_.is_average) profiles.resize(profile_size);
  const std::size_t summed_cell_count = grid.count_cells() / profile_size;
  ProfileSummary summary{stage.get_location(), cell_measure * static_cast<double>(summed_cell_count)};
  for (std::size_t index = 0; can_have_levels(stage.program) && index < grid.count_cells(); ++index) {
    if (sum_.is_average && weights.origin[index] == 0) continue;
    const double value = sources.origin[index] * (sum_.is_average ? 1 : weights.origin[index] / cell_measure);
    summary.min_value = std::min(summary.min_value, value);
    summary.max_value = std::max(summary.max_value, value);
  }
  ArrayPacker record;
  if (get_batch_size() > 1) record.append_bytes(task.read_block(records_block_));
  record.append_value(summary);
  record.append_array(profiles);
  if (ends_batch()) return get_tree(stage).send_record(task, record);
  store_bytes(task, records_block_, record.get_bytes());
  defer_result(stage, task);
}

void AxisSumOperation::append_results(const ProfileTile& tile, PatchId patch, std::vector<double>& results) const {
  const std::size_t profile_size = count_elements(get_grid().get_profile_extents());
  const auto get_total = [&](std::size_t position) { return tile.own_and_coarser[position] + tile.finer[position]; };
  for (std::size_t cell = 0; cell < profile_size; ++cell) {
    const double weight = sum_.is_average ? get_total(profile_size + cell) : 1;
    if (weight <= 0) {
      throw Error(
          fmt::format("the average '{}' needs a positive integral of the weight, but through patch {} it is {:g}", name,
                      patch.value, weight));
    }
    results.push_back(get_total(cell) / weight);
  }
}

void AxisSumOperation::answer_sums(const PatchStage& stage, TaskContext& task) const {
  const std::vector<GatheredRecord> records = get_tree(stage).receive_records(task);
  const std::size_t batch_size = get_batch_size();
  std::vector batch(batch_size, ProfileTiles(stage.program.topology, get_grid().axes, get_grid().get_profile_extents(),
                                             resolve_interpolation(stage, interpolation_)));
  std::vector<const ProfileTile*> patch_tiles;
  for (const GatheredRecord& record : records) {
    ArrayUnpacker arrays(record.bytes);
    for (ProfileTiles& tiles : batch) {
      const auto& summary = arrays.read_value<ProfileSummary>();
      patch_tiles.push_back(&tiles.add_patch(summary, arrays.read_array()));
    }
  }
  ProfileTiles::combine_levels(batch);
  std::vector<std::vector<double>> results(batch_size);
  for (std::size_t index = 0; index < patch_tiles.size(); ++index) {
    const std::size_t member = index % batch_size;
    get_member<AxisSumOperation>(member).append_results(*patch_tiles[index], records[index / batch_size].patch,
                                                        results[member]);
  }
  get_tree(stage).send_replies(task, records, {}, results);
}

void AxisSumOperation::write_result(const PatchStage& stage, TaskContext& task) const {
  ArrayUnpacker reply = get_tree(stage).receive_reply(task).own;
  for (std::size_t member = 0; member < get_batch_size(); ++member) {
    const ConstArray totals = get_grid().broadcast_profile(reply.read_array().data());
    const MutableArray result = get_member<AxisSumOperation>(member).open_result(stage, task);
    Box{{}, get_grid().extents}.for_each_index([&](const Index& cell) { result[cell] = totals[cell]; });
  }
}

}  // namespace nudge::mesh
