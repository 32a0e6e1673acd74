// At the start of each epoch, gives every tile an owner among the members, and restarts the lost activations.
#pragma once

#include <functional>
#include <map>
#include <variant>
#include <vector>

#include "collective/tree_wave.h"
#include "recovery/rerun_loader.h"

namespace nudge {

/// The members report their tables, and the records whose writers have left, up the tree. The root sends the new table
/// down. Each owner then orders a re-run of the activations that it lacks, and the root checks the tokens and the
/// digest. Starting a run and resuming one are the cases in which nothing is held. Survivors go on computing
/// throughout. Before the first commit the root first proposes its table: the owners create their initial patches,
/// and the root finds other owners for those that exceed a memory budget.
class Census {
 public:
  struct Callbacks {
    /// Passes the epoch's first table on to the engine.
    std::function<void(TileTable)> on_table;
    std::function<void()> on_complete;
  };

  /// Without `allows_lattice`, a run starts with a compact placement.
  Census(const EngineContext& context, Engine& engine, Dispatcher& dispatcher, OriginSource* origin_source,
         bool allows_lattice, Callbacks callbacks);

  /// After Engine::on_view.
  void on_view(const ViewPointer& view);
  void on_commit(const CommitRecord& commit);

 private:
  /// Up the tree: the subtree's orders are carried out.
  using OrderWave = TreeWave<CensusResult, CensusTally, MessageTraits{Protocol::kRecovery, 4, Lane::kHalo}>;
  using ProposalWave = TreeWave<TileTable, BudgetReport, MessageTraits{Protocol::kRecovery, 10, Lane::kHalo}>;
  using ListingWave = TreeWave<std::monostate, CensusListing, MessageTraits{Protocol::kRecovery, 8}>;
  /// The request has the sorted CensusReport::unlisted_ranks. The other members divide the whole origin.
  using ShareWave = TreeWave<std::vector<Rank>, CensusReport, MessageTraits{Protocol::kRecovery, 12}>;

  void report_records(CensusReport report);
  /// Adds this node's records of the base step to `report`. A new view cancels the callback.
  void list_records(const RecordFilter& filter, CensusReport report, std::function<void(CensusReport)> callback);
  void list_reassigned_share(const std::vector<Rank>& unlisted_ranks, ShareWave::ResultCallback on_report);
  void add_report(CensusReport report);
  /// On the root, once all members have reported.
  void complete_reports();
  void assign_tiles(CensusReport report);
  void create_initial_patches(const TileTable& proposed_table, ProposalWave::ResultCallback on_report);
  void send_orders(CensusResult result);
  [[nodiscard]] std::uint64_t get_spare_bytes() const;
  [[nodiscard]] CensusResult select_child_result(const CensusResult& result, NodeId child) const;
  [[nodiscard]] std::vector<CensusEntry> list_own_entries(const CensusResult& result) const;
  void order_reruns(const CensusResult& result, OrderWave::ResultCallback on_tally);
  void count_order();
  /// False if a later commit has already proved the base step's successor complete, or if there is none.
  [[nodiscard]] bool needs_tally_check() const;
  void check_tally();
  void report_missing_patches(const CensusListing& listing);
  void complete_census();

  const EngineContext& context_;
  Engine& engine_;
  Callbacks callbacks_;
  InitialPatches initial_patches_;
  TileTable proposed_table_;  ///< See CensusReport.
  RerunLoader loader_;
  bool allows_lattice_;
  Trial trial_;
  CommitRecord last_commit_;              ///< Or checkpoint.
  Step base_step_;                        ///< Of the last commit or checkpoint before this epoch.
  std::optional<Step> first_final_step_;  ///< Of this node's first view.

  ViewPointer view_;
  TreePosition tree_;
  TreeAggregator<std::monostate, CensusReport, MessageTraits{Protocol::kRecovery, 3, Lane::kHalo}> reports_;
  ProposalWave proposal_wave_;
  OrderWave order_wave_;
  ListingWave listing_wave_;
  ShareWave share_wave_{context_.messenger, tree_, std::bind_front(&Census::list_reassigned_share, this)};
  std::map<PatchId, ActivationSummary> own_activations_;  ///< Of the base step's successor.
  std::size_t missing_order_count_ = 0;                   ///< Acknowledgements, plus one until all orders are sent.
  std::function<void()> on_orders_done_;
  CensusTally tally_;  ///< On the root.
  bool has_paused_run_ = false;
};

}  // namespace nudge
