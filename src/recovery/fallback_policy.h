// Decides when the run goes back to an older step because records are lost, and to which.
#pragma once

#include "archive/archive_state.h"
#include "collective/tree_request.h"
#include "engine/engine_context.h"
#include "recovery/commit_lookup.h"
#include "recovery/recovery_timeouts.h"

namespace nudge {

/// Once a recovery or a writer has lacked records for RecoveryTimeouts::recomputation_delay, the root walks back
/// through the commits. It lists each step that should be stored, and logs a Rewind to the first complete one. It waits
/// at a step that the archive fails to read. In each epoch of a recomputation it lists the last commit again, and
/// returns to it if its records are back.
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
  /// On the root, after the recovery: the run has stored `step`, so it no longer lacks the records of an earlier one.
  void on_durable_step(Step step);
  /// The sentence that ends the reason of a pause for lost records.
  [[nodiscard]] std::string describe_fallback() const;

 private:
  struct InventoryRequest {
    Step step;
    bool reads_records = false;  ///< Otherwise only their metadata are read.
    NUDGE_FIELDS(step, reads_records)
  };
  struct StepInventory {
    std::vector<RecordSummary> records;  ///< Distinct, by patch.
    bool has_unreadable_record = false;
    std::string archive_read_error;

    void merge_result(const StepInventory& other);
    [[nodiscard]] bool has_digest(const Hash128& digest) const;
    NUDGE_FIELDS(records, has_unreadable_record, archive_read_error)
  };
  using InventoryCallback = std::function<void(StepInventory)>;
  /// `read_error` is empty unless the archive may have the missing records.
  using CheckCallback = std::function<void(bool is_complete, const std::string& read_error)>;

  // On every member.
  void create_inventory(const InventoryRequest& request, const InventoryCallback& callback);
  /// Reads the records from `index` on, up to the first that has no intact copy.
  void read_records(Step step, const std::shared_ptr<StepInventory>& inventory, std::size_t index,
                    const std::function<void()>& callback);

  void begin_search();
  /// `commit` is the last one, or precedes the steps of plan_.
  void try_source(const CommitRecord& commit);
  void continue_before(const CommitRecord& commit);
  /// Continues with the commit of `step`, or with the one before its history gap. `later_step` is the next commit.
  void visit_commit(Step step, Step later_step);
  void add_planned_commit(Step step, Step previous_step);
  /// Calls back in this search only.
  void check_records(const CommitRecord& commit, CheckCallback callback, bool reads_records = false);
  /// Prepends the reductions of the commit of `step` and of earlier ones to `source`, and proposes the Rewind.
  void complete_source(CommitRecord source, Step step);
  void propose_rewind(CommitRecord source);
  void pause_and_retry(const std::string& reason, std::function<void()> retry);
  void cancel_search();

  const EngineContext& context_;
  RecoveryTimeouts timeouts_;
  Lister list_records_;
  TreeRequest<InventoryRequest, StepInventory, MessageTraits{Protocol::kRecovery, 30, Lane::kHalo}> inventory_request_;
  CommitLookup lookup_;
  Timer delay_timer_;
  std::function<void()> retry_;
  Timer retry_timer_{context_.platform.clock, [this] { std::exchange(retry_, nullptr)(); }};
  /// The base step that lacks records, and since when. It outlasts epochs.
  std::optional<std::pair<Step, TimePoint>> loss_;
  bool has_reported_loss_ = false;  ///< In this epoch.
  bool is_searching_ = false;
  bool has_open_request_ = false;  ///< It may be of a canceled search.
  Recomputation plan_;             ///< Its commits are in descending order until it is proposed.
  RetentionState retention_;
  ArchiveState archive_;
};

}  // namespace nudge
