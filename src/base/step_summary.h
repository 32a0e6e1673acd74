// The rules of the core API that span patches. The reference and the nodes both check them with this summary.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/partial_reduction.h"
#include "base/patch_message.h"

namespace nudge {

/// A sends_to_merge_target message.
struct MergeEdge {
  PatchId source;
  PatchId target;
  friend auto operator<=>(const MergeEdge&, const MergeEdge&) = default;
  NUDGE_FIELDS(source, target)
};

/// An id that exactly one patch must have.
struct PatchReference {
  Step step;
  PatchId patch;
  /// Sent a message to `patch` in `step`. Without a sender, `patch` was spawned in `step`, for the next one.
  std::optional<PatchId> sender;
  friend auto operator<=>(const PatchReference&, const PatchReference&) = default;
  NUDGE_FIELDS(step, patch, sender)
};

/// Describes some finished activations of one step. Its encoded size does not grow with their number, only with the
/// spawns, merges and one-way messages among them.
class StepSummary {
 public:
  /// `token` is the patch's at the start of the step. `rounds` are sorted.
  void add_activation(ActivationId id, const Token& token, std::span<const ContributionSpec> rounds);
  /// `patch` exists in the next step.
  void add_successor(PatchId patch, bool is_spawned);
  /// For a message whose sender has no evidence that `destination` exists.
  void add_destination(PatchId destination, PatchId sender);
  /// Once for the sender and once for the receiver.
  void add_merge_edge(MergeEdge edge);
  void merge_summary(const StepSummary& other);

  /// Returns what other nodes need: no lists of patches, and no destinations that are among those patches.
  [[nodiscard]] StepSummary create_report();
  /// True if the summary includes every activation of the step.
  [[nodiscard]] bool is_complete() const;
  /// Nothing unless is_complete.
  [[nodiscard]] std::optional<std::string> find_violation() const;

  [[nodiscard]] const std::vector<PatchReference>& get_references() const { return references_; }
  /// False if no patch or successor has this id. Also works for a report.
  [[nodiscard]] bool may_contain(PatchId patch) const { return first_id_ <= patch && patch <= last_id_; }
  /// Appends `reference` once for each patch that it refers to. A report has none.
  void append_matches(const PatchReference& reference, std::vector<PatchReference>& matches);

  NUDGE_FIELDS(step_, token_sum_, first_id_, last_id_, contributor_, rounds_, round_violation_, open_merges_,
               references_)

 private:
  void add_rounds(PatchId contributor, std::span<const ContributionSpec> rounds);
  void extend_id_range(PatchId first, PatchId last);

  Step step_;
  Token token_sum_;
  PatchId first_id_{~std::uint64_t{0}};
  PatchId last_id_;
  std::optional<PatchId> contributor_;  ///< The patch whose rounds_ all others must have too.
  std::vector<ContributionSpec> rounds_;
  std::optional<std::string> round_violation_;
  std::vector<MergeEdge> open_merges_;  ///< Sorted. Those of which only one end is included.
  std::vector<PatchReference> references_;

  std::vector<PatchId> patches_;
  std::vector<PatchId> successors_;
  bool are_ids_sorted_ = false;
};

/// The summaries of the steps that commit together.
using StepSummaries = std::map<Step, StepSummary>;
void merge_summaries(StepSummaries& total, const StepSummaries& other);

/// `matches` are the results of append_matches for `references`, over all activations.
[[nodiscard]] std::optional<std::string> find_reference_violation(std::vector<PatchReference> references,
                                                                  std::vector<PatchReference> matches);
/// `id` is that of two activations.
[[nodiscard]] std::string describe_duplicate_id(ActivationId id);
[[nodiscard]] std::string describe_missing_contribution(PatchId patch, ReductionKey key);

}  // namespace nudge
