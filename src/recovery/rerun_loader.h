// Carries out the orders of a recovery: creates activations from records or the initializer.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "engine/dispatcher.h"
#include "recovery/fallback_policy.h"
#include "recovery/initial_patches.h"
#include "recovery/origin_source.h"
#include "recovery/recovery_messages.h"

namespace nudge {

/// For a checkpoint of which a record has no copy left. All members restart, and continue from the last commit.
void abandon_checkpoint(const EngineContext& context);

class RerunLoader {
 public:
  RerunLoader(const EngineContext& context, Engine& engine, Dispatcher& dispatcher, InitialPatches& initial_patches,
              OriginSource* origin_source, const FallbackPolicy& fallback, Duration retry_interval);

  /// Abandons the previous epoch's orders.
  void on_view(NodeId root, bool starts_from_checkpoint);
  /// The run's origin, if the records of `step` are in the source of --from.
  [[nodiscard]] std::optional<RunOrigin> find_origin(Step step) const;
  /// After list_records: true if `step` is the origin, and this node cannot read its share of the source.
  [[nodiscard]] bool has_unlisted_share(Step step) const {
    return find_origin(step) && !origin_source_->can_list_shares();
  }
  /// As Storage::list_records, and also for the origin.
  void list_records(Step step, const RecordFilter& filter, std::function<void(std::vector<RecordSummary>)> callback);

 private:
  struct Order {
    NodeId owner;
    std::size_t remaining_count = 0;
    bool has_survivors = false;
  };
  struct Load {
    RecoveryEntry entry;
    std::shared_ptr<Order> order;
    Epoch epoch;
  };

  void start_loads();
  void start_load(const Load& load);
  void read_record(const Load& load);
  /// Runs `create_patch` on a worker.
  void submit_creation(const Load& load, std::function<PatchState()> create_patch);
  void admit_patch(const Load& load, PatchState patch);
  void finish_load(const Load& load, std::optional<ActivationState> state);
  /// The activation is live on its owner, or is no longer needed.
  void complete_load(const Load& load);
  void release_bytes(const Load& load);
  void set_pause_reason(const std::string& reason);
  [[nodiscard]] bool is_current(const Load& load) const { return load.epoch == context_.messenger.get_epoch(); }

  const EngineContext& context_;
  Engine& engine_;
  Dispatcher& dispatcher_;
  InitialPatches& initial_patches_;
  OriginSource* origin_source_;
  const FallbackPolicy& fallback_;
  Duration retry_interval_;
  NodeId root_;
  std::deque<Load> queued_loads_;
  std::vector<Load> unreadable_loads_;
  std::map<PatchId, Load> sent_loads_;  ///< Their owners have not confirmed the states yet.
  std::size_t running_count_ = 0;       ///< Without sent_loads_.
  std::uint64_t held_bytes_ = 0;        ///< Of the running and the sent loads.
  bool starts_from_checkpoint_ = false;
  bool has_paused_run_ = false;
  Timer start_timer_;
  Timer retry_timer_;
};

}  // namespace nudge
