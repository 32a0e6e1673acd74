// Tells the tasks that end their thieves from those that were lent to a node when it failed for another cause.
#pragma once

#include <vector>

#include "scheduler/patch_cost.h"

namespace nudge {

/// A compute task of a patch, identified across steps.
struct LoanKey {
  std::uint32_t stage_index = 0;
  TaskIdentity identity;
  friend bool operator==(const LoanKey&, const LoanKey&) = default;
  NUDGE_FIELDS(stage_index, identity)
};

/// The loans of one patch since a thief has failed while it held some of its tasks. That loss is *open* until each of
/// those tasks has returned from another thief. The history travels with the patch, and is empty without an open loss.
class LoanHistory {
 public:
  /// With this many open losses, only the tasks that have returned since the first are lent.
  static constexpr std::size_t kRestrictingLossCount = 2;

  /// Returns false if the loss of `task` in `step` is known already.
  bool add_loss(const LoanKey& task, Step step);
  /// `thief` has returned a result of `task`.
  void add_return(const LoanKey& task, NodeId thief);
  /// A former owner may have state that a task needs, so its results close no loss.
  void add_former_owner(NodeId owner);

  [[nodiscard]] bool is_empty() const { return tasks_.empty(); }
  /// The losses of one step count as one.
  [[nodiscard]] std::size_t get_open_loss_count() const { return open_loss_count_; }
  [[nodiscard]] bool may_lend(const LoanKey& task, Step step) const;

  NUDGE_FIELDS(tasks_, former_owners_, open_loss_count_)

 private:
  struct TaskEntry {
    LoanKey key;
    std::vector<Step> lost_steps;  ///< Since its last return.
    bool has_returned = false;
    NUDGE_FIELDS(key, lost_steps, has_returned)
  };

  void update_open_loss_count();

  std::vector<TaskEntry> tasks_;
  std::vector<NodeId> former_owners_;
  std::uint32_t open_loss_count_ = 0;
};

}  // namespace nudge
