// Selects the calls of the application that can have caused the recent losses of nodes. See journal/suspect-calls.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/patch_message.h"
#include "routing/tile_table.h"

namespace nudge {

/// A call that ends its node runs again, and ends the next one. So it belongs to a patch whose owner was lost twice, or
/// to a loan that was lost, or it was running on a lost node. After unrelated failures, almost no call is any of these.
class SuspectCalls {
 public:
  struct Loss {
    std::set<NodeId> node_ids;  ///< Lost in one epoch.
    TileTable table;            ///< The last one before that epoch.
    Step step;                  ///< The last that had begun on this node.
    Step committed_step{};      ///< Without a table, the calls after it up to `step` are suspect.
  };

  void add_loss(Loss loss);
  /// Losses after `committed_step` have caused a recomputation, whose restart has erased their details.
  void add_forgotten_losses(Step committed_step);
  /// This node had lent tasks of `activations` to a node that has failed.
  void add_lost_loans(const std::vector<ActivationId>& activations);
  /// A node was lost while it ran the call of `step` with this description.
  void add_lost_call(Step step, const std::string& description) { lost_calls_[step].insert(description); }
  void on_commit(Step step);

  /// Of the epochs that followed a loss. Each is forgotten a few commits after its step.
  [[nodiscard]] std::size_t get_loss_count() const { return losses_.size(); }
  [[nodiscard]] bool has_uncommitted_loss() const { return uncommitted_loss_count_ > 0; }
  /// True if `contains_call` may be true.
  [[nodiscard]] bool has_suspects() const {
    return losses_.size() >= kMinLossCount || !lost_loans_.empty() || !lost_calls_.empty();
  }
  [[nodiscard]] bool contains_call(const Application& application, ActivationId id,
                                   absl::FunctionRef<std::string()> describe_call) const;

 private:
  /// A single loss is usually the fault of a machine.
  static constexpr std::size_t kMinLossCount = 2;

  std::vector<Loss> losses_;
  std::set<ActivationId> lost_loans_;
  std::map<Step, std::set<std::string>> lost_calls_;
  std::size_t uncommitted_loss_count_ = 0;  ///< Since the last commit.
};

}  // namespace nudge
