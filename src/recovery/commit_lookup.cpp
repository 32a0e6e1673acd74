#include "recovery/commit_lookup.h"

namespace nudge {
namespace {

/// A commit can have many megabytes of reductions.
constexpr std::uint64_t kLookupBatchCommitCount = 16;

}  // namespace

void CommitLookup::find_commit(Step step, Callback callback) {
  step_ = step;
  callback_ = std::move(callback);
  has_missed_ = false;
  timer_.start({});
}

void CommitLookup::continue_lookup() {
  if (!callback_ || is_reading_) return;
  const auto commit = std::ranges::find_if(
      commits_, [this](const CommitRecord& other) { return other.previous_step < step_ && step_ <= other.step; });
  if (commit != commits_.end()) return std::exchange(callback_, nullptr)(*commit);
  const bool is_repeated = std::exchange(has_missed_, true);
  const std::uint64_t count = direction_ == Direction::kForward ? kLookupBatchCommitCount : 1;
  // The commits before step_ probably have the interval of the last ones.
  std::uint64_t earlier_count = 0;
  std::uint64_t interval = 1;
  if (direction_ == Direction::kBackward && !is_repeated && !commits_.empty()) {
    interval = commits_.front().step.value - commits_.front().previous_step.value;
    earlier_count = std::min(kLookupBatchCommitCount - 1, (step_.value - 1) / interval);
  }
  is_reading_ = true;
  control_.read_commits(step_ - earlier_count * interval, count + earlier_count,
                        [this, is_repeated](std::vector<CommitRecord> commits) {
                          is_reading_ = false;
                          commits_ = std::move(commits);
                          timer_.start(is_repeated && commits_.empty() ? retry_interval_ : Duration::zero());
                        });
}

}  // namespace nudge
