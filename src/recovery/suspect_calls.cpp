#include "recovery/suspect_calls.h"

#include <algorithm>

namespace nudge {
namespace {

/// The lost node may have been this far ahead.
constexpr std::uint64_t kSuspectExtraStepCount = 8;

bool has_lost_owner(const SuspectCalls::Loss& loss, const Application& application, ActivationId id) {
  if (loss.table.maps.empty()) return loss.committed_step < id.step && id.step <= loss.step;
  return id.step <= loss.step + kSuspectExtraStepCount &&
         loss.node_ids.contains(loss.table.get_map(id.step).find_owner(application, id.patch));
}

}  // namespace

void SuspectCalls::add_loss(Loss loss) {
  losses_.push_back(std::move(loss));
  ++uncommitted_loss_count_;
}

void SuspectCalls::add_forgotten_losses(Step committed_step) {
  losses_.insert(losses_.begin(), kMinLossCount,
                 {.step = committed_step + kSuspectExtraStepCount, .committed_step = committed_step});
}

void SuspectCalls::add_lost_loans(const std::vector<ActivationId>& activations) {
  lost_loans_.insert(activations.begin(), activations.end());
}

void SuspectCalls::on_commit(Step step) {
  std::erase_if(lost_loans_, [&](ActivationId id) { return id.step <= step; });
  lost_calls_.erase(lost_calls_.begin(), lost_calls_.upper_bound(step));
  std::erase_if(losses_, [&](const Loss& loss) { return loss.step + kSuspectExtraStepCount <= step; });
  uncommitted_loss_count_ = 0;
}

bool SuspectCalls::contains_call(const Application& application, ActivationId id,
                                 absl::FunctionRef<std::string()> describe_call) const {
  if (lost_loans_.contains(id)) return true;
  if (const auto calls = lost_calls_.find(id.step);
      calls != lost_calls_.end() && calls->second.contains(describe_call()))
    return true;
  if (losses_.size() < kMinLossCount) return false;
  // A fatal call blocks the commit. The rules below miss it if this node lags, or has missed a table.
  if (uncommitted_loss_count_ > kMinLossCount) return id.step <= losses_.back().step + kSuspectExtraStepCount;
  const auto has_lost_patch = [&](const Loss& loss) { return has_lost_owner(loss, application, id); };
  return std::cmp_greater_equal(std::ranges::count_if(losses_, has_lost_patch), kMinLossCount);
}

}  // namespace nudge
