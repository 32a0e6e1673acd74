#include "mesh/gas_layouts.h"

#include <algorithm>

#include "mesh/trap_mask.h"

namespace nudge::mesh {
namespace {

/// Only this many components are searched, which bounds the cost for a field with many.
constexpr int kMaxGasComponentCount = 12;
constexpr int kMaxVectorSize = 3;
/// The internal energy of a child may exceed a range by this share of its width, because it lies between the centers
/// of the coarse cells or beyond them, but may fall by only that share of the minimum.
constexpr double kMarginOfRange = 0.5;
constexpr double kMaxMarginOfMinimum = 0.1;
/// Without this, rounding errors would decide in a uniform gas.
constexpr double kMarginOfValue = 1e-6;
/// A fit of the total energy counts if its squared residual is below this share of the variance.
constexpr double kMaxResidualShare = 0.5;
/// It may overestimate the factors by this ratio, and then predicts a negative internal energy.
constexpr double kMaxFactorRatio = 1.5;

constexpr int kMaxChildCount = std::tuple_size_v<ChildValues>;
using GasChildren = std::array<double, std::size_t{kMaxGasComponentCount} * kMaxChildCount>;

/// By component, then by child.
GasChildren compute_gas_children(std::span<const CellReconstruction> cell, int child_count,
                                 const ChildWeights* weights) {
  GasChildren children{};
  for (std::size_t component = 0; component < std::min<std::size_t>(cell.size(), kMaxGasComponentCount); ++component) {
    bool is_scaled = false;
    std::ranges::copy(compute_child_values(cell[component], child_count, weights, is_scaled),
                      &children[component * kMaxChildCount]);
  }
  return children;
}

/// Extends `range` by the internal energies of `children`.
ValueRange include_children(ValueRange range, const GasLayout& layout, const GasChildren& children, int child_count) {
  for (int child = 0; child < child_count; ++child)
    range.include_value(layout.compute_internal_energy(layout.compute_energies(&children[child], kMaxChildCount)));
  return range;
}

bool exceeds_range(const ValueRange& range, const ValueRange& reference) {
  const double margin = kMarginOfRange * reference.get_width() + kMarginOfValue * reference.get_magnitude();
  return range.max_value > reference.max_value + margin ||
         range.min_value < reference.min_value - std::min(margin, kMaxMarginOfMinimum * std::abs(reference.min_value));
}

/// Sets the factors of `layout` by least squares, at a constant internal energy. Returns false if that fits poorly.
bool fit_factors(GasLayout& layout, std::span<const GasEnergies> cells) {
  GasEnergies mean;
  for (const GasEnergies& cell : cells)
    mean = {mean.total + cell.total, mean.kinetic + cell.kinetic, mean.magnetic + cell.magnetic};
  const auto count = static_cast<double>(cells.size());
  mean = {mean.total / count, mean.kinetic / count, mean.magnetic / count};
  // The sums of the products of the relative deviations, in the order of GasEnergies.
  std::array<std::array<double, 3>, 3> sums{};
  for (const GasEnergies& cell : cells) {
    const std::array deviations{cell.total / mean.total - 1, cell.kinetic / mean.kinetic - 1,
                                mean.magnetic > 0 ? cell.magnetic / mean.magnetic - 1 : 0};
    for (int row = 0; row < 3; ++row) {
      for (int column = row; column < 3; ++column) sums[row][column] += deviations[row] * deviations[column];
    }
  }
  const bool fits_field = sums[2][2] > 0;
  const double determinant = sums[1][1] * sums[2][2] - sums[1][2] * sums[1][2];
  const double magnetic_share = fits_field ? (sums[0][2] * sums[1][1] - sums[0][1] * sums[1][2]) / determinant : 0;
  const double kinetic_share = (sums[0][1] - magnetic_share * sums[1][2]) / sums[1][1];
  const double residual = sums[0][0] - (kinetic_share * sums[0][1] + magnetic_share * sums[0][2]);
  if (!(kinetic_share > 0 && magnetic_share >= 0 && residual < kMaxResidualShare * sums[0][0])) return false;
  layout.kinetic_factor = kinetic_share * mean.total / mean.kinetic;
  layout.magnetic_factor = fits_field ? magnetic_share * mean.total / mean.magnetic : 0;
  double ratio = 1;
  for (const GasEnergies& cell : cells) ratio = std::max(ratio, 1 - layout.compute_internal_energy(cell) / cell.total);
  // The margin keeps rounding errors from making the smallest internal energy negative.
  layout.kinetic_factor /= ratio * (1 + 1e-12);
  layout.magnetic_factor /= ratio * (1 + 1e-12);
  return ratio < kMaxFactorRatio;
}

/// Adds `layout` with factors of 1 and with fitted ones, if `cells` have no negative internal energy then.
void add_valid_layouts(GasLayout layout, std::span<const GasEnergies> cells, std::vector<GasLayout>& layouts) {
  const auto add_if_valid = [&] {
    layout.range = ValueRange(layout.compute_internal_energy(cells.front()));
    for (const GasEnergies& cell : cells) layout.range.include_value(layout.compute_internal_energy(cell));
    if (layout.range.min_value >= 0) layouts.push_back(layout);
  };
  add_if_valid();
  if (fit_factors(layout, cells)) add_if_valid();
}

}  // namespace

GasEnergies GasLayout::compute_energies(const double* cell, std::ptrdiff_t stride) const {
  const auto get_value = [&](int index) { return cell[(index + int{index >= energy}) * stride]; };
  double density = 0, squared_momentum = 0, squared_field = 0;
  for (int index = first_density; index < first_momentum; ++index) density += get_value(index);
  for (int index = first_momentum; index < first_magnetic; ++index)
    squared_momentum += get_value(index) * get_value(index);
  for (int index = first_magnetic; index < end; ++index) squared_field += get_value(index) * get_value(index);
  return {cell[energy * stride], squared_momentum > 0 ? 0.5 * squared_momentum / density : 0, 0.5 * squared_field};
}

std::vector<GasLayout> find_gas_layouts(const FieldSpec& field, const InputView& values, const Box& box) {
  const ScopedTrapMask trap_mask;
  const int component_count = std::min(field.component_count, kMaxGasComponentCount);
  // A part of a vector would favor one axis.
  const int min_vector_size = std::min(field.dimension_count, component_count - 2);
  thread_local std::vector<const double*> cells;
  thread_local std::vector<GasEnergies> energies;
  cells.clear();
  box.for_each_index([&](const Index& cell) { cells.push_back(values.get_address(cell)); });
  std::array<bool, kMaxGasComponentCount> is_nonnegative{};
  for (int component = 0; component < component_count; ++component) {
    is_nonnegative[component] =
        std::ranges::all_of(cells, [&](const double* cell) { return cell[component * values.component_stride] >= 0; });
  }
  std::vector<GasLayout> layouts;
  const auto add_vectors = [&](int energy, int first_density, int first_momentum) {
    for (int first_magnetic = first_momentum + min_vector_size; first_magnetic <= first_momentum + kMaxVectorSize;
         ++first_magnetic) {
      for (int end = first_magnetic; end <= first_magnetic + kMaxVectorSize && end < component_count; ++end) {
        const std::array energy_indices{0, first_density, first_momentum, first_magnetic, end, component_count - 1};
        if (std::ranges::count(energy_indices, energy) == 0) continue;
        if (end > first_magnetic && end < first_magnetic + min_vector_size) continue;
        const GasLayout layout{energy, first_density, first_momentum, first_magnetic, end};
        energies.clear();
        for (const double* cell : cells) energies.push_back(layout.compute_energies(cell, values.component_stride));
        add_valid_layouts(layout, energies, layouts);
      }
    }
  };
  for (int energy = 0; energy < component_count; ++energy) {
    bool follows_densities = true;
    for (int density = 0; is_nonnegative[energy] && density + 2 < component_count; ++density) {
      const bool is_density = is_nonnegative[density + int{density >= energy}];
      follows_densities = follows_densities && is_density;
      if (is_density) add_vectors(energy, density, density + 1);
      if (follows_densities && density > 0) add_vectors(energy, 0, density + 1);
    }
  }
  // In the usual order, a momentum that happens to be positive must not count as a density or an energy.
  const auto is_usual = [](const GasLayout& layout) {
    return layout.first_density == 0 && layout.energy >= layout.first_magnetic;
  };
  if (std::ranges::any_of(layouts,
                          [&](const GasLayout& layout) { return is_usual(layout) && layout.kinetic_factor == 1; }))
    std::erase_if(layouts, std::not_fn(is_usual));
  return layouts;
}

void restore_pressure(std::span<const GasLayout> layouts, std::span<const ComponentTraits> traits,
                      std::span<const CellReconstruction> common, int child_count, const ChildWeights* weights,
                      std::span<CellReconstruction> cell) {
  const ScopedTrapMask trap_mask;
  const GasChildren common_children = compute_gas_children(common, child_count, weights);
  const auto loses_pressure = [&] {
    const GasChildren children = compute_gas_children(cell, child_count, weights);
    return std::ranges::any_of(layouts, [&](const GasLayout& layout) {
      const ValueRange range = include_children(layout.range, layout, children, child_count);
      return exceeds_range(range, layout.range) &&
             exceeds_range(range, include_children(layout.range, layout, common_children, child_count));
    });
  };
  // Unlike an order, thresholds treat components of equal roughness alike, which keeps symmetries.
  for (const double min_roughness : {0.3, 0.03, 0.003}) {
    if (!loses_pressure()) return;
    for (std::size_t index = 0; index < cell.size(); ++index) {
      if (traits[index].is_unrelated &&
          compute_roughness(cell[index]) > min_roughness * cell[index].bounds.get_magnitude())
        cell[index] = common[index];
    }
  }
  if (loses_pressure()) std::ranges::copy(common, cell.begin());
}

}  // namespace nudge::mesh
