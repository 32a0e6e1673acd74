// Predicts the time of a phase from the stalls of the nodes that work in it. It has no state and does no I/O.
//
// A phase lasts from one global wait to the next. It takes its time without stalls, plus the largest sum of stalls that
// any node has in it.
#pragma once

#include <array>
#include <set>
#include <vector>

#include "health/stall_histogram.h"

namespace nudge {

/// Stalls per second, by the buckets of StallHistogram.
struct StallRates {
  std::array<double, StallHistogram::kBucketCount> values{};

  void add_histogram(const StallHistogram& histogram, double weight);
  [[nodiscard]] double compute_stalled_fraction() const;
};

/// A node that may get work or not.
struct CandidateNode {
  NodeId id;
  StallRates rates;
  double worker_count = 1;
  bool has_work = true;
};

struct PhaseModelInput {
  double phase_seconds = 0;  ///< As measured.
  double idle_fraction = 0;  ///< Of the median node. The stalls cannot have cost more.
  /// The nodes that keep their work: their mean rates, their number, and the sum of their workers.
  StallRates ordinary_rates;
  double ordinary_node_count = 0;
  double ordinary_worker_count = 0;
  std::vector<CandidateNode> candidates;
  std::size_t max_late_count = 0;  ///< Of the candidates.
};

struct PhasePrediction {
  std::set<NodeId> late_nodes;  ///< The candidates that get no work.
  double phase_seconds = 0;     ///< Without them.
  double stall_seconds = 0;     ///< The part of the measured phase that waits for stalls.
};

/// Returns the set of candidates without which a phase is shortest.
[[nodiscard]] PhasePrediction minimize_phase_time(const PhaseModelInput& input);

}  // namespace nudge
