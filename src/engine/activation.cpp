#include "engine/activation.h"

namespace nudge {

void ActivationState::begin_step(Step step, const Hash128& record_hash) {
  execution.begin_step(step);
  id = execution.get_id();
  token = execution.get_state().get_token();
  input_hash = record_hash;
}

bool Activation::has_split_stage() const {
  return std::ranges::count_if(execution.get_graph().get_tasks(), [](const StageGraph::Task& task) {
           return task.kind == TaskKind::kCompute && task.predecessor_count == 0;
         }) >= 3;
}

void Activation::update_neighbors() {
  const std::span<const StageGraph::Port> sends = execution.get_graph().get_sends();
  const auto [patch, step] = execution.get_id();
  if (sends.empty() || std::exchange(neighbors_step, step) == step) return;
  neighbors.clear();
  for (const StageGraph::Port& port : sends) {
    if (port.peer != patch) neighbors.push_back(port.peer);
  }
  std::ranges::sort(neighbors);
  neighbors.erase(std::ranges::unique(neighbors).begin(), neighbors.end());
}

}  // namespace nudge
