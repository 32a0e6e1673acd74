#include "stealing/patch_selection.h"

#include <algorithm>

namespace nudge {
namespace {

/// A patch may exceed the work that is still needed by this factor.
constexpr float kMaxOvershoot = 1.34F;
/// How much a patch whose neighbours would all become remote is penalized.
constexpr float kCutWeight = 0.8F;
/// Larger patches, relative to the node's mean, were moved for their work and would only be stolen again.
constexpr float kMaxStrayWorkFactor = 3.0F;
/// Moving more of a node's work than this in one patch would undo the balance.
constexpr float kMaxStrayWorkShare = 0.1F;

struct Candidate {
  const SurveyedPatch* entry;
  std::vector<NeighborLocation> neighbors;
  int cut_increase = 0;  ///< Neighbours on the victim, less neighbours on the thief.

  /// The lowest is taken first.
  [[nodiscard]] float get_score() const {
    const float cut_share =
        neighbors.empty() ? 0 : static_cast<float>(cut_increase) / static_cast<float>(neighbors.size());
    return (1 + kCutWeight * std::clamp(cut_share, -1.0F, 1.0F)) / entry->work;
  }
};

int count_neighbors(const std::vector<NeighborLocation>& neighbors, NodeId node) {
  return static_cast<int>(std::ranges::count(neighbors, node, &NeighborLocation::node));
}

PatchId get_id(const Candidate& candidate) { return candidate.entry->patch.id; }

/// In id order.
std::vector<Candidate> list_candidates(const LoadSurvey& survey, const PatchHost& host,
                                       const SelectionRequest& request) {
  std::vector<Candidate> candidates;
  for (const SurveyedPatch& entry : survey.patches) {
    if (!entry.is_worth_moving() || entry.work < request.min_patch_work || entry.work > kMaxOvershoot * request.work) {
      continue;
    }
    Candidate& candidate = candidates.emplace_back(Candidate{.entry = &entry});
    if (!request.weighs_halo_cut) continue;
    candidate.neighbors = host.list_neighbors(entry.patch);
    candidate.cut_increase =
        count_neighbors(candidate.neighbors, request.victim) - count_neighbors(candidate.neighbors, request.thief);
  }
  std::ranges::stable_sort(candidates, {}, get_id);
  return candidates;
}

}  // namespace

std::vector<LocalPatch> select_patches(const LoadSurvey& survey, const PatchHost& host,
                                       const SelectionRequest& request) {
  std::vector<Candidate> candidates = list_candidates(survey, host, request);
  std::vector<LocalPatch> selected;
  SelectionRequest rest = request;
  const auto is_excluded = [&](const Candidate& candidate) {
    const SurveyedPatch& entry = *candidate.entry;
    return entry.work > kMaxOvershoot * rest.work || entry.patch.size_bytes > rest.max_size_bytes ||
           (!entry.is_cheap() && entry.step_work > rest.max_expensive_step_work);
  };
  while (std::erase_if(candidates, is_excluded), !candidates.empty()) {
    const auto best = std::ranges::min_element(candidates, {}, &Candidate::get_score);
    const SurveyedPatch& entry = *best->entry;
    selected.push_back(entry.patch);
    rest.work -= entry.work;
    rest.max_size_bytes -= entry.patch.size_bytes;
    rest.max_expensive_step_work -= entry.step_work;
    for (const NeighborLocation& neighbor : best->neighbors) {
      const auto found = std::ranges::lower_bound(candidates, neighbor.patch, {}, get_id);
      if (found != candidates.end() && get_id(*found) == neighbor.patch) found->cut_increase -= 2;
    }
    candidates.erase(best);
  }
  return selected;
}

std::map<NodeId, std::vector<LocalPatch>> select_stray_patches(const LoadSurvey& survey, const PatchHost& host,
                                                               NodeId self, std::uint64_t pass_index) {
  std::map<NodeId, std::vector<LocalPatch>> patches_by_destination;
  const float max_work =
      survey.step_work * std::min(kMaxStrayWorkFactor / static_cast<float>(survey.patches.size()), kMaxStrayWorkShare);
  for (const SurveyedPatch& entry : survey.patches) {
    if (!entry.patch.is_movable || !entry.is_cheap() || entry.step_work > max_work) continue;
    const std::vector<NeighborLocation> neighbors = host.list_neighbors(entry.patch);
    if (2 * count_neighbors(neighbors, self) > static_cast<int>(neighbors.size())) continue;
    const NodeId home = host.get_home(entry.patch.id);
    const auto get_affinity = [&](NodeId node) {
      return 2 * count_neighbors(neighbors, node) + (node == home ? 1 : 0);
    };
    NodeId destination = self;
    for (const NeighborLocation& neighbor : neighbors) {
      if (neighbor.node != NodeId{} && get_affinity(neighbor.node) > get_affinity(destination))
        destination = neighbor.node;
    }
    if (destination != self && (destination > self) == (pass_index % 2 == 0)) {
      patches_by_destination[destination].push_back(entry.patch);
    }
  }
  return patches_by_destination;
}

}  // namespace nudge
