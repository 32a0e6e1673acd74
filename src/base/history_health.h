// What one node knows about the state of its commit files.
#pragma once

#include <cstdint>
#include <vector>

#include "base/codec.h"
#include "base/ids.h"

namespace nudge {

/// The commits after `previous_step`, up to `last_step`.
struct CommitRange {
  Step previous_step;
  Step last_step;

  [[nodiscard]] bool contains(Step step) const { return previous_step < step && step <= last_step; }
  friend bool operator==(const CommitRange&, const CommitRange&) = default;
  NUDGE_FIELDS(previous_step, last_step)
};

struct HistoryHealth {
  std::vector<CommitRange> missing_ranges;  ///< Not yet copied, corrupt or unreadable.
  std::uint64_t unchecked_file_count = 0;   ///< Files of an earlier process that this one has not read yet.
  std::uint64_t damage_count = 0;           ///< Increases whenever a file is found to lack commits.
  bool is_import_pending = false;           ///< Missing commits may still come from the archive, once it is readable.
  Step trimmed_step;  ///< The later commits are readable from the replicated state, even if they are missing.

  [[nodiscard]] bool is_complete() const { return missing_ranges.empty() && unchecked_file_count == 0; }
  NUDGE_FIELDS(missing_ranges, unchecked_file_count, damage_count, is_import_pending, trimmed_step)
};

}  // namespace nudge
