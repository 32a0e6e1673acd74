#include "mesh/gas_layouts.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "mesh/trap_mask.h"

namespace nudge::mesh {
namespace {

/// Only this many components are searched, which bounds the cost for a field with many.
constexpr int kMaxGasComponentCount = 12;
/// Up to this many components, all orders are searched. The result then has the symmetries of any vector among them.
constexpr int kMaxUnorderedComponentCount = 5;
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

/// The components of a field that may take each role.
struct LayoutSearch {
  [[nodiscard]] bool have_one_sign(unsigned mask) const { return (mask & ~one_sign_mask) == 0; }

  /// Without a magnetic field, for which too few components are left.
  void add_all_orders(int energy, std::vector<GasLayout>& layouts) const {
    const unsigned others = ((1U << component_count) - 1) & ~(1U << energy);
    for (unsigned momenta = others; momenta != 0; momenta = (momenta - 1) & others) {
      if (std::popcount(momenta) < min_vector_size || std::popcount(momenta) > kMaxVectorSize) continue;
      const unsigned candidates = others & ~momenta & one_sign_mask;
      for (unsigned densities = candidates; densities != 0; densities = (densities - 1) & candidates)
        layouts.push_back({energy, densities, momenta});
    }
  }

  /// Consecutive components: a density or the leading partial densities, momenta, and a magnetic field, with the energy
  /// beside one of these runs, or at an end of the field. The indices of the runs skip the energy.
  void add_consecutive_runs(int energy, std::vector<GasLayout>& layouts) const {
    const auto get_mask = [=](int first, int end) {
      const unsigned mask = (1U << end) - (1U << first), lower = mask & ((1U << energy) - 1);
      return lower | (mask - lower) << 1;
    };
    const auto add_vectors = [&](int first_density, int first_momentum) {
      const unsigned densities = get_mask(first_density, first_momentum);
      if (!have_one_sign(densities)) return;
      for (int first_magnetic = first_momentum + min_vector_size; first_magnetic <= first_momentum + kMaxVectorSize;
           ++first_magnetic) {
        for (int end = first_magnetic; end <= first_magnetic + kMaxVectorSize && end < component_count; ++end) {
          const std::array energy_indices{0, first_density, first_momentum, first_magnetic, end, component_count - 1};
          if (std::ranges::count(energy_indices, energy) == 0) continue;
          if (end > first_magnetic && end < first_magnetic + min_vector_size) continue;
          layouts.push_back(
              {energy, densities, get_mask(first_momentum, first_magnetic), get_mask(first_magnetic, end)});
        }
      }
    };
    for (int density = 0; density + 2 < component_count; ++density) {
      add_vectors(density, density + 1);
      if (density > 0) add_vectors(0, density + 1);
    }
  }

  int component_count;
  int min_vector_size;
  unsigned one_sign_mask = 0;
};

/// If the field starts with a gas in the usual order, a momentum of one sign must not count as a density or an energy,
/// which would favor its axis. A further fluid in that order may follow.
void remove_unusual_layouts(std::vector<GasLayout>& layouts) {
  const auto is_ordered = [](const GasLayout& layout) { return layout.momentum_mask >> layout.energy == 0; };
  const auto get_first_density = [](const GasLayout& layout) { return std::countr_zero(layout.density_mask); };
  int first_energy = kMaxGasComponentCount;
  for (const GasLayout& layout : layouts) {
    if (is_ordered(layout) && get_first_density(layout) == 0 && layout.kinetic_factor == 1)
      first_energy = std::min(first_energy, layout.energy);
  }
  if (first_energy == kMaxGasComponentCount) return;
  std::erase_if(layouts, [&](const GasLayout& layout) {
    return !is_ordered(layout) || (get_first_density(layout) > 0 && get_first_density(layout) <= first_energy);
  });
}

}  // namespace

GasEnergies GasLayout::compute_energies(const double* cell, std::ptrdiff_t stride) const {
  const auto sum_terms = [&](unsigned mask, const auto& compute_term) {
    double sum = 0;
    for (; mask != 0; mask &= mask - 1) sum += compute_term(cell[std::countr_zero(mask) * stride]);
    return sum;
  };
  const auto compute_half_square = [](double value) { return 0.5 * value * value; };
  const double density = sum_terms(density_mask, [](double value) { return std::abs(value); });
  const double momentum_term = sum_terms(momentum_mask, compute_half_square);
  return {std::abs(cell[energy * stride]), momentum_term > 0 ? momentum_term / density : 0,
          sum_terms(magnetic_mask, compute_half_square)};
}

std::vector<GasLayout> find_gas_layouts(const FieldSpec& field, const InputView& values, const Box& box) {
  const ScopedTrapMask trap_mask;
  const int component_count = std::min(field.component_count, kMaxGasComponentCount);
  // A part of a vector would favor one axis.
  LayoutSearch search{component_count, std::min(field.dimension_count, component_count - 2)};
  thread_local std::vector<const double*> cells;
  cells.clear();
  box.for_each_index([&](const Index& cell) { cells.push_back(values.get_address(cell)); });
  for (int component = 0; component < component_count; ++component) {
    ValueRange range(0);
    for (const double* cell : cells) range.include_value(cell[component * values.component_stride]);
    if (range.min_value == 0 || range.max_value == 0) search.one_sign_mask |= 1U << component;
  }
  const bool searches_all_orders = component_count <= kMaxUnorderedComponentCount;
  thread_local std::vector<GasLayout> candidates;
  candidates.clear();
  for (int energy = 0; energy < component_count; ++energy) {
    if (!search.have_one_sign(1U << energy)) continue;
    searches_all_orders ? search.add_all_orders(energy, candidates) : search.add_consecutive_runs(energy, candidates);
  }
  std::vector<GasLayout> layouts;
  thread_local std::vector<GasEnergies> energies;
  for (const GasLayout& layout : candidates) {
    energies.clear();
    for (const double* cell : cells) energies.push_back(layout.compute_energies(cell, values.component_stride));
    add_valid_layouts(layout, energies, layouts);
  }
  if (!searches_all_orders) remove_unusual_layouts(layouts);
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
