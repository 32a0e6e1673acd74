#include "cli/options.h"

#include "cli/run_identity.h"

namespace nudge {

Workload load_workload(const WorkloadOptions& options, std::uint64_t default_scale,
                       const ApplicationFactory& create_application) {
  Workload workload{.scale = options.scale.value_or(default_scale)};
  workload.application = create_application({options.path, workload.scale, options.cost_scale});
  workload.final_step = {options.step_count.value_or(workload.application->get_step_count())};
  return workload;
}

NodeOptions build_node_options(const RunOptions& options, const Workload& workload) {
  NodeOptions node{.policy = options.policy, .audit_fraction = options.audit_fraction};
  node.control.expected_node_count = options.node_count;
  node.control.run_identity = build_run_identity(*workload.application, workload.scale);
  node.control.settings = {.final_step = workload.final_step,
                           .commit_interval = options.workload.commit_interval,
                           .keep_last = options.keep_last,
                           .keep_every = options.keep_every};
  return node;
}

}  // namespace nudge
