// Moves activations between nodes on behalf of the stealing policy.
#pragma once

#include <vector>

#include "engine/background_copier.h"
#include "engine/dispatcher.h"
#include "engine/engine.h"
#include "stealing/policy.h"

namespace nudge {

/// A migration is one or more transfers, each one message. They need no acknowledgement: if the epoch ends first, the
/// thief discards them, and the census resumes the victim's snapshots.
class Migrator final : public PatchHost {
 public:
  Migrator(const EngineContext& context, Engine& engine, const Dispatcher& dispatcher);

  void on_view() { copier_.on_view(); }

  [[nodiscard]] std::vector<LocalPatch> list_patches() override;
  [[nodiscard]] std::vector<NeighborLocation> list_neighbors(const LocalPatch& patch) const override;
  [[nodiscard]] NodeId get_home(PatchId patch) const override {
    return engine_.get_router().get_homes().get_home(patch);
  }
  [[nodiscard]] CostModel& get_cost_model() override { return engine_.get_cost_model(); }
  [[nodiscard]] std::size_t get_idle_worker_count() const override { return dispatcher_.get_idle_worker_count(); }
  [[nodiscard]] std::uint64_t count_staged_bytes() const override { return copier_.count_staged_bytes(); }
  void migrate_patches(const std::vector<LocalPatch>& patches, NodeId thief, std::uint64_t ticket) override;
  void set_step_gate(Step step) override { engine_.set_step_gate(step); }

 private:
  struct Transfer;

  [[nodiscard]] Activation& get_activation(const LocalPatch& patch) const;
  void receive_transfer(NodeId victim, const Transfer& transfer);

  const EngineContext& context_;
  Engine& engine_;
  const Dispatcher& dispatcher_;
  BackgroundCopier copier_;
};

}  // namespace nudge
