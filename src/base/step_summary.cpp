#include "base/step_summary.h"

#include <algorithm>

#include "base/step_mark.h"

namespace nudge {
namespace {

bool is_violated(const PatchReference& reference, std::size_t match_count) {
  return reference.sender ? match_count == 0 : match_count > 1;
}

}  // namespace

void StepIds::append_ids(const StepIds& other) {
  patches.insert(patches.end(), other.patches.begin(), other.patches.end());
  successors.insert(successors.end(), other.successors.begin(), other.successors.end());
  references.insert(references.end(), other.references.begin(), other.references.end());
}

void StepIds::sort_ids() {
  std::ranges::sort(patches);
  std::ranges::sort(successors);
}

std::size_t StepIds::count_matches(const PatchReference& reference) const {
  return std::ranges::equal_range(reference.sender ? patches : successors, reference.patch).size();
}

std::optional<PatchReference> StepIds::find_violated_reference() {
  if (!references.empty()) sort_ids();
  std::optional<PatchReference> lowest;
  for (const PatchReference& reference : references) {
    if (is_violated(reference, count_matches(reference))) lowest = std::min(lowest.value_or(reference), reference);
  }
  return lowest;
}

std::map<NodeId, StepIds> StepIds::split_by_owner(const std::function<NodeId(PatchId)>& find_owner) const {
  std::map<NodeId, StepIds> parts;
  for (const PatchId patch : patches) parts[find_owner(patch)].patches.push_back(patch);
  for (const PatchId patch : successors) parts[find_owner(patch)].successors.push_back(patch);
  for (const PatchReference& reference : references) parts[find_owner(reference.patch)].references.push_back(reference);
  return parts;
}

void StepSummary::add_activation(ActivationId id, const Token& token, std::span<const ContributionSpec> rounds) {
  step_ = id.step;
  token_sum_ += token;
  ids_.patches.push_back(id.patch);
  are_ids_sorted_ = false;
  add_rounds(id.patch, rounds);
}

void StepSummary::add_successor(PatchId patch, bool is_spawned) {
  ids_.successors.push_back(patch);
  are_ids_sorted_ = false;
  if (is_spawned) ids_.references.push_back({step_, patch, std::nullopt});
}

void StepSummary::add_destination(PatchId destination, PatchId sender) {
  ids_.references.push_back({step_, destination, sender});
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
  if (!round_violation_) round_violation_ = other.round_violation_;
  add_rounds(*other.contributor_, other.rounds_);
  for (const MergeEdge edge : other.open_merges_) add_merge_edge(edge);
  has_omitted_references_ |= other.has_omitted_references_;
  ids_.append_ids(other.ids_);
  are_ids_sorted_ = false;
}

void StepSummary::remove_matched_destinations() {
  std::erase_if(ids_.references,
                [this](const PatchReference& reference) { return reference.sender && count_matches(reference) > 0; });
}

StepSummary StepSummary::create_report() {
  remove_matched_destinations();
  StepSummary report = create_report_without_references();
  report.has_omitted_references_ = has_omitted_references_;
  report.ids_.references = ids_.references;
  return report;
}

StepSummary StepSummary::create_report_without_references() {
  StepIds ids = std::exchange(ids_, {});
  StepSummary report = *this;
  ids_ = std::move(ids);
  report.has_omitted_references_ = has_references();
  return report;
}

bool StepSummary::is_complete() const { return token_sum_ == kTotalToken; }

bool StepSummary::is_marked() const {
  const auto first = std::ranges::lower_bound(rounds_, kKeepStepRound, {}, &ContributionSpec::round);
  return first != rounds_.end() && is_mark_round(first->round);
}

std::optional<std::string> StepSummary::find_violation() const {
  if (!is_complete()) return std::nullopt;
  if (open_merges_.empty()) return round_violation_;
  return fmt::format("the merge target {} did not receive the sends_to_merge_target message of patch {} in step {}",
                     open_merges_.front().target, open_merges_.front().source, step_);
}

void StepSummary::append_matches(const PatchReference& reference, std::vector<PatchReference>& matches) {
  matches.insert(matches.end(), count_matches(reference), reference);
}

std::size_t StepSummary::count_matches(const PatchReference& reference) {
  if (!std::exchange(are_ids_sorted_, true)) ids_.sort_ids();
  return ids_.count_matches(reference);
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

void merge_summaries(StepSummaries& total, const StepSummaries& other) {
  for (const auto& [step, summary] : other) total[step].merge_summary(summary);
}

StepSummaries take_summaries_through(StepSummaries& summaries, Step last_step) {
  StepSummaries taken;
  while (!summaries.empty() && summaries.begin()->first <= last_step)
    taken.insert(summaries.extract(summaries.begin()));
  return taken;
}

std::optional<std::string> find_reference_violation(std::vector<PatchReference> references,
                                                    std::vector<PatchReference> matches) {
  std::ranges::sort(references);
  std::ranges::sort(matches);
  for (const PatchReference& reference : references) {
    if (is_violated(reference, std::ranges::equal_range(matches, reference).size()))
      return describe_violated_reference(reference);
  }
  return std::nullopt;
}

std::string describe_violated_reference(const PatchReference& reference) {
  if (!reference.sender) return describe_duplicate_id({reference.patch, reference.step + 1});
  return fmt::format("patch {} sends to patch {}, which does not exist in step {}", *reference.sender, reference.patch,
                     reference.step);
}

std::string describe_duplicate_id(ActivationId id) {
  return fmt::format("two patches have the id {} in step {}: a patch that is spawned in step {} needs an unused id",
                     id.patch, id.step, id.step - 1);
}

std::string describe_missing_contribution(PatchId patch, ReductionKey key) {
  if (is_mark_round(key.round)) {
    return fmt::format("the patches disagree on {}: patch {} has not made the same call as another one",
                       describe_reduction(key), patch);
  }
  return fmt::format("patch {} has not contributed to {}, which needs one contribution from every patch", patch,
                     describe_reduction(key));
}

}  // namespace nudge
