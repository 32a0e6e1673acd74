#include "base/step_summary.h"

#include <algorithm>

namespace nudge {

void StepSummary::add_activation(ActivationId id, const Token& token, std::span<const ContributionSpec> rounds) {
  step_ = id.step;
  token_sum_ += token;
  patches_.push_back(id.patch);
  extend_id_range(id.patch, id.patch);
  add_rounds(id.patch, rounds);
}

void StepSummary::add_successor(PatchId patch, bool is_spawned) {
  successors_.push_back(patch);
  extend_id_range(patch, patch);
  if (is_spawned) references_.push_back({step_, patch, std::nullopt});
}

void StepSummary::add_destination(PatchId destination, PatchId sender) {
  references_.push_back({step_, destination, sender});
}

void StepSummary::add_merge_edge(MergeEdge edge) {
  const auto position = std::ranges::lower_bound(open_merges_, edge);
  if (position != open_merges_.end() && *position == edge) {
    open_merges_.erase(position);
  } else {
    open_merges_.insert(position, edge);
  }
}

void StepSummary::merge_summary(const StepSummary& other) {
  if (!other.contributor_) return;
  step_ = other.step_;
  token_sum_ += other.token_sum_;
  extend_id_range(other.first_id_, other.last_id_);
  if (!round_violation_) round_violation_ = other.round_violation_;
  add_rounds(*other.contributor_, other.rounds_);
  for (const MergeEdge edge : other.open_merges_) add_merge_edge(edge);
  references_.insert(references_.end(), other.references_.begin(), other.references_.end());
  patches_.insert(patches_.end(), other.patches_.begin(), other.patches_.end());
  successors_.insert(successors_.end(), other.successors_.begin(), other.successors_.end());
}

StepSummary StepSummary::create_report() {
  std::vector<PatchReference> matches;
  std::erase_if(references_, [&](const PatchReference& reference) {
    matches.clear();
    if (reference.sender) append_matches(reference, matches);
    return !matches.empty();
  });
  StepSummary report = *this;
  report.patches_ = std::vector<PatchId>();
  report.successors_ = std::vector<PatchId>();
  return report;
}

bool StepSummary::is_complete() const { return token_sum_ == kTotalToken; }

std::optional<std::string> StepSummary::find_violation() const {
  if (!is_complete()) return std::nullopt;
  if (open_merges_.empty()) return round_violation_;
  return fmt::format("the merge target {} did not receive the sends_to_merge_target message of patch {} in step {}",
                     open_merges_.front().target, open_merges_.front().source, step_);
}

void StepSummary::append_matches(const PatchReference& reference, std::vector<PatchReference>& matches) {
  if (!std::exchange(are_ids_sorted_, true)) {
    std::ranges::sort(patches_);
    std::ranges::sort(successors_);
  }
  const auto found = std::ranges::equal_range(reference.sender ? patches_ : successors_, reference.patch);
  matches.insert(matches.end(), found.size(), reference);
}

void StepSummary::add_rounds(PatchId contributor, std::span<const ContributionSpec> rounds) {
  if (!contributor_) {
    contributor_ = contributor;
    rounds_.assign(rounds.begin(), rounds.end());
  }
  const auto [known, added] = std::ranges::mismatch(rounds_, rounds);
  if (round_violation_ || (known == rounds_.end() && added == rounds.end())) return;
  if (added == rounds.end() || (known != rounds_.end() && known->round < added->round)) {
    round_violation_ = describe_missing_contribution(contributor, {step_, known->round});
  } else if (known == rounds_.end() || added->round < known->round) {
    round_violation_ = describe_missing_contribution(*contributor_, {step_, added->round});
  } else {
    round_violation_ = describe_declaration_conflict({step_, added->round});
  }
}

void StepSummary::extend_id_range(PatchId first, PatchId last) {
  first_id_ = std::min(first_id_, first);
  last_id_ = std::max(last_id_, last);
  are_ids_sorted_ = false;
}

void merge_summaries(StepSummaries& total, const StepSummaries& other) {
  for (const auto& [step, summary] : other) total[step].merge_summary(summary);
}

std::optional<std::string> find_reference_violation(std::vector<PatchReference> references,
                                                    std::vector<PatchReference> matches) {
  std::ranges::sort(references);
  std::ranges::sort(matches);
  for (const PatchReference& reference : references) {
    const std::size_t match_count = std::ranges::equal_range(matches, reference).size();
    if (reference.sender && match_count == 0) {
      return fmt::format("patch {} sends to patch {}, which does not exist in step {}", *reference.sender,
                         reference.patch, reference.step);
    }
    if (!reference.sender && match_count > 1) return describe_duplicate_id({reference.patch, reference.step + 1});
  }
  return std::nullopt;
}

std::string describe_duplicate_id(ActivationId id) {
  return fmt::format("two patches have the id {} in step {}: a patch that is spawned in step {} needs an unused id",
                     id.patch, id.step, id.step - 1);
}

std::string describe_missing_contribution(PatchId patch, ReductionKey key) {
  return fmt::format("patch {} has not contributed to {}, which needs one contribution from every patch", patch,
                     describe_reduction(key));
}

}  // namespace nudge
