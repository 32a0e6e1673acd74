#include "graph/step_declarations.h"

#include <algorithm>

namespace nudge {
namespace {

/// Returns false if the sorted `elements` have an equivalent of `element`.
template <typename Elements, typename Projection = std::identity>
bool insert_unique(Elements& elements, const typename Elements::value_type& element, Projection get_key = {}) {
  const auto position = std::ranges::lower_bound(elements, std::invoke(get_key, element), {}, get_key);
  if (position != elements.end() && std::invoke(get_key, *position) == std::invoke(get_key, element)) return false;
  elements.insert(position, element);
  return true;
}

}  // namespace

void StepDeclarations::clear() {
  erase_all(sends_);
  erase_all(receives_);
  erase_all(rounds_);
  merge_edges_.clear();
}

void StepDeclarations::add_stage(const StageGraph& graph, Step step) {
  for (const ContributionSpec& spec : graph.get_contributions()) {
    if (insert_unique(rounds_, spec, &ContributionSpec::round)) continue;
    throw_error("it contributes twice to reduction round {} of step {}. Give each reduction of a step its own round",
                spec.round, step);
  }
  for (const StageGraph::Port& port : graph.get_sends()) {
    if (insert_unique(sends_, {port.tag, port.peer})) continue;
    throw_error("it reuses the message tag {}: it sends twice to patch {} in one step. Include the stage in the tag",
                port.tag, port.peer);
  }
  for (const StageGraph::Port& port : graph.get_receives()) {
    if (!std::ranges::binary_search(receives_, MessageName{port.tag, port.peer})) continue;
    throw_error(
        "it reuses the message tag {}: an earlier stage received it from patch {}. Include the stage in the tag",
        port.tag, port.peer);
  }
  for (const StageGraph::Port& port : graph.get_receives()) insert_unique(receives_, {port.tag, port.peer});
}

void StepDeclarations::add_to_summary(ActivationId id, const Token& token, StepSummary& summary) const {
  summary.add_activation(id, token, rounds_);
  for (const MergeEdge edge : merge_edges_) summary.add_merge_edge(edge);
  // A received message proves that its source exists, so a halo exchange leaves nothing to look up.
  SmallVector<PatchId, 32> known_peers{id.patch};
  for (const auto& [tag, source] : receives_) insert_unique(known_peers, source);
  for (const auto& [tag, destination] : sends_) {
    if (insert_unique(known_peers, destination)) summary.add_destination(destination, id.patch);
  }
}

}  // namespace nudge
