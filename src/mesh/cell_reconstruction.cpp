#include "mesh/cell_reconstruction.h"

#include <cmath>
#include <optional>
#include <vector>

namespace nudge::mesh {
namespace {

/// Relative variations of a component below this are noise. So is a component this much smaller than the next larger.
constexpr double kNoiseRatio = 1e-13;
/// The relative rounding error of a bound. Without it, the extrema of u and 1 - u would need different slopes.
constexpr double kBoundTolerance = 0x1p-49;
/// The ratios of the relative roughness above which a component that changes sign, or any component, is limited apart
/// from smoother ones. A term of the energy of a gas makes that rough too, unless the term is small.
constexpr double kMinSignedRoughnessRatio = 8;
constexpr double kMinRoughnessRatio = 50;

/// A factor that only kBoundTolerance keeps above 0 would leave slopes whose ratios then scale those along other axes.
double round_factor(double factor) { return factor < 1e-9 ? 0 : factor; }

struct CoupledComponent {
  CellReconstruction* cell;
  double magnitude;

  [[nodiscard]] ValueRange widen_range(ValueRange range) const {
    range.min_value -= kBoundTolerance * magnitude;
    range.max_value += kBoundTolerance * magnitude;
    return range;
  }
  /// True if only the tolerance of its bounds has left it `terms`. Their rounding errors must not scale the others.
  [[nodiscard]] bool are_negligible(const std::array<double, 3>& terms) const {
    return std::abs(terms[0]) + std::abs(terms[1]) + std::abs(terms[2]) <= 4 * kBoundTolerance * magnitude;
  }
};

using ComponentGroup = std::span<const CoupledComponent>;
using DifferenceMember = std::array<NeighborDifferences, 3> CellReconstruction::*;

/// Slopes along other axes widen the range. Otherwise the rounding errors of a component that hardly varies along this
/// axis would decide the slopes of all components.
ValueRange get_slope_range(const CellReconstruction& cell, int slot) {
  const double margin =
      0.25 * std::max(std::abs(cell.max_slopes[(slot + 1) % 3]), std::abs(cell.max_slopes[(slot + 2) % 3]));
  ValueRange range(cell.max_slopes[slot]);
  range.include_value(margin);
  range.include_value(-margin);
  return range;
}

/// A `bias` of 0 gives the central slope, and -1 or 1 the one-sided slope toward the lower or upper neighbor.
double compute_biased_slope(const NeighborDifferences& differences, double bias) {
  return 0.125 * ((differences[0] + differences[1]) + bias * (differences[1] - differences[0]));
}

/// The smallest bias that limits the slopes of all components. Every bias is exact for linear data, so the extremum of
/// one component leaves the others second order, where a common factor would remove their slopes.
std::optional<double> find_common_bias(ComponentGroup group, DifferenceMember member, int slot) {
  // An extrapolated difference can have the sign of the other one although the slope must be 0.
  double min_bias = -2, max_bias = 2;
  for (const CoupledComponent& component : group) {
    const NeighborDifferences& differences = (component.cell->*member)[slot];
    const ValueRange range = component.widen_range(get_slope_range(*component.cell, slot));
    const double central = compute_biased_slope(differences, 0), rate = 0.125 * (differences[1] - differences[0]);
    if (rate == 0) {
      if (range.clamp_value(central) != central) return std::nullopt;
      continue;
    }
    const double first = (range.min_value - central) / rate, second = (range.max_value - central) / rate;
    min_bias = std::max(min_bias, std::min(first, second));
    max_bias = std::min(max_bias, std::max(first, second));
  }
  if (!(min_bias <= max_bias)) return std::nullopt;
  return std::clamp(0.0, min_bias, max_bias);
}

/// Limits the slopes of all of `group` if one bias can. Otherwise only those of `critical`, which is a part of it.
void limit_group_slopes(ComponentGroup group, ComponentGroup critical, int slot) {
  const auto set_slopes = [&](ComponentGroup limited, DifferenceMember member, double bias, double factor) {
    for (const auto& [cell, magnitude] : group)
      cell->slopes[slot] = factor * compute_biased_slope((cell->*member)[slot], bias);
    for (const auto& [cell, magnitude] : limited)
      cell->slopes[slot] = get_slope_range(*cell, slot).clamp_value(cell->slopes[slot]);
  };
  for (const ComponentGroup limited : {group, critical}) {
    for (const DifferenceMember member : {&CellReconstruction::differences, &CellReconstruction::wall_differences}) {
      if (const auto bias = find_common_bias(limited, member, slot)) return set_slopes(limited, member, *bias, 1);
    }
  }
  double factor = 1;
  for (const CoupledComponent& component : critical) {
    const double slope = compute_biased_slope(component.cell->differences[slot], 0);
    const ValueRange range = component.widen_range(get_slope_range(*component.cell, slot));
    factor = std::min(factor, range.compute_scale(0, slope, slope));
  }
  set_slopes(critical, &CellReconstruction::differences, 0, round_factor(factor));
}

/// True if central slopes would take a child out of the bounds. An extremum along one axis alone usually does not.
bool is_critical(const CoupledComponent& component, int slot_count) {
  const CellReconstruction& cell = *component.cell;
  double max_change = 0;
  for (int slot = 0; slot < slot_count; ++slot) max_change += std::abs(compute_biased_slope(cell.differences[slot], 0));
  return component.widen_range(cell.bounds).compute_scale(cell.center, -max_change, max_change) < 1;
}

/// Takes what a component's slopes exceed its bounds mostly from its steepest axis, so that the other components keep
/// their slopes along the other axes.
void reduce_steepest_slopes(ComponentGroup group, int slot_count) {
  std::array<double, 3> factors{1, 1, 1};
  for (const CoupledComponent& component : group) {
    const CellReconstruction& cell = *component.cell;
    const ValueRange bounds = component.widen_range(cell.bounds);
    const double max_change = std::abs(cell.slopes[0]) + std::abs(cell.slopes[1]) + std::abs(cell.slopes[2]);
    const double excess_share = 1 - bounds.compute_scale(cell.center, -max_change, max_change);
    if (excess_share == 0 || component.are_negligible(cell.slopes)) continue;
    std::array<double, 3> shares{};
    for (int slot = 0; slot < slot_count; ++slot) shares[slot] = std::abs(cell.slopes[slot]) / max_change;
    const double square_sum = shares[0] * shares[0] + shares[1] * shares[1] + shares[2] * shares[2];
    for (int slot = 0; slot < slot_count; ++slot) {
      factors[slot] = std::clamp(1 - excess_share * shares[slot] / square_sum, 0.0, factors[slot]);
    }
  }
  for (const CoupledComponent& component : group) {
    for (int slot = 0; slot < slot_count; ++slot) component.cell->slopes[slot] *= round_factor(factors[slot]);
  }
}

/// Scales `terms` of all components by the largest factor that keeps the children within their bounds.
/// split_changes(cell) returns the changes that stay, and those that are proportional to `terms`.
template <typename Function>
void scale_group_terms(ComponentGroup group, std::array<double, 3> CellReconstruction::*terms, int child_count,
                       const Function& split_changes) {
  double factor = 1;
  for (const CoupledComponent& component : group) {
    if (component.are_negligible(component.cell->*terms)) continue;
    const ValueRange bounds = component.widen_range(component.cell->bounds);
    const auto [fixed, scaled] = split_changes(*component.cell);
    for (int child = 0; child < child_count; ++child) {
      const double start = bounds.clamp_value(component.cell->center + fixed[child]);
      factor = std::min(factor, bounds.compute_scale(start, scaled[child], scaled[child]));
    }
  }
  for (const CoupledComponent& component : group) {
    for (double& term : component.cell->*terms) term *= round_factor(factor);
  }
}

/// The mixed terms yield first, because they exceed the bounds at every smooth extremum.
void limit_group(std::span<CoupledComponent> group, int slot_count, const ChildWeights* weights) {
  const auto others = std::ranges::partition(
      group, [=](const CoupledComponent& component) { return is_critical(component, slot_count); });
  const ComponentGroup critical = group.first(group.size() - others.size());
  for (int slot = 0; slot < slot_count; ++slot) limit_group_slopes(group, critical, slot);
  reduce_steepest_slopes(group, slot_count);
  const int child_count = 1 << slot_count;
  scale_group_terms(group, &CellReconstruction::slopes, child_count, [&](const CellReconstruction& cell) {
    return std::pair{ChildValues{}, compute_child_changes(cell.slopes, {}, child_count, weights)};
  });
  scale_group_terms(group, &CellReconstruction::cross, child_count, [&](const CellReconstruction& cell) {
    return std::pair{compute_child_changes(cell.slopes, {}, child_count, weights),
                     compute_child_changes({}, cell.cross, child_count, weights)};
  });
}

/// A component with its own limiter's result, and what decides whether it can return to that.
struct RankedComponent {
  CoupledComponent component;
  CellReconstruction separate;
  double roughness = compute_roughness(separate);
  ComponentTraits traits;

  [[nodiscard]] double get_relative_roughness() const { return roughness / component.magnitude; }
  /// True if the common limiter has changed a slope by more than second-order terms can.
  [[nodiscard]] bool is_flattened() const {
    return !std::ranges::equal(component.cell->slopes, separate.slopes,
                               [this](double common, double own) { return std::abs(common - own) <= roughness; });
  }
};

/// Limits `components` again, with the uncorrelated ones alone, and other independent ones apart from all that are much
/// smoother.
void limit_by_roughness(std::vector<RankedComponent>& components, int slot_count, const ChildWeights* weights) {
  double max_unsigned_roughness = 0;
  for (const RankedComponent& ranked : components) {
    *ranked.component.cell = ranked.separate;
    if (!ranked.traits.changes_sign)
      max_unsigned_roughness = std::max(max_unsigned_roughness, ranked.get_relative_roughness());
  }
  std::erase_if(components, [=](const RankedComponent& ranked) {
    if (ranked.traits.is_uncorrelated) return true;
    return ranked.traits.changes_sign && ranked.traits.is_independent() &&
           ranked.get_relative_roughness() >= kMinSignedRoughnessRatio * max_unsigned_roughness;
  });
  std::ranges::sort(components, std::greater{}, &RankedComponent::get_relative_roughness);
  thread_local std::vector<CoupledComponent> group;
  group.clear();
  bool are_independent = true;
  for (auto ranked = components.begin(); ranked != components.end(); ++ranked) {
    group.push_back(ranked->component);
    are_independent = are_independent && ranked->traits.is_independent();
    const bool is_group_end =
        ranked + 1 == components.end() ||
        (are_independent && ranked->get_relative_roughness() > kMinRoughnessRatio * ranked[1].get_relative_roughness());
    if (!is_group_end) continue;
    if (group.size() > 1) limit_group(group, slot_count, weights);
    group.clear();
  }
}

}  // namespace

double compute_roughness(const CellReconstruction& cell) {
  double roughness = 0;
  for (const auto [lower, upper] : cell.differences) roughness = std::max(roughness, std::abs(upper - lower));
  for (const double term : cell.cross) roughness = std::max(roughness, 16 * std::abs(term));
  return roughness;
}

bool limit_components_together(std::span<CellReconstruction> components, int slot_count, const ChildWeights* weights,
                               std::span<const ComponentTraits> traits) {
  bool has_own_limiter = false;
  const auto limit_similar_magnitudes = [&](std::span<CoupledComponent> group) {
    const auto is_uncorrelated = [&](const CoupledComponent& component) {
      return !traits.empty() && traits[component.cell - components.data()].is_uncorrelated;
    };
    if (std::ranges::all_of(group, is_uncorrelated)) {
      has_own_limiter = true;
      return;
    }
    thread_local std::vector<RankedComponent> ranked;
    ranked.clear();
    for (const CoupledComponent& component : group) ranked.push_back({component, *component.cell});
    limit_group(group, slot_count, weights);
    if (std::ranges::none_of(ranked, &RankedComponent::is_flattened)) return;
    if (std::ranges::none_of(traits, &ComponentTraits::is_independent)) return;
    thread_local std::vector<CellReconstruction> common;
    common.assign(components.begin(), components.end());
    for (RankedComponent& entry : ranked) entry.traits = traits[entry.component.cell - components.data()];
    limit_by_roughness(ranked, slot_count, weights);
    // A momentum must not keep its slope beside a flat energy.
    if (std::ranges::none_of(ranked, &RankedComponent::is_flattened)) {
      has_own_limiter = true;
    } else {
      std::ranges::copy(common, components.begin());
    }
  };
  thread_local std::vector<CoupledComponent> coupled;
  coupled.clear();
  for (CellReconstruction& cell : components) {
    // Mixed terms and extrapolated differences come from cells that are not among the bounds.
    double variation = cell.bounds.get_width();
    for (int slot = 0; slot < slot_count; ++slot) {
      variation = std::max({variation, std::abs(cell.cross[slot]), std::abs(cell.differences[slot][0]),
                            std::abs(cell.differences[slot][1])});
    }
    const double magnitude = std::max(cell.bounds.get_magnitude(), variation);
    // The comparison also excludes NaNs and infinities.
    if (variation > kNoiseRatio * magnitude) coupled.push_back({&cell, magnitude});
  }
  // Small components form groups of their own, because they can also be related quantities in another unit.
  std::ranges::sort(coupled, {}, &CoupledComponent::magnitude);
  for (std::size_t first = 0, end = 1; end <= coupled.size(); ++end) {
    if (end < coupled.size() && coupled[end - 1].magnitude >= kNoiseRatio * coupled[end].magnitude) continue;
    if (end - first > 1) limit_similar_magnitudes(std::span(coupled).subspan(first, end - first));
    first = end;
  }
  return has_own_limiter;
}

}  // namespace nudge::mesh
