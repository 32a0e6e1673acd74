#include "recovery/census_directory.h"

#include <tuple>

namespace nudge {

void CensusDirectory::add_entry(NodeId node, const CensusEntry& entry) {
  const ActivationId id = entry.summary.id;
  const auto [position, is_new] = candidates_.try_emplace(id, Candidate{node, entry});
  if (is_new) return;
  Candidate& best = position->second;
  if (entry.is_held() && best.entry.is_held()) {
    throw_error("two patches have the id {} in step {}", id.patch, id.step);
  }
  // The hash divides a lost node's patches among the holders of its copies.
  const auto get_key = [id](NodeId holder, const CensusEntry& held) {
    return std::tuple(held.evidence, held.rank, mix_bits(id.patch.value ^ holder.value));
  };
  if (get_key(node, entry) < get_key(best.node, best.entry)) best = {node, entry};
}

std::map<NodeId, std::vector<CensusEntry>> CensusDirectory::list_lost_activations() const {
  std::map<NodeId, std::vector<CensusEntry>> lost;
  for (const auto& [id, candidate] : candidates_) {
    if (!candidate.entry.is_held()) lost[candidate.node].push_back(candidate.entry);
  }
  return lost;
}

CensusTally CensusDirectory::compute_tally(Step step, std::uint64_t begin_index, std::uint64_t end_index) const {
  CensusTally tally;
  std::vector<RecordSummary> inputs;
  for (const auto& [id, candidate] : candidates_) {
    if (id.step != step) continue;
    tally.merge_result({1, candidate.entry.summary.token, candidate.entry.summary.input_hash});
    inputs.push_back({id.patch, candidate.entry.summary.token});
  }
  tally.gaps = find_patch_gaps(inputs, begin_index, end_index);
  return tally;
}

bool CensusDirectory::can_claim(const ActivationSummary& claim) const {
  const auto found = candidates_.find(claim.id);
  if (found == candidates_.end()) return true;
  if (found->second.entry.summary.input_hash != claim.input_hash) {
    throw_error("two executions of step {} disagree on the state of patch {}: a task is nondeterministic",
                claim.id.step - 1, claim.id.patch);
  }
  return false;
}

}  // namespace nudge
