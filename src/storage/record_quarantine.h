// Keeps the records of a recomputation off the disks until their step is known to have its committed digest.
#pragma once

#include <map>
#include <vector>

#include "storage/context.h"

namespace nudge {

/// A different record of a committed step would make that step unreadable, also when its lost copies return.
class RecordQuarantine {
 public:
  /// `write_records` gets the released records of one step, in the order of the steps.
  RecordQuarantine(StorageContext& context, std::function<void(Step, std::vector<PatchRecord>)> write_records);

  /// A new epoch may compute a released step again.
  void on_view() { released_step_ = {}; }
  /// Releases all records at the end of the recomputation.
  void on_checkpoint();
  /// On the root: all members release the records up to `step`.
  void release_step(Step step);

  [[nodiscard]] bool must_hold(Step step) const { return context_.is_recomputing() && step > released_step_; }
  void add_record(PatchRecord record) { records_[record.step].push_back(std::move(record)); }
  [[nodiscard]] bool holds_step(Step step) const { return records_.contains(step); }
  [[nodiscard]] bool is_congested() const { return records_.size() > 1; }

 private:
  void write_records_through(Step step);

  StorageContext& context_;
  std::function<void(Step, std::vector<PatchRecord>)> write_records_;
  std::map<Step, std::vector<PatchRecord>> records_;
  Step released_step_;
};

}  // namespace nudge
