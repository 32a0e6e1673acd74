#include "solvers/constant_modes.h"

#include "solvers/krylov.h"

namespace nudge::mesh {
namespace {

/// Calls function(cell_index, plane_index) for each cell of a dense array.
template <typename Function>
void for_each_cell_and_plane(const PatchGrid& grid, const Function& function) {
  const std::optional<int> normal = find_normal_axis(grid);
  std::size_t cell_index = 0;
  Box{{}, grid.extents}.for_each_index([&](const Index& cell) { function(cell_index++, normal ? cell[*normal] : 0); });
}

void subtract_plane_multiples(const PatchGrid& grid, std::span<const double> factors, std::span<const double> weights,
                              std::span<double> values) {
  for_each_cell_and_plane(grid, [&](std::size_t cell, int plane) { values[cell] -= factors[plane] * weights[cell]; });
}

}  // namespace

void ConstantModes::pack_modes(const PatchStage& stage, const PatchGrid& grid, std::span<const double> row_sums,
                               std::span<const PlaneKind> plane_kinds, std::span<const double> source_means,
                               std::span<const double> volume_weights, ArrayPacker& packer) {
  std::vector<double> constants;
  for (std::size_t plane = 0; plane < plane_kinds.size(); ++plane) {
    if (plane_kinds[plane] != PlaneKind::kNearlySingular) continue;
    constants.resize(plane_kinds.size());
    constants[plane] = source_means[plane];
  }
  std::vector<double> weights;
  if (!constants.empty() || (!plane_kinds.empty() && !volume_weights.empty())) {
    append_values(weights, row_sums);
    const double cell_volume = stage.get_geometry().get_cell_volume();
    for_each_cell_and_plane(grid, [&](std::size_t cell, int plane) {
      if (plane_kinds[plane] != PlaneKind::kSingular) return;
      weights[cell] = volume_weights.empty() ? cell_volume : cell_volume * volume_weights[cell];
    });
  }
  packer.append_array(source_means);
  packer.append_array(constants);
  packer.append_array(weights);
}

std::vector<double> ConstantModes::get_weights() const {
  if (weights_.empty()) return std::vector<double>(grid_.count_cells(), cell_volume_);
  return {weights_.begin(), weights_.end()};
}

std::vector<double> ConstantModes::integrate_planes(const ConstArray& values) const {
  if (weights_.empty()) {
    std::vector<double> integrals = sum_planes(grid_, values);
    for (double& integral : integrals) integral *= cell_volume_;
    return integrals;
  }
  std::vector<double> products = get_weights();
  double* product = products.data();
  for_each_row(grid_.extents, [&](const Index& row) {
    for (const double value : std::span(&values[row], grid_.extents[0])) *product++ *= value;
  });
  return sum_planes(grid_, view_dense(products.data(), grid_.extents));
}

void ConstantModes::subtract_weights(std::span<const double> factors, std::span<double> values) const {
  if (factors.empty() || weights_.empty()) {
    return subtract_from_planes(grid_, factors, cell_volume_, view_dense(values.data(), grid_.extents));
  }
  subtract_plane_multiples(grid_, factors, weights_, values);
}

std::vector<double> remove_residual_sums(const PatchGrid& grid, std::span<const double> mean_weights,
                                         std::span<const double> weights, std::span<double> residual) {
  std::vector<double> factors(mean_weights.size());
  for (std::size_t start = 0; start < residual.size(); start += grid.count_cells()) {
    add_multiple(1, sum_planes(grid, view_dense(&residual[start], grid.extents)), factors.data());
  }
  std::ranges::transform(factors, mean_weights, factors.begin(), std::multiplies{});
  for (std::size_t start = 0; start < residual.size(); start += grid.count_cells()) {
    subtract_plane_multiples(grid, factors, weights.subspan(start), residual.subspan(start));
  }
  return factors;
}

}  // namespace nudge::mesh
