// Selects the calls of the application that can have caused the recent losses of nodes. See journal/suspect-calls.md.
#pragma once

#include <set>
#include <vector>

#include "base/patch_message.h"
#include "routing/tile_table.h"

namespace nudge {

/// A call that ends its node runs again, and ends the next one. So it belongs to a patch whose owner was lost twice, or
/// it is a task that was lent. After unrelated failures, almost no call is of the first kind.
class SuspectCalls {
 public:
  struct Loss {
    std::set<NodeId> node_ids;  ///< Lost in one epoch.
    TileTable table;            ///< The last one before that epoch.
    Step step;                  ///< The last that had begun on this node.
  };

  void add_loss(Loss loss);
  void on_commit(Step step);

  /// Of the epochs that followed a loss. Each is forgotten a few commits after its step.
  [[nodiscard]] std::size_t get_loss_count() const { return losses_.size(); }
  /// True if `contains_call` may be true.
  [[nodiscard]] bool has_suspects() const { return losses_.size() >= kMinLossCount; }
  /// `is_lendable` is true for a compute task.
  [[nodiscard]] bool contains_call(const Application& application, ActivationId id, bool is_lendable) const;

 private:
  /// A single loss is usually the fault of a machine.
  static constexpr std::size_t kMinLossCount = 2;

  std::vector<Loss> losses_;
  std::size_t uncommitted_loss_count_ = 0;  ///< Since the last commit.
};

}  // namespace nudge
