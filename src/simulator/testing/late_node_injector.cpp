#include "simulator/testing/late_node_injector.h"

#include <array>

namespace nudge {
namespace {

bool is_root(Machine& machine, const View& view) {
  return view.get_id(0) == machine.get_platform().process.get_node_id();
}

}  // namespace

FaultScenario generate_late_nodes_scenario(std::uint64_t seed) {
  constexpr std::uint64_t kStepCountFactor = 4;
  FaultScenario scenario = generate_fault_scenario(seed);
  scenario.workload.steps.count *= kStepCountFactor;
  scenario.simulation.cluster.node.control.settings.final_step.value *= kStepCountFactor;
  return scenario;
}

void LateNodeInjector::on_view(Machine& machine, const ViewPointer& view) {
  if (!is_root(machine, *view)) return;
  view_ = view;
  change_late_nodes(machine);
}

void LateNodeInjector::on_commit(Machine& machine, const CommitRecord& /*commit*/) {
  change_late_nodes(machine);
  if (!view_ || !is_root(machine, *view_) || !random_.draw_boolean(0.15)) return;
  const Member& member = random_.draw_element(view_->get_members());
  SimulatedCluster::find_node(machine)->get_control().request_slow_resources(
      view_->get_epoch(), {{member.id, member.is_degraded() ? Resource::kNone : Resource::kCpu}});
}

void LateNodeInjector::change_late_nodes(Machine& machine) {
  if (!view_ || !is_root(machine, *view_) || random_.draw_boolean(0.3)) return;
  const double probability = random_.draw_element(std::array{0.0, 0.1, 0.3, 0.3, 0.5, 0.9});
  std::set<NodeId> late_nodes;
  for (const Member& member : view_->get_members()) {
    if (random_.draw_boolean(probability)) late_nodes.insert(member.id);
  }
  SimulatedCluster::find_node(machine)->set_late_nodes(std::move(late_nodes));
}

}  // namespace nudge
