// The scalars and persistent reductions of a run's steps, as CSV.
#pragma once

#include <limits>
#include <string>
#include <vector>

#include "base/commit_record.h"
#include "mesh/stored_layout.h"

namespace nudge {

class SeriesTable {
 public:
  explicit SeriesTable(Step first_step = {1}, Step last_step = {std::numeric_limits<std::uint64_t>::max()})
      : first_step_(first_step), last_step_(last_step) {}

  /// Adds a row for each step of `commit` from `first_step` to `last_step`. Commits must come in order.
  void add_commit(const CommitRecord& commit);
  /// The columns of `names`, or all if it is empty. Throws Error if the rows lack one.
  [[nodiscard]] std::string format_csv(const mesh::Configuration& configuration,
                                       const std::vector<std::string>& names = {}) const;

 private:
  Step first_step_;
  Step last_step_;
  std::vector<Step> steps_;
  std::vector<ReductionResult> results_;  ///< In the order of their keys.
};

}  // namespace nudge
