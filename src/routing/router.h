// Brings patch messages and the states of moved patches to the owners of their tiles.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <functional>
#include <map>
#include <vector>

#include "collective/view.h"
#include "platform/spill_map.h"
#include "routing/batch_compressor.h"
#include "routing/owner_cache.h"
#include "routing/route_batcher.h"
#include "routing/send_window.h"
#include "routing/tile_table.h"
#include "routing/traffic_replayer.h"

namespace nudge {

/// Identifies the state in which an activation starts.
struct ActivationSummary {
  ActivationId id;
  Token token;
  Hash128 input_hash;
  NUDGE_FIELDS(id, token, input_hash)
};

/// Everything goes directly to the owner in the TileTable. What leaves the node is retained until its step commits, and
/// is sent again in a new epoch unless its owner has it. What stays is not: if the node is lost, both of its ends are
/// run again.
class Router {
 public:
  struct Callbacks {
    /// Returns false, without taking the message, unless its destination is a live or finished activation on this node.
    std::function<bool(PatchMessage&)> deliver_message;
    std::function<void(PatchId)> prefetch_destination;  ///< Some calls of deliver_message in advance.
    /// The same state may be delivered more than once.
    std::function<void(const RoutedState&)> deliver_state;
    std::function<std::uint64_t()> count_state_bytes;  ///< Of this node's patches.
    RouteBatcher::HeldStepFunction find_held_step;
    std::function<void()> on_congestion_end;
    /// take_backlog_message has these messages again, unless they have been taken.
    std::function<void(const std::vector<PatchMessage>&)> on_backlog_load;
    /// For traces: a batch leaves or arrives. `step` is that of its first message.
    std::function<void(bool is_sent, Step step, NodeId peer, std::uint64_t batch_index)> on_batch;
  };

  Router(const Platform& platform, Messenger& messenger, const Application& application, SpillFiles& spill_files,
         std::uint64_t resident_traffic_bytes, Callbacks callbacks);

  /// Until set_table, nothing is sent, and the owners of the steps after get_newest_step are unknown.
  void on_view(const ViewPointer& view);
  void on_commit(Step step);
  /// For a committed step.
  void drop_maps_through(Step step) { table_.drop_steps_through(step); }
  /// `table` is of this epoch.
  void set_table(TileTable table);
  [[nodiscard]] const TileTable& get_table() const { return table_; }
  /// True once set_table has been called in this epoch.
  [[nodiscard]] bool has_table() const { return table_.epoch == view_->get_epoch(); }
  /// The last step whose owners are known.
  [[nodiscard]] Step get_known_step() const { return known_step_; }
  /// The last step of any activation that this node has held or sent, or may have started.
  [[nodiscard]] Step get_newest_step() const { return newest_step_; }
  /// The last step that is known to have the same owners as `step`.
  [[nodiscard]] Step get_last_step_of_owners(Step step) const;
  /// False if the owner is this node, or is not known yet.
  [[nodiscard]] bool is_remote(ActivationId id) const { return find_remote_owner(id, owner_cache_).has_value(); }
  /// This and get_last_step_of_owners are thread-safe between the calls of on_view, set_table and drop_maps_through.
  [[nodiscard]] std::optional<NodeId> find_remote_owner(ActivationId id, OwnerCache& cache) const {
    const NodeId owner = id.step <= known_step_ ? cache.find_owner(application_, table_, id) : self_;
    return owner == self_ ? std::nullopt : std::optional(owner);
  }

  /// The recipient is the result of find_remote_owner, with a table of the same epoch as the current one.
  void send_group(MessageGroup group);
  /// For an activation that is_remote.
  void send_state(const ActivationSummary& summary, BufferChain encoded_state);
  /// For a message to a patch on this node. Holds it if its destination is not live yet.
  void receive_message(PatchMessage message);
  /// Call when `patch` has begun to accept the messages of these steps.
  void deliver_early_messages(PatchId patch, Step first_step, Step last_step);
  /// For a message that its destination does not need soon. It may be spilled.
  void add_backlog_message(PatchMessage message);
  /// Returns nothing if the backlog lacks the message, or has to load it.
  [[nodiscard]] std::optional<PatchMessage> take_backlog_message(const MessageKey& key);
  [[nodiscard]] bool has_backlog() const { return !backlog_.is_empty(); }
  /// Of the retained messages and the backlog, as far as they have no spill file.
  [[nodiscard]] std::uint64_t get_resident_bytes() const {
    return retained_.get_resident_bytes() + backlog_.get_unspilled_bytes();
  }
  /// Call before an activation of `step` may start.
  void reserve_step(Step step) { newest_step_ = std::max(newest_step_, step); }
  /// The retained states of `step`.
  [[nodiscard]] std::vector<ActivationSummary> list_sent_states(Step step) const;
  /// `id.step` is at most get_known_step.
  [[nodiscard]] NodeId find_owner(ActivationId id) const;

  /// While a worker is idle, batching gains nothing, and everything is sent at once.
  void set_idle(bool is_idle) { is_idle_ = is_idle; }
  void set_open_reduction(bool has_open_reduction) { batcher_.set_open_reduction(has_open_reduction); }
  void begin_stage(StagePosition stage) { batcher_.begin_stage(stage); }
  /// The last step that had begun here when the epoch began. A lost node is taken to have come as far.
  [[nodiscard]] Step get_interrupted_step() const { return interrupted_step_; }
  /// See TrafficReplayer.
  void set_oldest_step(Step step) { replayer_.set_oldest_step(step); }
  /// True while the disk or the recipients are behind. The node should then produce no more traffic.
  [[nodiscard]] bool is_congested() const {
    return spill_files_.is_congested() || send_window_.is_full(callbacks_.count_state_bytes());
  }
  [[nodiscard]] bool has_background_work() const {
    return is_congested() || replayer_.is_active() || spill_files_.has_unfinished_reads();
  }
  /// Call after a series of the calls above.
  void flush();
  void flush_all() { batcher_.flush_all(); }

 private:
  struct StepTraffic {
    std::vector<ActivationSummary> sent_states;
    absl::flat_hash_map<PatchId, std::vector<PatchMessage>> early_messages;  ///< By destination.
  };

  void send_batch(NodeId peer, RouteBatch batch);
  void receive_batch(NodeId sender, RouteBatch batch);
  [[nodiscard]] std::map<NodeId, RouteBatch> route_traffic(const SentTraffic& traffic,
                                                           const std::function<bool(NodeId)>& is_delivered) const;

  const Platform& platform_;
  const Application& application_;
  Messenger& messenger_;
  SpillFiles& spill_files_;
  NodeId self_;
  Callbacks callbacks_;
  RouteBatcher batcher_;
  BatchCompressor compressor_;
  RetainedTraffic retained_;
  SpillMap<MessageKey, PatchMessage> backlog_;
  SendWindow send_window_;
  DeliveryTracker deliveries_;
  TrafficReplayer replayer_;
  ViewPointer view_;
  TileTable table_;
  mutable OwnerCache owner_cache_;
  std::map<Step, StepTraffic> traffic_;
  std::uint64_t early_bytes_ = 0;  ///< Of the early messages in `traffic_`. Beyond a limit, they enter the backlog.
  Step committed_step_;
  Step known_step_;
  Step newest_step_;
  Step interrupted_step_;
  bool is_idle_ = true;
};

}  // namespace nudge
