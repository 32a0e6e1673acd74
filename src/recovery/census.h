// At the start of each epoch, gives every activation after the last commit exactly one holder.
#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "collective/tree_wave.h"
#include "recovery/census_directory.h"
#include "recovery/rerun_loader.h"
#include "recovery/successor_claims.h"

namespace nudge {

/// Each member reports what it has to the homes. The reports travel up and down the tree, so they open no links. Each
/// home then orders a re-run of the activations that nobody holds, and the root checks the tokens and the digest.
/// Starting a run and resuming one are the cases in which nothing is held. Survivors go on computing throughout.
class Census {
 public:
  Census(const EngineContext& context, Engine& engine, Dispatcher& dispatcher, std::function<void()> on_complete);

  /// After Engine::on_view.
  void on_view(const ViewPointer& view);
  void on_commit(const CommitRecord& commit);

 private:
  /// Down the tree: every home gets all of its entries. Up: the subtree's orders are carried out.
  using OrderWave = TreeWave<InboundReports, CensusTally, MessageTraits{Protocol::kRecovery, 4, Lane::kHalo}>;

  void subscribe_to_messages();
  [[nodiscard]] std::vector<CensusEntry> list_memory_entries() const;
  void add_own_entries(const std::vector<CensusEntry>& entries);
  /// Takes the reports of this node or of a child's subtree, and sends the outbound ones up once it has all.
  void add_reports(OutboundReports message);
  /// Returns the reports, of `inbound` and of those kept here, whose homes are the ranks from `begin` up to `end`.
  [[nodiscard]] std::vector<CensusReport> select_reports(const InboundReports& inbound, Rank begin, Rank end) const;
  [[nodiscard]] InboundReports select_child_reports(const InboundReports& inbound, NodeId child) const;
  /// Throws Error if two nodes hold one activation.
  void fill_directory(const InboundReports& inbound);
  void order_reruns(const InboundReports& inbound, OrderWave::ResultCallback on_tally);
  /// Nothing can be held then, so each home orders its initial patches without waiting for the reports.
  [[nodiscard]] bool starts_new_run() const;
  void send_order(NodeId node, const RerunOrder& order);
  void count_order();
  void check_tally();
  void complete_census();
  void answer_claims(NodeId claimant, const ClaimRequest& request);

  const EngineContext& context_;
  Engine& engine_;
  std::function<void()> on_complete_;
  RerunLoader loader_;
  SuccessorClaims claims_;
  CommitRecord last_commit_;
  std::optional<Step> first_final_step_;  ///< Of this node's first view.

  ViewPointer view_;
  TreePosition tree_;
  OrderWave order_wave_;
  CensusDirectory directory_;
  std::vector<CensusReport> subtree_reports_;  ///< From the subtree, for its own homes.
  OutboundReports outbound_;
  std::size_t missing_report_count_ = 0;  ///< Of the children and this node.
  std::size_t missing_order_count_ = 0;   ///< Acknowledgements, plus one until all orders are sent.
  std::function<void()> on_orders_done_;
  CensusExtent extent_;
  CensusTally tally_;  ///< On the root.
  bool has_all_reports_ = false;
  bool has_paused_run_ = false;
  std::vector<std::pair<NodeId, ClaimRequest>> early_claims_;
};

}  // namespace nudge
