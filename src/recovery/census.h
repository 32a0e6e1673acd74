// At the start of each epoch, gives every activation after the last commit exactly one holder.
#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "collective/tree.h"
#include "recovery/census_directory.h"
#include "recovery/rerun_loader.h"
#include "recovery/successor_claims.h"

namespace nudge {

/// Each member reports what it has to the homes. Once the tree confirms that all reports have arrived, each home orders
/// a re-run of the activations that nobody holds. The root then checks the tokens and the digest. Starting a run and
/// resuming one are the cases in which nothing is held. Survivors go on computing throughout.
class Census {
 public:
  Census(const EngineContext& context, Engine& engine, Dispatcher& dispatcher, std::function<void()> on_complete);

  /// After Engine::on_view.
  void on_view(const ViewPointer& view);
  void on_commit(const CommitRecord& commit);

 private:
  void subscribe_to_messages();
  [[nodiscard]] std::vector<CensusEntry> list_memory_entries() const;
  void send_reports(const std::vector<CensusEntry>& entries);
  void count_delivery();
  void order_reruns(const CensusExtent& extent);
  void count_tally();
  void check_tally();
  void complete_census();
  void answer_claims(NodeId claimant, const ClaimRequest& request);

  const EngineContext& context_;
  Engine& engine_;
  std::function<void()> on_complete_;
  RerunLoader loader_;
  SuccessorClaims claims_;
  CommitRecord last_commit_;

  ViewPointer view_;
  TreePosition tree_;
  CensusDirectory directory_;
  /// Both count the missing children and acknowledgements, plus one until this node has done its own part.
  std::size_t missing_delivery_count_ = 0;
  std::size_t missing_tally_count_ = 0;
  CensusExtent extent_;
  CensusTally tally_;
  bool has_all_reports_ = false;
  bool has_paused_run_ = false;
  std::vector<std::pair<NodeId, ClaimRequest>> early_claims_;
};

}  // namespace nudge
