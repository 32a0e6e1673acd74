#include "balancing/layout_selector.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace nudge {
namespace {

/// With fewer blocks per node, a lattice spreads a flare no better than a compact map does.
constexpr std::uint64_t kMinBlocksPerNode = 8;
constexpr std::size_t kMaxLatticeCount = 3;
/// Savings fade over this many steps, so a layout is remembered to have failed on an earlier flare.
constexpr double kMemoryStepCount = 100;
/// The estimates are not exact, so a layout must also have saved this many steps.
constexpr double kMinSavedStepCount = 0.5;
/// Of the threshold, so that one change of the load, and the moves after it, do not change the layout.
constexpr double kMaxObservationShare = 0.45;
/// From the step that shows a change of the load to the first step with new ranges.
constexpr double kReactionStepCount = 2;
/// A node has about this many halo peers per dimension under any of the layouts.
constexpr double kPeersPerDimension = 4;

std::vector<Lattice> list_lattices(const TilePosition& grid, std::uint64_t node_count) {
  std::vector<Lattice> lattices;
  for (std::uint64_t block_side = 1; lattices.size() < kMaxLatticeCount; block_side *= 2) {
    std::uint64_t block_count = 1;
    for (const std::uint64_t side : grid) block_count *= (side + block_side - 1) / block_side;
    if (block_side > 1 && block_count < kMinBlocksPerNode * node_count) break;
    lattices.push_back(choose_lattice(grid, node_count, block_side));
  }
  return lattices;
}

}  // namespace

std::string describe_layout(const TileMap& map) {
  return map.is_compact() ? "one range of patches per node"
                          : fmt::format("a lattice with block side {}", map.get_lattice().block_side);
}

LayoutSelector::LayoutSelector(const Application& application, const std::vector<NodeId>& shares)
    : application_(application),
      share_count_(shares.size()),
      lattices_(list_lattices(application.get_tile_grid(), shares.size())),
      layouts_(application, shares, lattices_),
      saved_seconds_(layouts_.maps.size()) {}

std::optional<TileMap> LayoutSelector::add_observation(const Observation& observation, const TileMap& map) {
  const auto& [survey, nodes, step_count, step_seconds, min_imbalance, shares] = observation;
  if (survey.layouts.size() != layouts_.maps.size() || survey.task_seconds <= 0) return std::nullopt;
  const auto node_count = static_cast<double>(nodes.size());
  const double regular_peer_count = node_count * kPeersPerDimension * count_dimensions(application_.get_tile_grid());
  const double message_seconds =
      survey.message_seconds / node_count *
      (map.is_compact() ? 1 : std::min(regular_peer_count / std::max(survey.peer_count, 1.0), 1.0));

  // Without the late nodes and the spares, each owner has more than the survey shows, and a lattice has other residues.
  const double share_ratio = static_cast<double>(share_count_) / static_cast<double>(shares.size());
  const double min_migration_seconds =
      shares.size() == share_count_
          ? 0
          : std::ranges::max(survey.layouts, {}, &LayoutLoad::migration_seconds).migration_seconds;

  double total_speed = 0;
  for (const MoveProblem::Node& node : nodes) total_speed += 1 / node.time_factor;
  std::optional<std::size_t> best_index;
  double best_gain_seconds = 0;
  for (std::size_t index = 0; index < layouts_.maps.size(); ++index) {
    const std::vector<float>& seconds = survey.layouts[index].sampled_seconds;
    const double mean_seconds = survey.layouts[index].seconds / total_speed;
    double max_seconds = 0;
    for (std::size_t sample = 0; sample < seconds.size(); ++sample) {
      max_seconds = std::max(max_seconds,
                             share_ratio * seconds[sample] * nodes[sample * nodes.size() / seconds.size()].time_factor);
    }
    if (layouts_.maps[index].is_compact()) {
      max_seconds = mean_seconds * estimate_compact_imbalance(
                                       seconds, survey.layouts[index].seconds / node_count / share_ratio, step_count);
    }
    if (layouts_.maps[index].is_compact() ? map.is_compact() : layouts_.maps[index] == map) continue;
    max_seconds = std::max(max_seconds, min_imbalance * mean_seconds);

    const double saving_seconds =
        step_seconds - message_seconds -
        estimate_step_seconds(mean_seconds, max_seconds, estimate_unlendable_share(survey, layouts_.maps[index]));
    const double decay = std::exp(-std::min(step_count / kMemoryStepCount, 0.5));
    const double threshold_seconds =
        threshold_factor_ * (std::max(survey.layouts[index].migration_seconds, min_migration_seconds) / node_count +
                             kMinSavedStepCount * step_seconds);
    saved_seconds_[index] =
        decay * saved_seconds_[index] + std::min(step_count * saving_seconds, kMaxObservationShare * threshold_seconds);
    const double gain_seconds = saved_seconds_[index] - threshold_seconds;
    if (gain_seconds <= best_gain_seconds || saving_seconds <= 0) continue;
    best_gain_seconds = gain_seconds;
    best_index = index;
  }
  if (!best_index) return std::nullopt;
  threshold_factor_ *= 2;
  const double best_saved_seconds = saved_seconds_[*best_index];
  for (double& seconds : saved_seconds_) seconds = std::min(seconds - best_saved_seconds, 0.0);
  const TileMap& layout = layouts_.maps[*best_index];
  if (layout.is_compact()) return create_balanced_ranges(observation);
  return TileMap(choose_lattice(application_.get_tile_grid(), shares.size(), layout.get_lattice().block_side), shares);
}

double LayoutSelector::estimate_compact_imbalance(const std::vector<float>& seconds, double mean_seconds,
                                                  double step_count) {
  previous_range_shares_.resize(seconds.size(), 1);
  double max_ratio = 1;
  for (std::size_t rank = 0; rank < seconds.size(); ++rank) {
    const double share = seconds[rank] / mean_seconds / layouts_.sample_weights[rank];
    const double previous_share = std::exchange(previous_range_shares_[rank], share);
    if (previous_share > 0) max_ratio = std::max(max_ratio, share / previous_share);
  }
  return 1 + (max_ratio - 1) * std::min(kReactionStepCount / step_count, 1.0);
}

TileMap LayoutSelector::create_balanced_ranges(const Observation& observation) const {
  constexpr std::uint64_t kPartsPerRange = 16;
  MoveProblem problem{observation.nodes};
  const std::vector<float>& seconds = observation.survey.layouts.front().sampled_seconds;
  for (MoveProblem::Node& node : problem.nodes) node.seconds = 0;
  const std::uint64_t part_count = kPartsPerRange * problem.nodes.size();
  const std::vector<double>& weights = layouts_.sample_weights;
  std::vector<double> weight_sums(weights.size());
  std::partial_sum(weights.begin(), weights.end(), weight_sums.begin());
  for (std::uint64_t part = 0; part < part_count; ++part) {
    const PatchId first = application_.get_initial_patch_id(application_.get_initial_patch_count() * part / part_count);
    const double weight_sum = weight_sums.back() * (static_cast<double>(part) + 0.5) / static_cast<double>(part_count);
    const std::size_t sample = std::ranges::upper_bound(weight_sums, weight_sum) - weight_sums.begin();
    problem.tiles.push_back(
        {{first, first}, {}, static_cast<float>(seconds[sample] / weights[sample] / kPartsPerRange)});
  }
  return cut_ranges(std::move(problem)).map;
}

}  // namespace nudge
