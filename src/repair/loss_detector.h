// Finds the saved steps that lack records. A segment without any copy is known to no member, and shows only so.
#pragma once

#include <map>
#include <vector>

#include "repair/distinct_record_counter.h"
#include "storage/repair_plan.h"

namespace nudge {

/// The steps after `after_step`, up to `last_step`.
struct StepPage {
  Step after_step;
  Step last_step;
  [[nodiscard]] bool contains(Step step) const { return after_step < step && step <= last_step; }
  NUDGE_FIELDS(after_step, last_step)
};

/// Of the records of one step.
struct StepSums {
  RecordSum all;
  RecordSum available;  ///< Without those that only stalled or failed disks hold.
  NUDGE_FIELDS(all, available)
};

/// A scan by the root compares the members' records with the commits of all saved steps, one page per audit round. A
/// step is complete if their count and digest equal the commit's. If they differ because of duplicates, the step is
/// listed.
class LossDetector {
 public:
  LossDetector(StorageContext& context, const ReplicaStore& store) : context_(context), counter_(context, store) {}

  /// Discards the result and any unfinished scan.
  void on_view();
  /// Another scan follows the current one.
  void request_scan() { is_scan_requested_ = true; }
  /// Passes the steps whose records the next round must count: none unless a scan is due. Calls back only in this
  /// epoch.
  void prepare_page(const std::function<void(StepPage)>& callback);
  /// May leave the end of `page` to the next round. Calls back only in this epoch.
  void check_page(const StepPage& page, const std::map<Step, StepSums>& record_sums,
                  std::function<void()> on_completion);

  /// False until the last scan that began has covered every step that was committed then.
  [[nodiscard]] bool is_scan_complete() const { return scanned_step_ >= scan_end_step_; }
  /// Names the incomplete steps that this scan has found. Empty if there is none.
  [[nodiscard]] std::string describe_lost_steps() const;
  /// True if this scan has covered `last_step`, and has found all records on working disks.
  [[nodiscard]] bool are_records_available(Step last_step) const {
    return last_step <= scanned_step_ && lost_step_count_ == 0 && !needs_unavailable_record_;
  }

 private:
  struct SavedCommit {
    Step step;
    RecordSum sum;
    RecordSum listed_sum;  ///< With duplicates. A listing has found these records complete.
  };

  /// Stops early if this node's commit history is still being fetched.
  void load_commits(const std::function<void()>& on_completion);
  /// With `omits_unavailable_records`, stalled or failed disks hold records of the step beyond `record_count`.
  void check_record_count(const SavedCommit& commit, std::uint64_t record_count, bool omits_unavailable_records);

  StorageContext& context_;
  DistinctRecordCounter counter_;
  std::vector<SavedCommit> saved_commits_;  ///< By step, up to loaded_step_.
  Step loaded_step_;
  Step scanned_step_;
  Step scan_end_step_;
  bool is_scan_requested_ = false;
  bool needs_unavailable_record_ = false;
  std::uint64_t lost_step_count_ = 0;
  Step first_lost_step_;
  std::string first_loss_;  ///< Describes first_lost_step_.
};

}  // namespace nudge
