// Global reductions: partial results go up the tree, and results spread to every member.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "base/commit_record.h"
#include "base/partial_reduction.h"
#include "collective/predicted_load.h"
#include "collective/tree.h"
#include "transport/messenger.h"

namespace nudge {

struct ResolvedReduction {
  ReductionKey key;
  Lifetime lifetime = Lifetime::kStep;
  Buffer values;  ///< Doubles.
  NUDGE_FIELDS(key, lifetime, values)
};

/// Tokens decide when a reduction is complete. When a node forwards its partial result affects only the speed.
/// Partial results are dropped in a new epoch, and the holders contribute again. Results are kept until no uncommitted
/// step can await them.
class Reducer {
 public:
  struct Callbacks {
    /// True if every activation on this node that can still contribute to the key has done so.
    std::function<bool(ReductionKey)> is_locally_complete;
    /// find_result has more results. Never called from inside add_contribution.
    std::function<void()> on_results;
    std::function<void(Step step, const std::string& reason)> on_error;
    /// The members' loads travel with the first reduction of each step, and with its first persistent one.
    std::function<PredictedLoad()> predict_load;
    /// `loads` is by rank. Called before on_results.
    std::function<void(const std::vector<PredictedLoad>& loads)> on_loads;
  };

  Reducer(const Platform& platform, Messenger& messenger, Callbacks callbacks);

  void on_view(const View& view);
  void on_commit(const CommitRecord& commit);

  /// `token` is the contributing patch's at the start of the step. Ignored if the result is known.
  void add_contribution(const Contribution& contribution, const Token& token);
  /// Call when is_locally_complete may have become true.
  void forward_partials();
  [[nodiscard]] const ResolvedReduction* find_result(ReductionKey key) const;

 private:
  struct OpenReduction {
    std::optional<PartialReduction> unsent;  ///< On the root, everything received.
    std::set<NodeId> reported_children;
    TimePoint unsent_since;
  };
  /// A step, and whether a persistent reduction of it has carried loads.
  using LoadPosition = std::pair<Step, bool>;

  template <typename Update>
  void update_partial(ReductionKey key, const PartialReduction& prototype, Update update);
  /// Returns when `reduction`'s unsent part is due.
  [[nodiscard]] TimePoint get_send_time(const OpenReduction& reduction) const;
  /// Returns true if the reduction is one that carries loads.
  bool advance_load_position(ReductionKey key, Lifetime lifetime);
  void add_loads(const RankedLoads& loads);
  void resolve_complete_reductions();
  /// Stores the new ones of `results`, and passes them to every tree neighbor except `source`.
  void spread_results(std::vector<ResolvedReduction> results, std::vector<PredictedLoad> loads, NodeId source);
  void store_result(const ResolvedReduction& result);

  const Platform& platform_;
  Messenger& messenger_;
  Callbacks callbacks_;
  TreePosition tree_;
  Step committed_step_;
  std::map<ReductionKey, OpenReduction> open_reductions_;
  std::map<ReductionKey, ResolvedReduction> results_;
  /// The children that took part in the last reduction. A subtree without patches is not waited for.
  std::set<NodeId> expected_children_;
  LoadPosition load_position_;
  RankedLoads unsent_loads_;
  /// On the root, by rank: the newest load, and the step of load_position_ at its arrival.
  std::vector<std::pair<PredictedLoad, Step>> loads_;
  Timer forward_timer_;
};

}  // namespace nudge
