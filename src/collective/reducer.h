// Global reductions: partial results go up the tree, and results spread to every member.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "base/commit_record.h"
#include "base/partial_reduction.h"
#include "collective/load_exchange.h"
#include "collective/reduction_routes.h"
#include "collective/tree_aggregator.h"
#include "platform/spill_map.h"
#include "transport/messenger.h"

namespace nudge {

struct ResolvedReduction {
  ReductionKey key;
  Lifetime lifetime = Lifetime::kStep;
  Buffer values;  ///< Doubles.
  NUDGE_FIELDS(key, lifetime, values)
};

/// Tokens decide when a reduction is complete. When a node forwards its partial result affects only the speed.
/// In a new epoch a node drops its children's partial results, and reports its own again. Results are kept until no
/// uncommitted step can await them. Those with Lifetime::kStep may be spilled.
class Reducer {
 public:
  struct Callbacks {
    /// True if every activation on this node that can still contribute to the key has done so.
    std::function<bool(ReductionKey)> is_locally_complete;
    /// find_result has more results. Never called from inside add_contribution.
    std::function<void()> on_results;
    /// Before on_results, for a result of kKeepStepRound or kEndRunRound.
    std::function<void(Step)> on_marked_step;
    /// find_result has a result again for which load_result was called.
    std::function<void()> on_load;
    std::function<void(Step step, const std::string& reason)> on_error;
  };

  Reducer(const Platform& platform, Messenger& messenger, SpillFiles& spill_files, std::uint64_t base_resident_bytes,
          Callbacks callbacks);

  /// Before the first view. Loads and plans travel with the first reduction of each step, and its first persistent one.
  void set_load_exchange(LoadExchange& exchange) { load_exchange_ = &exchange; }

  void on_view(const View& view);
  void on_commit(const CommitRecord& commit);

  /// `token` is the contributing patch's at the start of the step. Ignored if the result is known.
  void add_contribution(const Contribution& contribution, const Token& token);
  /// The same for the combined contributions of several patches.
  void add_partial(const PartialReduction& partial);
  /// Call when is_locally_complete may have become true.
  void forward_partials();
  /// True if this node has contributed to a reduction whose result it does not know.
  [[nodiscard]] bool has_open_contributions() const { return !own_reports_.empty(); }
  /// True if some of this node's patches have contributed to `key`, and others have yet to.
  [[nodiscard]] bool is_partly_contributed(ReductionKey key) const {
    const auto found = own_reports_.find(key);
    return found != own_reports_.end() && !found->second.is_reported;
  }
  /// The last step that may start. Ancestors in the tree hold this node's partial results until the slowest node has
  /// contributed, so large ones keep it from running ahead.
  [[nodiscard]] Step find_step_limit() const;
  /// Requires has_open_contributions.
  [[nodiscard]] ReductionKey get_oldest_open_key() const { return own_reports_.begin()->first; }
  /// Null if the result is unknown or spilled.
  [[nodiscard]] const ResolvedReduction* find_result(ReductionKey key) const;
  [[nodiscard]] bool has_result(ReductionKey key) const {
    return results_.contains(key) || step_results_.contains(key);
  }
  /// The number of times that new results have come from the root. Each ends a wait of all nodes.
  [[nodiscard]] std::uint64_t get_broadcast_count() const { return broadcast_count_; }
  /// Of the results with Lifetime::kStep that have no spill file.
  [[nodiscard]] std::uint64_t get_resident_bytes() const { return step_results_.get_unspilled_bytes(); }
  /// Starts to read the result, and returns true, if it is spilled.
  [[nodiscard]] bool load_result(ReductionKey key) { return step_results_.load_value(key); }

 private:
  struct ReportsMessage;
  struct ResultsMessage;
  struct Report {
    PartialReduction partial;
    /// Counts the changes of the members' reports. So of two reports of a subtree, the complete one has the higher.
    std::uint64_t version = 0;
    NUDGE_FIELDS(partial, version)
  };
  struct OwnReport {
    Report report;
    bool is_reported = false;
    std::size_t element_count = 0;
  };
  /// A step, and whether a persistent reduction of it has carried loads.
  using LoadPosition = std::pair<Step, bool>;

  [[nodiscard]] bool is_open(ReductionKey key) const { return key.step > committed_step_ && !has_result(key); }
  /// Calls `add_to_report(Report&, bool is_new)` if the reduction is open.
  template <typename Function>
  void update_own_report(ReductionKey key, std::size_t added_element_count, Function add_to_report);
  /// Returns true if the reduction is one that carries loads.
  static bool advance_load_position(LoadPosition& position, Step step, Lifetime lifetime);
  [[nodiscard]] Report merge_reports(ReductionKey key, const std::map<NodeId, Report>& reports) const;
  void forward_complete_partials();
  void receive_reports(ReportsMessage message);
  /// To the pair above, or on the root's pair, to resolve_complete_reductions.
  void send_reports(const std::vector<ReductionKey>& keys);
  void resolve_complete_reductions(const std::vector<ReductionKey>& keys);
  /// For the root's pair, which decides for all members.
  [[nodiscard]] bool do_mirrors_pay() const;
  [[nodiscard]] bool is_mirrored(const Report& report) const;
  /// Also keeps the links open that the choice needs.
  void set_mirror_use(bool uses_mirrors);
  /// Stores the new results of `message`, and passes them on.
  void spread_results(ResultsMessage message, NodeId source);
  /// Down the tree. Adds this node's plans to `message`.
  void forward_results(ResultsMessage& message, NodeId source);
  void store_result(const ResolvedReduction& result);
  /// Sends the next of `unsent_parts_` to the tree neighbors, whose replies then trigger the next call.
  void send_spilled_results();
  [[nodiscard]] std::vector<NodeId> list_neighbors() const;

  const Platform& platform_;
  Messenger& messenger_;
  Callbacks callbacks_;
  LoadExchange* load_exchange_ = nullptr;
  ReductionRoutes routes_;
  bool uses_mirrors_ = false;  ///< As the last result from the root said.
  Step committed_step_;
  std::map<ReductionKey, OwnReport> own_reports_;
  std::size_t open_element_count_ = 0;  ///< Of all `own_reports_`.
  TreeAggregator<ReductionKey, Report, MessageTraits{Protocol::kReduction, 1}> reports_;
  std::map<ReductionKey, ResolvedReduction> results_;  ///< The persistent ones.
  SpillMap<ReductionKey, ResolvedReduction> step_results_;
  Timer scan_timer_;
  std::deque<std::uint32_t> unsent_parts_;  ///< Of `step_results_`, in this epoch.
  std::size_t missing_reply_count_ = 0;
  LoadPosition reported_load_position_;
  LoadPosition spread_load_position_;
  TimePoint result_time_;  ///< Of the last result from the root.
  Duration mean_result_interval_{};
  std::uint64_t broadcast_count_ = 0;
};

}  // namespace nudge
