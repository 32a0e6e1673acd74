// On the tree root: selects the members whose stalls cost more than their work gains. It does no I/O.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "collective/view.h"
#include "health/phase_model.h"
#include "health/wait_meter.h"

namespace nudge {

struct LateNodeDecision {
  std::set<NodeId> late_nodes;
  std::string explanation;  ///< For the log.
};

class LateNodeSelector {
 public:
  /// `late_nodes` is the set that the cluster uses. It may come from another root.
  void on_view(const ViewPointer& view, std::set<NodeId> late_nodes);
  /// `phase_count` phases have ended in the round. Returns a decision if the set of late nodes changes.
  [[nodiscard]] std::optional<LateNodeDecision> add_round(const std::map<NodeId, WaitSample>& samples, double seconds,
                                                          double phase_count);
  [[nodiscard]] const std::set<NodeId>& get_late_nodes() const { return late_nodes_; }
  /// Whether the stalls of `node`, multiplied by `weight`, stood out in the last round.
  [[nodiscard]] bool has_outlier_stalls(NodeId node, double weight = 1) const;
  [[nodiscard]] double get_stalled_fraction(NodeId node) const {
    return nodes_.at(node).stalls.compute_stalled_fraction();
  }

 private:
  /// Of the stalls of an outlier with work. The selection favors members with an exceptional stall, so the conservative
  /// estimate omits the longest.
  enum class Estimate : std::uint8_t { kConservative, kUnbiased };
  struct PhaseTotals {
    double seconds = 0;
    double idle_seconds = 0;  ///< Of the median node.
    double phase_count = 0;

    PhaseTotals& operator+=(const PhaseTotals& other) {
      return *this = {seconds + other.seconds, idle_seconds + other.idle_seconds, phase_count + other.phase_count};
    }
  };
  struct NodeState {
    StallHistogram stalls;
    std::int64_t sample_round = 0;
    std::int64_t change_round = 0;     ///< When it last became late, or ceased to be.
    std::int64_t min_round_count = 0;  ///< For which it stays late. Zero if it has never been.
  };

  [[nodiscard]] bool has_work(const Member& member) const;
  void record_round(const std::map<NodeId, WaitSample>& samples, double seconds, double phase_count);
  /// Of the fewest recent rounds that give a reliable phase time, if there are enough.
  [[nodiscard]] std::optional<PhaseTotals> sum_recent_rounds() const;
  void update_typical_stalls();
  void find_outliers();
  [[nodiscard]] PhaseModelInput build_model_input(const PhaseTotals& totals, Estimate estimate) const;
  /// The members that may be late, beside those that are degraded.
  [[nodiscard]] std::size_t get_max_late_count() const;
  [[nodiscard]] bool has_too_many_late_nodes() const;
  [[nodiscard]] LateNodeDecision apply_best_set(const PhaseModelInput& input);
  void mark_late(NodeId node);

  ViewPointer view_;
  std::int64_t round_ = 0;
  std::deque<PhaseTotals> rounds_;  ///< Since the last change, the newest first.
  std::map<NodeId, NodeState> nodes_;
  double typical_fraction_ = 0;  ///< The mean stalled fraction of the calmer two thirds of the members.
  double typical_variance_ = 0;  ///< Of their stalled fraction of one second.
  std::set<NodeId> outliers_;    ///< With the weight of a late member.
  std::set<NodeId> late_nodes_;
  double forgone_seconds_ = 0;  ///< What the best set would have saved in the rounds since it was the current one.
};

}  // namespace nudge
