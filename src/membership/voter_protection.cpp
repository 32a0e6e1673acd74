#include "membership/voter_protection.h"

#include "membership/voter_plan.h"

namespace nudge {
namespace {

/// A lost node may have been this far ahead of the commits.
constexpr std::uint64_t kProtectedStepCount = 8;
/// A smaller cluster needs all of its nodes for the work of the lost ones.
constexpr std::size_t kMinProtectingNodeCount = 5;

}  // namespace

void VoterProtection::on_view(const ViewPointer& view, const ControlPlane& control) {
  on_commit(view->get_base_step());
  if (const ViewPointer former_view = std::exchange(view_, view)) {
    for (const Member& member : former_view->get_members()) {
      if (member.is_draining || view->find_rank(member.id)) continue;
      ++lost_node_count_;
      last_loss_step_ = view->get_base_step();
    }
  }
  // A single loss is usually the fault of a machine.
  if (lost_node_count_ < 2 || view->get_size() < kMinProtectingNodeCount) return protected_voters_.clear();
  protected_voters_ = control.list_voter_ids();
  std::erase_if(protected_voters_, [&](NodeId id) { return !view->find_rank(id); });
  protected_voters_.resize(std::min(protected_voters_.size(), kTargetVoterCount / 2 + 1));
}

void VoterProtection::on_commit(Step step) {
  if (step < last_loss_step_ + kProtectedStepCount) return;
  lost_node_count_ = 0;
  protected_voters_.clear();
}

}  // namespace nudge
