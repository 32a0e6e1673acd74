// At the start of each epoch, gives every tile an owner among the members, and restarts the lost activations.
#pragma once

#include <functional>
#include <map>
#include <variant>
#include <vector>

#include "collective/tree_request.h"
#include "membership/voter_protection.h"
#include "recovery/rerun_loader.h"

namespace nudge {

/// The members report their tables, and the records whose writers have left, up the tree. The root sends the new table
/// down. Each owner then orders a re-run of the activations that it lacks, and the root checks the tokens and the
/// digest. Starting a run and resuming one are the cases in which nothing is held. Survivors go on computing
/// throughout. Before the first commit the root first proposes its table: the owners create their initial patches,
/// and the root finds other owners for those that exceed a memory budget.
class RecoveryCoordinator {
 public:
  struct Callbacks {
    /// Passes the epoch's first table on to the engine.
    std::function<void(TileTable)> on_table;
    /// On the root it gets the result of choose_substitutes.
    std::function<void(const std::map<NodeId, NodeId>&)> on_complete;
  };

  RecoveryCoordinator(const EngineContext& context, Engine& engine, Dispatcher& dispatcher, OriginSource* origin_source,
                      const std::string& policy_name, const RecoveryTimeouts& timeouts, Callbacks callbacks);

  /// After Engine::on_view.
  void on_view(const ViewPointer& view);
  void on_commit(const CommitRecord& commit);

 private:
  /// Up the tree: the subtree's orders are carried out.
  using OrderRequest = TreeRequest<RecoveryResult, RecoveryTally, MessageTraits{Protocol::kRecovery, 4, Lane::kHalo}>;
  using ProposalRequest = TreeRequest<TileTable, BudgetReport, MessageTraits{Protocol::kRecovery, 10, Lane::kHalo}>;
  using ListingRequest = TreeRequest<std::monostate, RecoveryListing, MessageTraits{Protocol::kRecovery, 8}>;
  /// The request has the sorted RecoveryReport::unlisted_ranks. The other members divide the whole origin, or the
  /// archived step, which is read only if the members and their disks lack a part of it.
  using ShareRequest = TreeRequest<std::vector<Rank>, RecoveryReport, MessageTraits{Protocol::kRecovery, 12}>;

  void report_records(RecoveryReport report);
  /// Adds this node's records of the base step to `report`. A new view cancels the callback.
  void list_records(const RecordFilter& filter, RecoveryReport report, std::function<void(RecoveryReport)> callback);
  void list_reassigned_share(const std::vector<Rank>& unlisted_ranks, ShareRequest::ResultCallback on_report);
  void add_report(RecoveryReport report);
  /// On the root, once all members have reported.
  void complete_reports();
  void assign_tiles(RecoveryReport report);
  void create_initial_patches(const TileTable& proposed_table, ProposalRequest::ResultCallback on_report);
  void send_orders(RecoveryResult result);
  [[nodiscard]] std::uint64_t get_spare_bytes() const;
  [[nodiscard]] RecoveryResult select_child_result(const RecoveryResult& result, NodeId child) const;
  [[nodiscard]] std::vector<RecoveryEntry> list_own_entries(const RecoveryResult& result) const;
  void order_reruns(const RecoveryResult& result, OrderRequest::ResultCallback on_tally);
  void count_order();
  /// False if a later commit has already proved the base step's successor complete, or if there is none.
  [[nodiscard]] bool needs_tally_check() const;
  void check_tally();
  void report_missing_patches(const RecoveryListing& listing);
  void complete_recovery();

  const EngineContext& context_;
  Engine& engine_;
  Callbacks callbacks_;
  InitialPatches initial_patches_;
  TileTable proposed_table_;  ///< See RecoveryReport.
  TreePosition tree_;
  FallbackPolicy fallback_;
  RerunLoader loader_;
  bool allows_lattice_;  ///< Otherwise a run starts with a compact placement.
  bool moves_patches_;
  PlacementBenchmark benchmark_;
  CommitRecord last_commit_;  ///< Or checkpoint.
  VoterProtection voter_protection_;
  Step base_step_;                        ///< Of the last commit or checkpoint before this epoch.
  std::optional<Step> first_final_step_;  ///< Of this node's first view.

  ViewPointer view_;
  TreeAggregator<std::monostate, RecoveryReport, MessageTraits{Protocol::kRecovery, 3, Lane::kHalo}> reports_;
  ProposalRequest proposal_request_;
  OrderRequest order_request_;
  ListingRequest listing_request_;
  ShareRequest share_request_{context_.messenger, tree_,
                              std::bind_front(&RecoveryCoordinator::list_reassigned_share, this)};
  std::map<PatchId, ActivationSummary> own_activations_;  ///< Of the base step's successor.
  std::size_t missing_order_count_ = 0;                   ///< Acknowledgements, plus one until all orders are sent.
  std::function<void()> on_orders_done_;
  RecoveryTally tally_;                   ///< On the root.
  std::map<NodeId, NodeId> substitutes_;  ///< Likewise.
  bool was_degraded_ = false;             ///< In the last view.
  bool has_paused_run_ = false;
  bool is_complete_ = false;  ///< On the root.
};

}  // namespace nudge
