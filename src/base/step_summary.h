// The rules of the core API that span patches. The reference and the nodes both check them with this summary.
#pragma once

#include <functional>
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

/// Ids of one step, and references to them.
struct StepIds {
  std::vector<PatchId> patches;
  std::vector<PatchId> successors;  ///< The patches of the next step.
  std::vector<PatchReference> references;
  NUDGE_FIELDS(patches, successors, references)

  [[nodiscard]] std::size_t get_entry_count() const { return patches.size() + successors.size() + references.size(); }
  void append_ids(const StepIds& other);
  void sort_ids();
  /// The ids are sorted.
  [[nodiscard]] std::size_t count_matches(const PatchReference& reference) const;
  /// Returns the lowest one. The lists must have all occurrences of the ids that `references` name.
  [[nodiscard]] std::optional<PatchReference> find_violated_reference();
  [[nodiscard]] std::map<NodeId, StepIds> split_by_owner(const std::function<NodeId(PatchId)>& find_owner) const;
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

  /// Drops the references to destinations that are among this summary's patches. Sorts the ids.
  void remove_matched_destinations();
  /// Returns what other nodes need: no lists of patches, and no destinations that are among those patches.
  [[nodiscard]] StepSummary create_report();
  /// Has neither lists of patches nor references. has_references tells whether there are any.
  [[nodiscard]] StepSummary create_report_without_references();
  /// True if the summary includes every activation of the step.
  [[nodiscard]] bool is_complete() const;
  /// True if the patches have called keep_step or end_run.
  [[nodiscard]] bool is_marked() const;
  /// Nothing unless is_complete.
  [[nodiscard]] std::optional<std::string> find_violation() const;

  [[nodiscard]] const std::vector<PatchReference>& get_references() const { return ids_.references; }
  [[nodiscard]] bool has_references() const { return has_omitted_references_ || !ids_.references.empty(); }
  [[nodiscard]] const StepIds& get_ids() const { return ids_; }
  /// Appends `reference` once for each patch that it refers to. A report has none.
  void append_matches(const PatchReference& reference, std::vector<PatchReference>& matches);

  NUDGE_FIELDS(step_, token_sum_, contributor_, rounds_, round_violation_, open_merges_, has_omitted_references_,
               ids_.references)

 private:
  void add_rounds(PatchId contributor, std::span<const ContributionSpec> rounds);
  [[nodiscard]] std::size_t count_matches(const PatchReference& reference);

  Step step_;
  Token token_sum_;
  std::optional<PatchId> contributor_;  ///< The patch whose rounds_ all others must have too.
  std::vector<ContributionSpec> rounds_;
  std::optional<std::string> round_violation_;
  std::vector<MergeEdge> open_merges_;  ///< Sorted. Those of which only one end is included.
  bool has_omitted_references_ = false;
  StepIds ids_;
  bool are_ids_sorted_ = false;
};

/// The summaries of the steps that commit together.
using StepSummaries = std::map<Step, StepSummary>;
void merge_summaries(StepSummaries& total, const StepSummaries& other);
/// Removes those of the steps up to `last_step`, and returns them.
[[nodiscard]] StepSummaries take_summaries_through(StepSummaries& summaries, Step last_step);

/// `matches` are the results of append_matches for `references`, over all activations.
[[nodiscard]] std::optional<std::string> find_reference_violation(std::vector<PatchReference> references,
                                                                  std::vector<PatchReference> matches);
[[nodiscard]] std::string describe_violated_reference(const PatchReference& reference);
/// `id` is that of two activations.
[[nodiscard]] std::string describe_duplicate_id(ActivationId id);
[[nodiscard]] std::string describe_missing_contribution(PatchId patch, ReductionKey key);

}  // namespace nudge
