#include "particles/deposits.h"

#include <cmath>
#include <map>

namespace nudge::mesh {
namespace {

double get_weighted_volume(const FieldSpec& field, const PatchGeometry& geometry, const Index& cell) {
  return geometry.get_cell_volume() * (field.volume_weight ? get_volume_weight(field, geometry, cell) : 1);
}

/// Calls function(CellDeposit) for the nonzero amounts, except those of the patch's cells if `skips_own_cells`.
template <typename Function>
void for_each_amount(const PatchStage& stage, const DepositTarget& target, const double* amounts, bool skips_own_cells,
                     const Function& function) {
  const FieldSpec& spec = stage.program.fields[target.field.index];
  const PatchGeometry geometry = stage.get_geometry();
  const Box box = target.get_box(stage.program);
  const InputView view = make_view(amounts, box);
  for (int component = 0; component < spec.component_count; ++component) {
    get_layer(box, 0, 0).for_each_index([&](Index cell) {
      const bool skips_row = skips_own_cells && spec.owned_box.contains_index(cell);
      const double* row = view.get_address(cell, component);
      for (cell[0] = box.lower[0]; cell[0] < box.upper[0]; ++cell[0]) {
        if (skips_row && cell[0] == 0) cell[0] = spec.owned_box.upper[0];
        if (cell[0] == box.upper[0] || row[cell[0]] == 0) continue;
        function(CellDeposit{geometry.get_cell_center(cell), row[cell[0]], static_cast<std::uint32_t>(component),
                             static_cast<std::uint8_t>(target.field.index), static_cast<std::int8_t>(geometry.level)});
      }
    });
  }
}

/// Shares the amount among the cells that `deposit` overlaps.
void add_density(const FieldSpec& spec, const PatchGeometry& geometry, const CellDeposit& deposit,
                 const OutputView& values) {
  Box cells = get_cell_box({});
  double upper_share = 0;  // Of the next cell along the twisted axis.
  for (int axis = 0; axis < geometry.dimension_count; ++axis) {
    const int cell_count = geometry.patch_shape[axis];
    const double center = (deposit.center[axis] - geometry.lower[axis]) * (1 / geometry.cell_size[axis]);
    const int width = 1 << std::max(geometry.level - deposit.level, 0) * spec.level_shifts[axis];
    if (axis == deposit.twisted_axis) {
      const double below = std::floor(center - 0.5);
      upper_share = center - 0.5 - below;
      cells.lower[axis] = (static_cast<int>(below) + cell_count) % cell_count;
    } else {
      cells.lower[axis] = std::clamp(static_cast<int>(center - 0.5 * (width - 1)), 0, cell_count - 1);
    }
    cells.upper[axis] = std::min(cells.lower[axis] + width, cell_count);
  }
  const auto add_amount = [&](double amount) {
    double volume = 0;
    cells.for_each_index([&](const Index& cell) { volume += get_weighted_volume(spec, geometry, cell); });
    cells.for_each_index(
        [&](const Index& cell) { *values.get_address(cell, static_cast<int>(deposit.component)) += amount / volume; });
  };
  add_amount(deposit.amount - upper_share * deposit.amount);
  if (upper_share == 0) return;
  const int axis = int{deposit.twisted_axis};
  cells = get_layer(cells, axis, (cells.lower[axis] + 1) % geometry.patch_shape[axis]);
  add_amount(upper_share * deposit.amount);
}

/// Applies the linear part of the transform at `side` to each layer of `densities`, as if it held fluxes.
void transform_densities(const PatchStage& stage, Field field, PatchSide side, const OutputView& densities) {
  const Connection* connection = stage.program.topology.find_transform(stage.get_location(), side.axis, side.is_upper);
  if (connection == nullptr || !connection->transform) return;
  const FieldSpec& spec = stage.program.fields[field.index];
  const int cell_count = spec.owned_box.upper[side.axis];
  const Box faces = get_layer(spec.owned_box, side.axis, side.is_upper ? cell_count : 0);
  const auto transform_values = [&](std::vector<double>& values) {
    connection->transform({field, true, side.is_upper, stage.get_geometry(), faces,
                           make_view(values.data(), faces, spec.component_count)});
  };
  std::vector<double> offsets(spec.count_values(faces));
  transform_values(offsets);
  std::vector<double> values(offsets.size());
  for (int layer = 0; layer < cell_count; ++layer) {
    const Box cells = get_layer(spec.owned_box, side.axis, layer);
    copy_values(spec, make_input_view(densities), make_view(values.data(), cells), cells);
    if (std::ranges::all_of(values, [](double value) { return value == 0; })) continue;
    transform_values(values);
    std::ranges::transform(values, offsets, values.begin(), std::minus());
    copy_values(spec, make_input_view(make_view(values.data(), cells)), densities, cells);
  }
}

}  // namespace

OutputView open_deposit_field(const PatchStage& stage, TaskContext& task, Field field) {
  const FieldSpec& spec = stage.program.fields[field.index];
  const BlockId block = get_current_block(field);
  return view_field(spec, task.read_block(block).empty()
                              ? task.resize_block(block, spec.get_size_bytes(), spec.lifetime)
                              : task.write_block(block));
}

void apply_own_amounts(const PatchStage& stage, TaskContext& task, const DepositTarget& target, const double* amounts) {
  const FieldSpec& spec = stage.program.fields[target.field.index];
  const PatchGeometry geometry = stage.get_geometry();
  const InputView source = make_view(amounts, target.get_box(stage.program));
  const OutputView values = open_deposit_field(stage, task, target.field);
  const double inverse_volume = 1 / geometry.get_cell_volume();
  const int row_size = spec.owned_box.upper[0];
  for (int component = 0; component < spec.component_count; ++component) {
    get_layer(spec.owned_box, 0, 0).for_each_index([&](Index cell) {
      const double* amount_row = source.get_address(cell, component);
      double* row = values.get_address(cell, component);
      if (target.replaces_field) std::fill_n(row, row_size, 0.0);
      if (!spec.volume_weight) {
        for (int i = 0; i < row_size; ++i) row[i] += amount_row[i] * inverse_volume;
        return;
      }
      for (; cell[0] < row_size; ++cell[0])
        row[cell[0]] += amount_row[cell[0]] / get_weighted_volume(spec, geometry, cell);
    });
  }
}

void route_ghost_amounts(const PatchStage& stage, const DepositTarget& target, const double* amounts,
                         ParticleRouter& router) {
  for_each_amount(stage, target, amounts, true, [&](const CellDeposit& deposit) { router.route_deposit(deposit); });
}

void defer_amounts(const PatchStage& stage, const DepositTarget& target, const double* amounts, Parcel& parcel) {
  for_each_amount(stage, target, amounts, false,
                  [&](const CellDeposit& deposit) { parcel.add_deposit(deposit, Delivery::kInTransit); });
}

void apply_deposits(const PatchStage& stage, TaskContext& task, std::span<const CellDeposit> deposits) {
  if (deposits.empty()) return;
  const PatchGeometry geometry = stage.get_geometry();
  OutputView values;
  int open_field_index = -1;
  // By field and by transformed_faces.
  std::map<std::pair<std::uint32_t, unsigned>, std::vector<double>> untransformed_densities;
  for (const CellDeposit& deposit : deposits) {
    const FieldSpec& spec = stage.program.fields[deposit.field_index];
    if (deposit.transformed_faces != 0) {
      std::vector<double>& densities = untransformed_densities[{deposit.field_index, deposit.transformed_faces}];
      densities.resize(spec.count_values(spec.owned_box));
      add_density(spec, geometry, deposit, make_view(densities.data(), spec.owned_box));
      continue;
    }
    if (std::exchange(open_field_index, deposit.field_index) != deposit.field_index)
      values = open_deposit_field(stage, task, {deposit.field_index});
    add_density(spec, geometry, deposit, values);
  }
  for (auto& [key, densities] : untransformed_densities) {
    const Field field{key.first};
    const OutputView view = make_view(densities.data(), stage.program.fields[field.index].owned_box);
    for (int face = 0; face < 6; ++face) {
      if ((key.second >> face & 1U) != 0) transform_densities(stage, field, {face / 2, face % 2 == 1}, view);
    }
    double* sums = open_deposit_field(stage, task, field).origin;
    std::transform(densities.begin(), densities.end(), sums, sums, std::plus());
  }
}

void estimate_deposits(const PatchStage& stage, TaskContext& task, const DepositTarget& target,
                       std::span<const CellDeposit> deposits) {
  const FieldSpec& spec = stage.program.fields[target.field.index];
  const PatchGeometry geometry = stage.get_geometry();
  const BlockId block = target.estimate_block.value();
  const std::size_t size_bytes =
      std::max(task.read_block(block).size(), target.estimate_offset_bytes + spec.get_size_bytes());
  const OutputView values = view_field(spec, task.resize_block(block, size_bytes, Lifetime::kStep)
                                                 .subspan(target.estimate_offset_bytes, spec.get_size_bytes()));
  for (CellDeposit deposit : deposits) {
    if (deposit.field_index != target.field.index) continue;
    if (deposit.level == CellDeposit::kPointLevel) deposit.level = static_cast<std::int8_t>(geometry.level);
    for (int axis = 0; axis < geometry.dimension_count; ++axis) {
      const double lower = geometry.lower[axis];
      const double upper = lower + geometry.patch_shape[axis] * geometry.cell_size[axis];
      deposit.center[axis] = 2 * std::clamp(deposit.center[axis], lower, upper) - deposit.center[axis];
    }
    add_density(spec, geometry, deposit, values);
  }
}

}  // namespace nudge::mesh
