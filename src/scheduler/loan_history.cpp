#include "scheduler/loan_history.h"

#include <algorithm>
#include <set>

namespace nudge {
namespace {

/// With this many open losses, no task is lent. Those that have returned may have become fatal since.
constexpr std::size_t kMaxOpenLossCount = 4;
/// Bound the history of a patch whose loss stays open.
constexpr std::size_t kMaxReturnedTaskCount = 256;
constexpr std::size_t kMaxFormerOwnerCount = 64;

}  // namespace

bool LoanHistory::add_loss(const LoanKey& task, Step step) {
  auto entry = std::ranges::find(tasks_, task, &TaskEntry::key);
  if (entry == tasks_.end()) entry = tasks_.insert(entry, {task});
  if (std::ranges::count(entry->lost_steps, step) > 0) return false;
  entry->lost_steps.push_back(step);
  update_open_loss_count();
  return true;
}

void LoanHistory::add_return(const LoanKey& task, NodeId thief) {
  if (is_empty() || std::ranges::count(former_owners_, thief) > 0) return;
  const auto entry = std::ranges::find(tasks_, task, &TaskEntry::key);
  if (entry == tasks_.end()) {
    if (tasks_.size() < kMaxReturnedTaskCount) tasks_.push_back({.key = task, .has_returned = true});
    return;
  }
  entry->has_returned = true;
  if (std::exchange(entry->lost_steps, {}).empty()) return;
  update_open_loss_count();
  if (open_loss_count_ == 0) *this = {};
}

void LoanHistory::add_former_owner(NodeId owner) {
  if (is_empty() || std::ranges::count(former_owners_, owner) > 0) return;
  if (former_owners_.size() == kMaxFormerOwnerCount) former_owners_.erase(former_owners_.begin());
  former_owners_.push_back(owner);
}

bool LoanHistory::may_lend(const LoanKey& task, Step step) const {
  const auto entry = std::ranges::find(tasks_, task, &TaskEntry::key);
  if (entry != tasks_.end() && std::ranges::count(entry->lost_steps, step) > 0) return false;
  if (open_loss_count_ < kRestrictingLossCount) return true;
  return open_loss_count_ < kMaxOpenLossCount && entry != tasks_.end() && entry->has_returned &&
         entry->lost_steps.size() < kRestrictingLossCount;
}

void LoanHistory::update_open_loss_count() {
  std::set<Step> steps;
  for (const TaskEntry& entry : tasks_) steps.insert(entry.lost_steps.begin(), entry.lost_steps.end());
  open_loss_count_ = static_cast<std::uint32_t>(steps.size());
}

}  // namespace nudge
