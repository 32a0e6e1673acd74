#include "graph/step_declarations.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace nudge {

const StageGraph::Port* StepDeclarations::MessageSet::add_ports(std::span<const StageGraph::Port> ports) {
  if (ports.empty()) return nullptr;
  if (sorted_count < names.size()) {
    auto* const unsorted = names.begin() + std::exchange(sorted_count, names.size());
    std::sort(unsorted, names.end());
    std::inplace_merge(std::upper_bound(names.begin(), unsorted, *unsorted), unsorted, names.end());
  }
  for (const StageGraph::Port& port : ports) {
    const MessageName name{port.tag, port.peer};
    if (std::binary_search(names.begin(), names.begin() + sorted_count, name)) return &port;
    names.push_back(name);
  }
  return nullptr;
}

void StepDeclarations::clear() {
  for (MessageSet* messages : {&sends_, &receives_}) {
    erase_all(messages->names);
    messages->sorted_count = 0;
  }
  erase_all(rounds_);
  merge_edges_.clear();
}

void StepDeclarations::add_stage(const StageGraph& graph, Step step) {
  for (const ContributionSpec& spec : graph.get_contributions()) {
    auto* const position = std::ranges::lower_bound(rounds_, spec.round, {}, &ContributionSpec::round);
    if (position != rounds_.end() && position->round == spec.round) {
      throw_error("it contributes twice to reduction round {} of step {}. Give each reduction of a step its own round",
                  spec.round, step);
    }
    rounds_.insert(position, spec);
  }
  const std::span<const StageGraph::Port> sends = graph.get_sends();
  const StageGraph::Port* repeated = sends_.add_ports(sends);
  for (std::uint32_t index = 1; index < sends.size() && repeated == nullptr; ++index) {
    if (graph.get_send_table().find_port(sends[index].peer, sends[index].tag, {0, index})) repeated = &sends[index];
  }
  if (repeated != nullptr) {
    throw_error("it reuses the message tag {}: it sends twice to patch {} in one step. Include the stage in the tag",
                repeated->tag, repeated->peer);
  }
  if (const StageGraph::Port* port = receives_.add_ports(graph.get_receives())) {
    throw_error(
        "it reuses the message tag {}: an earlier stage received it from patch {}. Include the stage in the tag",
        port->tag, port->peer);
  }
}

void StepDeclarations::add_to_summary(ActivationId id, const Token& token, StepSummary& summary) const {
  summary.add_activation(id, token, rounds_);
  for (const MergeEdge edge : merge_edges_) summary.add_merge_edge(edge);
  // A received message proves that its source exists, so a halo exchange leaves nothing to look up.
  thread_local absl::flat_hash_set<PatchId> known_peers;
  known_peers.clear();
  known_peers.insert(id.patch);
  for (const auto& [tag, source] : receives_.names) known_peers.insert(source);
  for (const auto& [tag, destination] : sends_.names) {
    if (known_peers.insert(destination).second) summary.add_destination(destination, id.patch);
  }
}

}  // namespace nudge
