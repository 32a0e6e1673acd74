#include "membership/commit_read_fallback.h"

namespace nudge {
namespace {

/// The audit, the archive and clients read at different steps.
constexpr std::size_t kMaxCachedReplyCount = 4;

}  // namespace

void CommitReadFallback::read_commits(Step first_step, std::size_t max_count, CommitHistory::ReadCallback callback) {
  for (const std::vector<CommitRecord>& reply : replies_) {
    std::vector<CommitRecord> commits = select_commits(reply, first_step, max_count);
    if (!commits.empty()) return callback(std::move(commits));
  }
  if (disk_.is_stalled()) return finish_read({first_step, std::move(callback)}, {});
  reads_[++last_read_id_] = {first_step, std::move(callback)};
  history_.read_commits(first_step, max_count, [this, id = last_read_id_](std::vector<CommitRecord> commits) {
    if (const auto entry = reads_.extract(id)) finish_read(entry.mapped(), std::move(commits));
  });
}

void CommitReadFallback::finish_read(const Read& read, std::vector<CommitRecord> commits) {
  if (commits.empty() && !std::exchange(missed_steps_[read.first_step], true)) request_commits_(read.first_step);
  read.callback(std::move(commits));
}

void CommitReadFallback::handle_tick() {
  for (auto& [step, is_requested] : missed_steps_) is_requested = false;
  if (!disk_.is_stalled()) return;
  for (const auto& [id, read] : std::exchange(reads_, {})) finish_read(read, {});
}

void CommitReadFallback::receive_commits(const std::vector<CommitRecord>& commits) {
  const auto is_received = [&](const auto& entry) { return !select_commits(commits, entry.first, 1).empty(); };
  if (std::erase_if(missed_steps_, is_received) == 0) return;
  if (replies_.size() == kMaxCachedReplyCount) replies_.pop_front();
  replies_.push_back(commits);
}

}  // namespace nudge
