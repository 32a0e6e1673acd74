#include "stealing/defragmentation.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace nudge {
namespace {

constexpr std::uint32_t kMaxComponentPatchCount = 12;
/// Moving more of a node's work than this at once would undo the balance.
constexpr float kMaxFragmentWorkShare = 0.08F;
constexpr float kMaxTotalComponentWorkShare = 0.2F;
/// Larger patches, relative to the node's mean, were moved for their work and would only be stolen again.
constexpr float kMaxFragmentPatchWorkFactor = 3.0F;
/// Single patches move in every third pass. The number is odd, so that their direction still alternates.
constexpr std::uint32_t kSinglePatchPassInterval = 3;

/// Patches of one node that are connected by their messages.
struct Component {
  std::vector<LocalPatch> patches;
  float step_work = 0;
  bool is_small = true;
  std::map<NodeId, int> remote_neighbor_counts;
};

class FragmentSelector {
 public:
  FragmentSelector(const LoadSurvey& survey, const PatchHost& host, NodeId self)
      : survey_(survey), host_(host), self_(self) {
    for (const SurveyedPatch& entry : survey.patches) entries_.emplace(entry.patch.id, &entry);
  }

  void select_small_components(PatchesByNode& selection) {
    float remaining_work = kMaxTotalComponentWorkShare * survey_.step_work;
    for (const SurveyedPatch& entry : survey_.patches) {
      if (!entry.patch.is_on_border || component_seeds_.contains(entry.patch.id)) continue;
      const Component component = explore_component(entry);
      if (!component.is_small || component.remote_neighbor_counts.empty() || component.step_work > remaining_work)
        continue;
      remaining_work -= component.step_work;
      const NodeId destination =
          std::ranges::max_element(component.remote_neighbor_counts, {}, &std::pair<const NodeId, int>::second)->first;
      for (const LocalPatch& patch : component.patches) {
        selected_ids_.insert(patch.id);
        selection[destination].push_back(patch);
      }
    }
  }

  void select_protruding_patches(std::uint64_t pass_index, PatchesByNode& selection) const {
    const float max_work =
        std::min(kMaxFragmentPatchWorkFactor * get_mean_work(), kMaxFragmentWorkShare * survey_.step_work);
    for (const SurveyedPatch& entry : survey_.patches) {
      if (!entry.patch.is_on_border || !can_move(entry) || entry.step_work > max_work ||
          selected_ids_.contains(entry.patch.id))
        continue;
      const NodeId destination = find_nearest_node(entry.patch);
      if (destination != self_ && (destination > self_) == (pass_index % 2 == 0)) {
        selection[destination].push_back(entry.patch);
      }
    }
  }

 private:
  [[nodiscard]] static bool can_move(const SurveyedPatch& entry) { return entry.patch.is_movable && entry.is_cheap(); }
  [[nodiscard]] float get_mean_work() const { return survey_.step_work / static_cast<float>(survey_.patches.size()); }

  /// Stops as soon as the component proves large, so the interior of a large one is not visited.
  [[nodiscard]] Component explore_component(const SurveyedPatch& seed) {
    Component component;
    const auto add_patch = [&](const SurveyedPatch& entry) {
      const auto [found, is_new] = component_seeds_.emplace(entry.patch.id, seed.patch.id);
      if (is_new) {
        component.patches.push_back(entry.patch);
        component.step_work += entry.step_work;
      }
      component.is_small &= found->second == seed.patch.id && can_move(entry) &&
                            component.patches.size() <= kMaxComponentPatchCount &&
                            component.step_work <= kMaxFragmentWorkShare * survey_.step_work;
    };
    add_patch(seed);
    for (std::size_t index = 0; component.is_small && index < component.patches.size(); ++index) {
      for (const NeighborLocation& neighbor : host_.list_neighbors(component.patches[index])) {
        if (const auto found = entries_.find(neighbor.patch); found != entries_.end()) {
          add_patch(*found->second);
        } else if (neighbor.node != self_ && neighbor.node != NodeId{}) {
          ++component.remote_neighbor_counts[neighbor.node];
        }
      }
    }
    return component;
  }

  [[nodiscard]] NodeId find_nearest_node(const LocalPatch& patch) const {
    const std::vector<NeighborLocation> neighbors = host_.list_neighbors(patch);
    const NodeId home = host_.get_home(patch.id);
    const auto get_affinity = [&](NodeId node) {
      return 2 * std::ranges::count(neighbors, node, &NeighborLocation::node) + (node == home ? 1 : 0);
    };
    NodeId nearest = self_;
    for (const NeighborLocation& neighbor : neighbors) {
      if (neighbor.node != NodeId{} && get_affinity(neighbor.node) > get_affinity(nearest)) nearest = neighbor.node;
    }
    return nearest;
  }

  const LoadSurvey& survey_;
  const PatchHost& host_;
  NodeId self_;
  absl::flat_hash_map<PatchId, const SurveyedPatch*> entries_;
  absl::flat_hash_map<PatchId, PatchId> component_seeds_;  ///< For each visited patch, where its search began.
  absl::flat_hash_set<PatchId> selected_ids_;
};

}  // namespace

PatchesByNode select_fragments(const LoadSurvey& survey, const PatchHost& host, NodeId self, std::uint64_t pass_index) {
  PatchesByNode selection;
  FragmentSelector selector(survey, host, self);
  selector.select_small_components(selection);
  if (pass_index % kSinglePatchPassInterval == 0) selector.select_protruding_patches(pass_index, selection);
  return selection;
}

void limit_total_size(std::vector<LocalPatch>& patches, std::uint64_t max_size_bytes) {
  std::uint64_t size_bytes = 0;
  std::erase_if(patches, [&](const LocalPatch& patch) {
    if (patch.size_bytes > max_size_bytes - size_bytes) return true;
    size_bytes += patch.size_bytes;
    return false;
  });
}

}  // namespace nudge
