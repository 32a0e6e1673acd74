// The stencil application as a conventional MPI code for a fixed mesh. It overlaps halos and reductions with interior
// tasks, has no barrier, and stores nothing.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <memory>

#include "base/hash.h"
#include "mpi_peer/halo_exchange.h"
#include "mpi_peer/summary_reduction.h"

namespace nudge::peer {

enum class Mapping : std::uint8_t { kHilbert, kHilbertByCost, kCyclic };

struct SolverOptions {
  Mapping mapping = Mapping::kHilbert;
  int repartition_interval = 1;  ///< Steps between repartitions, for kHilbertByCost.
};

/// One per rank. All methods are collective.
class Solver {
 public:
  /// Throws Error if the workload refines the mesh, or has solver iterations or retries.
  Solver(const stencil::Model& model, const SolverOptions& options);

  void run_steps();
  /// Both are totals over all ranks.
  [[nodiscard]] double reduce_task_cpu_s() const;
  [[nodiscard]] Hash128 reduce_checksum();

 private:
  using Clock = std::chrono::steady_clock;

  void run_stage(Step step, int stage);
  void run_task(Patch& patch, const stencil::TaskIdentity& task);
  void rewrite_payloads(Step step);
  void repartition_patches();
  /// Runs `function`, and excludes its CPU time from the task time.
  void run_communication(const auto& function);

  const stencil::Model* model_;
  SolverOptions options_;
  Layout layout_;
  int rank_ = 0;
  int rank_count_ = 0;
  Partition partition_;
  LocalPatches patches_;
  std::unique_ptr<HaloExchange> exchange_;
  std::array<SummaryReduction, 2> reductions_;  ///< By step modulo the lag.
  stencil::GlobalInputs globals_;
  Clock::time_point last_poll_time_;
  double task_cpu_s_ = 0;
};

}  // namespace nudge::peer
