#include "repair/loss_detector.h"

#include <algorithm>

#include "storage/record_tally.h"

namespace nudge {
namespace {

/// Bounds the record counts in the messages of one audit round.
constexpr std::ptrdiff_t kCommitsPerPage = 4096;
/// A page ends once the steps that must be listed have this many records.
constexpr std::uint64_t kMaxListedRecordCount = 1 << 18;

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
    needs_unavailable_record_ = false;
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
      if (context_.retention.is_saved(commit.step))
        saved_commits_.push_back({commit.step, {commit.patch_count, commit.digest.low}});
    }
    loaded_step_ = commits.back().step;
    load_commits(on_completion);
  };
  context_.control.read_commits(loaded_step_ + 1, kCommitsPerPage, context_.bind_to_epoch(add_commits));
}

void LossDetector::check_page(const StepPage& page, const std::map<Step, StepSums>& record_sums,
                              std::function<void()> on_completion) {
  scanned_step_ = std::max(scanned_step_, page.last_step);
  std::vector<std::pair<SavedCommit, StepSums>> listed_commits;
  std::vector<Step> listed_steps;
  std::uint64_t listed_record_count = 0;
  for (auto commit = std::ranges::upper_bound(saved_commits_, page.after_step, {}, &SavedCommit::step);
       commit != saved_commits_.end() && page.contains(commit->step); ++commit) {
    if (listed_record_count >= kMaxListedRecordCount) {
      scanned_step_ = commit->step - 1;
      break;
    }
    const auto found = record_sums.find(commit->step);
    const StepSums sums = found == record_sums.end() ? StepSums{} : found->second;
    if (sums.all.record_count < commit->sum.record_count) {
      check_record_count(*commit, sums.all.record_count, false);
    } else if (sums.available.record_count < commit->sum.record_count) {
      check_record_count(*commit, sums.available.record_count, true);
    } else if (sums.available != commit->sum && sums.available != commit->listed_sum) {
      listed_commits.emplace_back(*commit, sums);
      listed_steps.push_back(commit->step);
      listed_record_count += sums.available.record_count;
    }
  }
  counter_.count_records(
      std::move(listed_steps), [this, listed_commits, on_completion = std::move(on_completion)](auto result) {
        for (const auto& [commit, sums] : listed_commits) {
          const std::uint64_t record_count = result.counts[commit.step];
          check_record_count(commit, record_count, result.is_partial || sums.available != sums.all);
          if (record_count < commit.sum.record_count) continue;
          std::ranges::lower_bound(saved_commits_, commit.step, {}, &SavedCommit::step)->listed_sum = sums.available;
        }
        on_completion();
      });
}

void LossDetector::check_record_count(const SavedCommit& commit, std::uint64_t record_count,
                                      bool omits_unavailable_records) {
  if (record_count >= commit.sum.record_count || !context_.retention.is_saved(commit.step)) return;
  if (omits_unavailable_records) {
    needs_unavailable_record_ = true;
    return;
  }
  if (lost_step_count_++ > 0 && first_lost_step_ < commit.step) return;
  first_lost_step_ = commit.step;
  first_loss_ = fmt::format(
      "{}. `nudge export --step {}` names them",
      describe_missing_count({.step = commit.step, .patch_count = commit.sum.record_count}, record_count), commit.step);
}

std::string LossDetector::describe_lost_steps() const {
  if (lost_step_count_ <= 1) return lost_step_count_ == 0 ? "" : first_loss_;
  return fmt::format("{}. In all, {} saved steps from step {} on are incomplete", first_loss_, lost_step_count_,
                     first_lost_step_);
}

}  // namespace nudge
