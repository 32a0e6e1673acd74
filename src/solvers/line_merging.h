// An inner patch of a gather tree joins the ConductingEnds of consecutive patches of one level into those of one longer
// patch. So the work of no patch grows with the length of the lines, but only with their changes of level.
#pragma once

#include "solvers/conducting_lines.h"

namespace nudge::mesh {

class MergedLines {
 public:
  /// Each of `records` has the ConductingEnds of one system after another, which belong to the operations `names`.
  MergedLines(std::span<const std::string_view> names, const PatchGrid& grid, std::span<const GatheredRecord> records);

  /// The records of the longer patches. Each has the id of its first patch.
  [[nodiscard]] std::vector<std::pair<PatchId, ArrayPacker>> pack_records() const;
  /// Turns the replies to those records into the arrays for GatherTree::send_replies.
  [[nodiscard]] std::vector<std::vector<double>> split_replies(std::span<ArrayUnpacker> replies);
  /// For one system, whose `replies` follow each other.
  [[nodiscard]] std::vector<double> split_replies(std::size_t system, std::span<const double> replies);
  /// Those of the ends of all records. The merged ends have narrower ones.
  [[nodiscard]] SolutionBounds find_bounds(std::size_t system) const;

 private:
  std::size_t line_count_;
  std::vector<std::vector<ConductingEnds>> ends_;  ///< By system and record.
  std::vector<std::vector<std::size_t>> runs_;     ///< The indices of consecutive records.
  std::vector<std::vector<LineChain>> chains_;     ///< By run and system.
};

}  // namespace nudge::mesh
