// Creates a node's initial patches before their owners are final, since only an initializer knows a patch's size.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "engine/dispatcher.h"
#include "recovery/recovery_messages.h"

namespace nudge {

class InitialPatches {
 public:
  using ResultCallback = std::function<void(BudgetReport)>;

  InitialPatches(const EngineContext& context, Dispatcher& dispatcher) : context_(context), dispatcher_(dispatcher) {}

  /// Creates the patches with the ascending `indices`, unless it has them already, and drops all others. It keeps as
  /// many as fit `spare_bytes`, and reports the sizes of the rest.
  void create_patches(const std::vector<std::uint64_t>& indices, std::uint64_t spare_bytes, ResultCallback on_result);
  /// Keeps the patches that are complete.
  void cancel_creation();
  [[nodiscard]] std::optional<PatchState> take_patch(std::uint64_t index);
  void clear() { patches_.clear(); }

 private:
  /// The work of one job.
  struct Batch {
    TimePoint start_time;
    std::vector<std::uint64_t> indices;
    std::vector<PatchState> patches;  ///< For the first of `indices`.
  };

  void start_jobs();
  /// Without the node lock.
  void create_batch(Batch& batch) const;
  void finish_batch(Batch& batch);
  void add_patch(std::uint64_t index, PatchState patch);

  const EngineContext& context_;
  Dispatcher& dispatcher_;
  std::map<std::uint64_t, PatchState> patches_;  ///< By index.
  std::vector<std::uint64_t> queued_indices_;    ///< The next one is last.
  std::size_t running_count_ = 0;
  std::size_t max_batch_patch_count_ = 1;
  std::uint64_t generation_ = 0;  ///< Changes with cancel_creation, which invalidates the running jobs.
  BudgetReport report_;
  ResultCallback on_result_;
};

}  // namespace nudge
