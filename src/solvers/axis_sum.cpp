// A patch's profile is its sums along the axes, as an array over the other axes. Its tile is its location without the
// summed axes. The total of a tile is the profiles of its own patches, plus the averages of those of finer tiles, plus
// the interpolation of those of coarser tiles. Both transfers conserve the integral.
#include "solvers/axis_sum.h"

#include <cmath>
#include <map>
#include <utility>

#include "solvers/krylov.h"

namespace nudge::mesh {
namespace {

/// Each vector has the profile of weight * source, and for an average then that of the weight.
struct ProfileTile {
  std::vector<double> own_and_coarser;
  std::vector<double> finer;
  double measure = 0;  ///< The length, area or volume that own_and_coarser covers.
};

/// What a record has beside its profiles.
struct ProfileSummary {
  PatchLocation location;
  double measure = 0;
  /// The range of weight * source, or for an average of the source where it has a weight.
  double min_value = std::numeric_limits<double>::max();
  double max_value = std::numeric_limits<double>::lowest();
};

/// The change of `profile` across `cell` along `axis`: second-order accurate for smooth values, and 0 next to a jump
/// unless `is_linear`.
double estimate_profile_slope(const ConstArray& profile, const Index& cell, int axis, bool is_linear) {
  const int extent = profile.extents[axis];
  const auto get_value = [&](int index) { return profile[shift_index(cell, axis, index - cell[axis])]; };
  if (extent < 3) return get_value(extent - 1) - get_value(0);
  const int center = std::clamp(cell[axis], 1, extent - 2);
  const double lower = get_value(center) - get_value(center - 1);
  const double upper = get_value(center + 1) - get_value(center);
  if (is_linear) return (lower + upper) / 2;
  if ((lower > 0) != (upper > 0)) return 0;
  // No value bounds the outer side of an outermost cell, so only a smooth profile is extrapolated.
  if (const int inward = center - cell[axis]; inward != 0) {
    for (int depth = 1; depth < std::min(extent - 1, 3); ++depth) {
      const int index = cell[axis] + depth * inward;
      const double near = std::abs(get_value(index) - get_value(index - inward));
      const double far = std::abs(get_value(index + inward) - get_value(index));
      if (near > 2 * far || far > 2 * near) return 0;
    }
  }
  return std::copysign(std::min({2 * std::abs(lower), 2 * std::abs(upper), std::abs(lower + upper) / 2}),
                       lower + upper);
}

struct ProfileChange {
  double value = 0;
  double max_magnitude = 0;  ///< Among all children of the cell.
};

/// From the center of `cell` to `offsets`, and at most `limit` for any child. Without a `limit` it is linear.
ProfileChange compute_profile_change(const ConstArray& profile, const Index& cell, const Point& offsets,
                                     std::optional<double> limit) {
  ProfileChange change;
  for (int axis = 0; axis < 3; ++axis) {
    const double axis_change =
        offsets[axis] == 0 ? 0 : offsets[axis] * estimate_profile_slope(profile, cell, axis, !limit);
    change.value += axis_change;
    change.max_magnitude += std::abs(axis_change);
  }
  if (!limit || change.max_magnitude <= *limit) return change;
  return {*limit / change.max_magnitude * change.value, *limit};
}

/// The part of a value that a child may lose in a profile of one sign.
constexpr double kMaxRelativeChange = 0.75;

class ProfileTiles {
 public:
  ProfileTiles(const Topology& topology, AxisSet summed_axes, const Index& extents, LevelInterpolation interpolation)
      : topology_(topology),
        summed_axes_(summed_axes),
        split_axes_(get_refined_axes(topology) & ~summed_axes),
        extents_(extents),
        interpolation_(interpolation) {}

  /// Returns the patch's tile.
  const ProfileTile& add_patch(const ProfileSummary& summary, std::span<const double> profiles) {
    min_value_ = std::min(min_value_, summary.min_value);
    max_value_ = std::max(max_value_, summary.max_value);
    PatchLocation location = summary.location;
    for (int axis = 0; axis < 3; ++axis) {
      if (summed_axes_[axis]) location.position[axis] = 0;
    }
    ProfileTile& tile = open_tile(location, profiles.size());
    add_multiple(1, profiles, tile.own_and_coarser.data());
    tile.measure += summary.measure;
    return tile;
  }

  void combine_levels() {
    // The parents that this inserts come later in the reverse order.
    for (auto entry = std::prev(tiles_.end()); entry->first.level > 0; --entry) {
      const ProfileTile& tile = entry->second;
      ProfileTile& parent = open_tile(topology_.get_parent(entry->first), tile.finer.size());
      const double share = 1.0 / (1U << split_axes_.count());
      for_each_value(entry->first, tile, [&](std::size_t index, std::size_t start, const Index& cell, const Point&) {
        view_dense(&parent.finer[start], extents_)[cell] += share * (tile.own_and_coarser[index] + tile.finer[index]);
      });
    }
    for (auto& [location, tile] : tiles_) {
      if (location.level > 0) add_coarser_profiles(location, tiles_.at(topology_.get_parent(location)), tile);
    }
  }

 private:
  ProfileTile& open_tile(const PatchLocation& location, std::size_t value_count) {
    ProfileTile& tile = tiles_[location];
    tile.own_and_coarser.resize(value_count);
    tile.finer.resize(value_count);
    return tile;
  }

  /// Calls function(index, profile_start, parent_cell, offsets), with the offsets from the parent cell's center.
  template <typename Function>
  void for_each_value(const PatchLocation& location, const ProfileTile& tile, Function&& function) const {
    for (std::size_t index = 0; index < tile.finer.size();) {
      Box{{}, extents_}.for_each_index([&, start = index](Index cell) {
        Point offsets{};
        for (int axis = 0; axis < 3; ++axis) {
          if (!split_axes_[axis]) continue;
          cell[axis] += location.position[axis] % 2 * extents_[axis];
          offsets[axis] = cell[axis] % 2 == 0 ? -0.25 : 0.25;
          cell[axis] /= 2;
        }
        function(index++, start, cell, offsets);
      });
    }
  }

  /// For an average, this interpolates the weight and the quotient. Separately limited slopes of the weight and of
  /// weight * source would give a quotient outside the range of the source.
  void add_coarser_profiles(const PatchLocation& location, const ProfileTile& parent, ProfileTile& tile) const {
    const std::size_t size = count_elements(extents_);
    const auto weights = std::span(parent.own_and_coarser).subspan(size);
    std::vector<double> values(parent.own_and_coarser.data(), weights.data());
    for (std::size_t index = 0; index < weights.size(); ++index) {
      values[index] = weights[index] > 0 ? values[index] / weights[index] : 0;
    }
    const bool has_one_sign = std::ranges::min(values) >= 0 || std::ranges::max(values) <= 0;
    const ConstArray value_profile = view_dense(std::as_const(values).data(), extents_);
    const ConstArray weight_profile = view_dense(weights.data(), extents_);
    const double measure = weights.empty() ? parent.measure : 1;
    tile.measure += parent.measure;
    for_each_value(location, tile, [&](std::size_t index, std::size_t start, const Index& cell, const Point& offsets) {
      if (start > 0) return;
      // The slope of an outermost cell is an extrapolation, which only the range of the inputs bounds.
      const double value = value_profile[cell];
      double limit = std::max(0.0, std::min(value - measure * min_value_, measure * max_value_ - value));
      if (has_one_sign) limit = std::min(limit, kMaxRelativeChange * std::abs(value));
      if (interpolation_ == LevelInterpolation::kConstant) limit = 0;
      const ProfileChange change =
          compute_profile_change(value_profile, cell, offsets,
                                 interpolation_ == LevelInterpolation::kLinear ? std::nullopt : std::optional(limit));
      if (weights.empty()) {
        tile.own_and_coarser[index] += value_profile[cell] + change.value;
        return;
      }
      const ProfileChange weight_change =
          compute_profile_change(weight_profile, cell, offsets, kMaxRelativeChange * weight_profile[cell]);
      const double weight = weight_profile[cell] + weight_change.value;
      // The children's changes cancel, because all have the same factor.
      const double min_weight = weight_profile[cell] - weight_change.max_magnitude;
      tile.own_and_coarser[index] += weight * value_profile[cell] + min_weight * change.value;
      tile.own_and_coarser[size + index] += weight;
    });
  }

  const Topology& topology_;
  AxisSet summed_axes_;
  AxisSet split_axes_;  ///< Along which a tile's children halve it.
  Index extents_;
  LevelInterpolation interpolation_;
  double min_value_ = ProfileSummary().min_value;
  double max_value_ = ProfileSummary().max_value;
  std::map<PatchLocation, ProfileTile> tiles_;
};

}  // namespace

AxisSumOperation::AxisSumOperation(Program& program, std::string operation_name, const AxisSum& sum)
    : CollectiveOperation(program, std::move(operation_name), sum.result, sum.source, sum.axes), sum_(sum) {
  add_operand(program, "the source", sum.source);
  add_operand(program, "the weight", sum.weight);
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
  interpolation_ = select_interpolation(program);
  sum_task_ = program.add_task_type(name + ".sum", std::bind_front(&AxisSumOperation::sum_patch, this));
  answer_task_ = program.add_task_type(name + ".answer", std::bind_front(&AxisSumOperation::answer_sums, this));
  write_task_ = program.add_task_type(name + ".write", std::bind_front(&AxisSumOperation::write_result, this));
}

void AxisSumOperation::declare_tasks(const PatchStage& stage, StageBuilder& builder) const {
  declare_operands(stage, builder.add_task(sum_task_));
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
  load_operand(stage, task, "the weight", sum_.weight, weights, cell_measure, sum_.is_average);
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
  record.append_value(summary);
  record.append_array(profiles);
  get_tree(stage).send_record(task, record);
}

void AxisSumOperation::answer_sums(const PatchStage& stage, TaskContext& task) const {
  const std::vector<GatheredRecord> records = get_tree(stage).receive_records(task);
  ProfileTiles tiles(stage.program.topology, get_grid().axes, get_grid().get_profile_extents(), interpolation_);
  std::vector<const ProfileTile*> patch_tiles;
  for (const GatheredRecord& record : records) {
    ArrayUnpacker arrays(record.bytes);
    const auto& summary = arrays.read_value<ProfileSummary>();
    patch_tiles.push_back(&tiles.add_patch(summary, arrays.read_array()));
  }
  tiles.combine_levels();
  const std::size_t profile_size = count_elements(get_grid().get_profile_extents());
  std::vector<double> results;
  for (std::size_t record_index = 0; record_index < records.size(); ++record_index) {
    const ProfileTile& tile = *patch_tiles[record_index];
    const auto get_total = [&](std::size_t position) { return tile.own_and_coarser[position] + tile.finer[position]; };
    for (std::size_t cell = 0; cell < profile_size; ++cell) {
      const double weight = sum_.is_average ? get_total(profile_size + cell) : 1;
      if (weight <= 0) {
        throw Error(
            fmt::format("the average '{}' needs a positive integral of the weight, but through patch {} it is {:g}",
                        name, records[record_index].patch.value, weight));
      }
      results.push_back(get_total(cell) / weight);
    }
  }
  get_tree(stage).send_replies(task, records, {}, results);
}

void AxisSumOperation::write_result(const PatchStage& stage, TaskContext& task) const {
  const ConstArray totals = get_grid().broadcast_profile(get_tree(stage).receive_reply(task).read_array().data());
  const MutableArray result = open_result(stage, task);
  Box{{}, get_grid().extents}.for_each_index([&](const Index& cell) { result[cell] = totals[cell]; });
}

}  // namespace nudge::mesh
