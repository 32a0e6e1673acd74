// The work of each task, independent of how the tasks are scheduled. The MPI benchmark peers use it too.
#pragma once

#include <cstdint>
#include <span>

#include "nudge/mesh_types.h"
#include "stencil/cost.h"
#include "stencil/flares.h"
#include "stencil/kernels.h"
#include "stencil/payload.h"
#include "stencil/workload.h"

namespace nudge::stencil {

/// The reduction results that a task uses. Every bit of them reaches the output.
struct GlobalInputs {
  Summary lagged_summary{0, 0};  ///< Of the state that steps.dt_reduction selects; zero if there is none yet.
  double decision_history = 0;   ///< A hash of the sums that decided solver iterations and retries.
};

/// Thread-safe.
class Model {
 public:
  /// Throws Error if `cost_scale` is negative or `scale` makes too many patches or flares.
  Model(const Workload& workload, std::uint64_t scale, double cost_scale);

  [[nodiscard]] const Workload& get_workload() const { return workload_; }
  [[nodiscard]] int get_root_side() const { return root_side_; }
  [[nodiscard]] const FlareField& get_flares() const { return flares_; }
  [[nodiscard]] const Stencil& get_stencil() const { return stencil_; }
  [[nodiscard]] const PayloadModel& get_payload() const { return payload_; }

  void initialize_cells(const mesh::Index& root_position, mesh::OutputView output) const;
  /// Includes the flares and the cost scale.
  [[nodiscard]] double compute_cost_ms(const TaskIdentity& task) const;
  /// Updates the cells in `boxes` and spends the task's injected cost.
  void run_update(const TaskIdentity& task, const GlobalInputs& globals, std::span<const mesh::Box> boxes,
                  ConstBytes payload, mesh::InputView input, mesh::OutputView output) const;

 private:
  Workload workload_;
  int root_side_;
  double cost_scale_;
  FlareField flares_;
  CostModel costs_;
  Stencil stencil_;
  PayloadModel payload_;
  RandomKey forcing_key_;
};

}  // namespace nudge::stencil
