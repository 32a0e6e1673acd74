#include "solvers/line_batch.h"

namespace nudge::mesh {
namespace {

/// Each round solves all systems with fixed factors, so their results have the linear relations of their sources. If
/// one has left its range, the next round has smaller factors at the faces that caused it, and later factors of 0.
constexpr int kScalingRoundCount = 3;
/// A smaller slope changes the solution, so a factor that just suffices would need another round.
constexpr double kFactorMargin = 0.9;
/// This round has no slopes, so it cannot leave a range.
constexpr int kLastRound = 8;

}  // namespace

std::vector<std::vector<double>> solve_line_batch(std::span<const std::string_view> names, const Topology& topology,
                                                  const PatchGrid& grid, OuterCoupling coupling,
                                                  std::span<const GatheredRecord> records, LineScheme scheme) {
  std::vector<double> factors;
  for (int round = 0;; ++round) {
    if (round == kLastRound) scheme = {LevelInterpolation::kConstant, scheme.min_relative_pivot};
    std::vector<GatheredRecord> unread_records(records.begin(), records.end());
    std::vector<std::vector<double>> replies;
    std::vector<double> ratios;
    for (const std::string_view name : names) {
      LineSolution solution = solve_line_system(name, topology, grid, coupling, unread_records, scheme);
      replies.push_back(std::move(solution.replies));
      ratios.resize(std::max(ratios.size(), solution.slope_ratios.size()), 1);
      for (std::size_t face = 0; face < solution.slope_ratios.size(); ++face) {
        ratios[face] = std::min(ratios[face], solution.slope_ratios[face]);
      }
    }
    if (std::ranges::all_of(ratios, [](double ratio) { return ratio == 1; })) return replies;
    factors.resize(ratios.size(), 1);
    for (std::size_t face = 0; face < ratios.size(); ++face) {
      if (ratios[face] < 1) factors[face] *= round < kScalingRoundCount ? kFactorMargin * ratios[face] : 0;
    }
    scheme.slope_factors = factors;
  }
}

}  // namespace nudge::mesh
