#include "storage/loss_detector.h"

#include <algorithm>

#include "storage/record_tally.h"

namespace nudge {
namespace {

/// Bounds the record counts in the messages of one audit round.
constexpr std::ptrdiff_t kCommitsPerPage = 4096;

}  // namespace

void LossDetector::on_view() {
  scanned_step_ = scan_end_step_ = {};
  request_scan();
  if (context_.is_root()) return;
  saved_commits_ = {};
  loaded_step_ = {};
}

void LossDetector::prepare_page(const std::function<void(StepPage)>& callback) {
  if (is_scan_complete() && std::exchange(is_scan_requested_, false)) {
    std::erase_if(saved_commits_, [&](const SavedCommit& commit) { return !context_.retention.is_saved(commit.step); });
    scanned_step_ = {};
    scan_end_step_ = context_.committed_step;
    lost_step_count_ = 0;
  }
  if (is_scan_complete()) return callback({});
  load_commits([this, callback] {
    StepPage page{scanned_step_, std::min(loaded_step_, scan_end_step_)};
    const auto first = std::ranges::upper_bound(saved_commits_, scanned_step_, {}, &SavedCommit::step);
    if (saved_commits_.end() - first > kCommitsPerPage) {
      page.last_step = std::min(page.last_step, first[kCommitsPerPage - 1].step);
    }
    callback(page);
  });
}

void LossDetector::load_commits(const std::function<void()>& on_completion) {
  while (loaded_step_ < scan_end_step_ && !context_.retention.is_saved(loaded_step_ + 1))
    loaded_step_ = loaded_step_ + 1;
  if (loaded_step_ >= scan_end_step_) return on_completion();
  const auto add_commits = [this, on_completion](const std::vector<CommitRecord>& commits) {
    if (commits.empty()) return on_completion();
    for (const CommitRecord& commit : commits) {
      if (context_.retention.is_saved(commit.step)) saved_commits_.push_back({commit.step, commit.patch_count});
    }
    loaded_step_ = commits.back().step;
    load_commits(on_completion);
  };
  context_.control.read_commits(loaded_step_ + 1, kCommitsPerPage, context_.bind_to_epoch(add_commits));
}

void LossDetector::check_page(const StepPage& page, const std::map<Step, std::uint64_t>& record_counts) {
  for (auto commit = std::ranges::upper_bound(saved_commits_, page.after_step, {}, &SavedCommit::step);
       commit != saved_commits_.end() && page.contains(commit->step); ++commit) {
    const auto found = record_counts.find(commit->step);
    const std::uint64_t record_count = found == record_counts.end() ? 0 : found->second;
    if (record_count >= commit->patch_count || !context_.retention.is_saved(commit->step)) continue;
    if (lost_step_count_++ == 0) first_lost_step_ = commit->step;
    newest_loss_ = fmt::format(
        "{}. `nudge export --step {}` names them",
        describe_missing_count({.step = commit->step, .patch_count = commit->patch_count}, record_count), commit->step);
  }
  scanned_step_ = std::max(scanned_step_, page.last_step);
}

std::string LossDetector::describe_lost_steps() const {
  if (lost_step_count_ <= 1) return lost_step_count_ == 0 ? "" : newest_loss_;
  return fmt::format("{}. In all, {} saved steps from step {} on are incomplete", newest_loss_, lost_step_count_,
                     first_lost_step_);
}

}  // namespace nudge
