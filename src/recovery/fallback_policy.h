// Decides when the run goes back to an older step because records are lost, and to which.
#pragma once

#include "archive/archive_state.h"
#include "collective/tree_request.h"
#include "engine/engine_context.h"
#include "recovery/commit_lookup.h"
#include "recovery/recovery_timeouts.h"

namespace nudge {

/// Once a recovery has lacked records for RecoveryTimeouts::recomputation_delay, the root walks back through the
/// commits. It lists each step that should be stored, and logs a Rewind to the first complete one. In each epoch of a
/// recomputation it lists the last commit again, and returns to it if its records are back.
class FallbackPolicy {
 public:
  /// Passes this member's part of the records of a committed step. A new epoch may cancel the callback.
  using Lister = std::function<void(Step, std::function<void(std::vector<RecordSummary>)>)>;

  /// `tree` must stay valid.
  FallbackPolicy(const EngineContext& context, const TreePosition& tree, const RecoveryTimeouts& timeouts,
                 Lister list_records);

  void on_view();
  /// On the root, also repeatedly. `is_unreadable` says that the records of `base_step` were listed, and one of them
  /// has no intact copy.
  void report_loss(Step base_step, bool is_unreadable);
  /// On the root.
  void on_recovery_complete();
  /// The sentence that ends the reason of a pause for lost records.
  [[nodiscard]] std::string describe_fallback() const;

 private:
  /// Distinct records, by patch.
  struct StepInventory {
    std::vector<RecordSummary> records;

    void merge_result(const StepInventory& other);
    NUDGE_FIELDS(records)
  };

  void begin_search();
  /// `commit` is the last one, or precedes the steps of plan_.
  void try_source(const CommitRecord& commit);
  void continue_before(const CommitRecord& commit);
  /// Calls back in this search only.
  void check_records(const CommitRecord& commit, std::function<void(bool is_complete)> callback);
  /// Prepends the reductions of the commit of `step` and of earlier ones to `source`, and proposes the Rewind.
  void complete_source(CommitRecord source, Step step);
  void propose_rewind(CommitRecord source);
  void cancel_search();
  [[nodiscard]] bool is_unreadable(Step step) const { return std::ranges::count(plan_.unreadable_steps, step) > 0; }

  const EngineContext& context_;
  RecoveryTimeouts timeouts_;
  TreeRequest<Step, StepInventory, MessageTraits{Protocol::kRecovery, 30, Lane::kHalo}> inventory_request_;
  CommitLookup lookup_;
  Timer delay_timer_;
  /// The base step that lacks records, and since when. It outlasts epochs.
  std::optional<std::pair<Step, TimePoint>> loss_;
  bool has_reported_loss_ = false;  ///< In this epoch.
  bool is_searching_ = false;
  Recomputation plan_;  ///< Its commits are in descending order until it is proposed.
  RetentionState retention_;
  ArchiveState archive_;
};

}  // namespace nudge
