// Chooses the tile size: a lattice of small or large blocks, or one compact range per node.
#pragma once

#include <optional>
#include <vector>

#include "balancing/tile_moves.h"

namespace nudge {

/// The share of a node's surplus under `map` that loans cannot remove.
[[nodiscard]] inline double estimate_unlendable_share(const Survey& survey, const TileMap& map) {
  if (survey.task_seconds <= 0) return 1;
  return (map.is_compact() ? survey.unlendable_seconds : survey.marginal_loan_seconds) / survey.task_seconds;
}

/// The elapsed time of a step in which loans remove all but `unlendable_share` of the busiest node's surplus.
[[nodiscard]] inline double estimate_step_seconds(double mean_seconds, double max_seconds, double unlendable_share) {
  return mean_seconds + unlendable_share * (max_seconds - mean_seconds);
}

[[nodiscard]] std::string describe_layout(const TileMap& map);

/// Sums the time that each other layout would have saved, and changes to one once that exceeds the cost of the change.
/// Each change doubles the threshold, so layouts cannot alternate.
class LayoutSelector {
 public:
  struct Observation {
    const Survey& survey;
    const std::vector<MoveProblem::Node>& nodes;
    double step_count = 1;  ///< Since the previous observation.
    /// Per step under the current map, with the cost of its moves.
    double step_seconds = 0;
    double min_imbalance = 1;  ///< The busiest node's load over the mean that noise causes under any layout.
    /// Of `nodes`, from list_owner_shares. The layouts of the survey are those of the constructor's shares.
    const std::vector<NodeId>& shares;
  };

  /// `shares` is from list_owner_shares.
  LayoutSelector(const Application& application, const std::vector<NodeId>& shares);

  [[nodiscard]] const std::vector<Lattice>& get_lattices() const { return lattices_; }
  /// Returns the map to change to, if any.
  [[nodiscard]] std::optional<TileMap> add_observation(const Observation& observation, const TileMap& map);

 private:
  /// The busiest node's load over the mean, if ranges that were cut for the previous loads get the new `seconds`.
  [[nodiscard]] double estimate_compact_imbalance(const std::vector<float>& seconds, double mean_seconds,
                                                  double step_count);
  /// Cuts ranges of equal loads, as far as the loads of the ranges with equal patch counts show them.
  [[nodiscard]] TileMap create_balanced_ranges(const Observation& observation) const;

  const Application& application_;
  std::size_t share_count_;
  std::vector<Lattice> lattices_;
  Layouts layouts_;
  std::vector<double> saved_seconds_;          ///< By layout.
  std::vector<double> previous_range_shares_;  ///< Of the compact layout, relative to the mean.
  double threshold_factor_ = 1;
};

}  // namespace nudge
