#include "stencil/model.h"

#include <fmt/format.h>

namespace nudge::stencil {

Model::Model(const Workload& workload, std::uint64_t scale, double cost_scale)
    : workload_(workload),
      root_side_(compute_root_side(workload.mesh, scale)),
      cost_scale_(cost_scale),
      flares_(workload, root_side_),
      costs_(workload.cost, workload.seed),
      stencil_(workload.mesh),
      payload_(workload, root_side_),
      forcing_key_(workload.seed, RandomStream::kForcing) {
  constexpr double kMaxCostScale = 1e6;
  if (!(cost_scale >= 0 && cost_scale <= kMaxCostScale)) {
    throw Error(fmt::format("--cost-scale is {}; allowed: a number from 0 to {}", cost_scale, kMaxCostScale));
  }
}

void Model::initialize_cells(const mesh::Index& root_position, mesh::OutputView output) const {
  const RandomKey key(workload_.seed, RandomStream::kInitialData);
  stencil_.initialize_cells(key.derive_from_patch(0, root_position), output);
}

double Model::compute_cost_ms(const TaskIdentity& task) const {
  if (cost_scale_ == 0) return 0;
  return cost_scale_ *
         costs_.compute_cost_ms(task, flares_.get_effect(task.level, task.position, task.step).cost_factor);
}

void Model::run_update(const TaskIdentity& task, const GlobalInputs& globals, std::span<const mesh::Box> boxes,
                       ConstBytes payload, mesh::InputView input, mesh::OutputView output) const {
  const double dt = (1 - globals.lagged_summary.min / 2) / (1 << task.attempt);
  const RandomKey key = task.derive_round_key(forcing_key_.derive_from_patch(task.level, task.position))
                            .derive_from_double(globals.lagged_summary.min)
                            .derive_from_double(globals.lagged_summary.sum)
                            .derive_from_double(globals.decision_history);
  stencil_.update_cells(boxes, dt, payload_.sample_bytes(key, payload, task.step), input, output);
  spend_cpu_time(compute_cost_ms(task));
}

}  // namespace nudge::stencil
