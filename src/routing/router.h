// Brings each patch message to the node that holds its destination, however patches move, spawn and retire.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <functional>
#include <optional>
#include <vector>

#include "routing/home_map.h"
#include "routing/route_batcher.h"
#include "routing/tile_map.h"

namespace nudge {

/// A message goes to where its destination was last seen, and former holders forward it. Without a location it goes to
/// the destination's home, which holds it until a holder registers. Each hop follows a newer LocationVersion, so there
/// are no loops, no polling and no timeouts. Locations are valid for one epoch. Those of earlier epochs may be wrong,
/// but are nearly always right and lead over open links, so a message follows a few of them before it goes to the home.
class Router {
 public:
  /// Returns false, without taking the message, unless its destination is an unfinished activation on this node.
  using LocalDelivery = std::function<bool(PatchMessage&)>;

  Router(const Platform& platform, Messenger& messenger, const Application& application, LocalDelivery deliver);

  /// A lattice places the patches of a new run, and a message without a location goes to the owner of its tile.
  void enable_lattice() { tiles_.emplace(); }
  [[nodiscard]] const std::optional<TileMap>& get_tiles() const { return tiles_; }

  void on_view(const ViewPointer& view);
  void on_commit(Step step);

  /// From a task of a patch on this node. Returns true if the message leaves the node.
  bool send_message(const PatchMessage& message, std::uint32_t source_move_count, bool is_deferrable);
  /// The activation finished on this node in an earlier epoch, so the messages that are sent to it again are dropped.
  void discard_messages_to(ActivationId id) { finished_activations_.emplace(id.patch, id.step); }
  /// Sends a retained message again, in a new epoch.
  void resend_message(const PatchMessage& message);
  /// Offers the messages that arrived early, after the next activation of a local patch has been created.
  void deliver_early_messages(PatchId patch);

  /// Records a location, and moves the waiting messages along. With `notifies_home`, the home is told too.
  void record_location(const PatchLocation& location, bool notifies_home);
  /// The finished activation has no successor of the same id on this node.
  void record_end(ActivationId id);
  /// Records a location that another node reported, if it differs from the known one.
  void learn_location(const PatchLocation& location);
  [[nodiscard]] std::optional<PatchLocation> find_location(ActivationId id) const;
  [[nodiscard]] const HomeMap& get_homes() const { return homes_; }

  /// While a worker is idle, batching gains nothing, and everything is sent at once.
  void set_idle(bool is_idle) { is_idle_ = is_idle; }
  /// The stages per step for which halos are flushed separately.
  void set_stage_count(std::uint32_t stage_count) { batcher_.set_stage_count(stage_count); }
  /// Tasks of `step` can run, so its messages are no longer deferred when they are forwarded.
  void release_step(Step step) {
    if (step > released_step_) batcher_.begin_step();
    released_step_ = std::max(released_step_, step);
  }
  [[nodiscard]] Step get_released_step() const { return released_step_; }
  /// Call after a series of the calls above.
  void flush();
  void flush_all() { batcher_.flush_all(); }

 private:
  struct Pointer {
    LocationVersion version;
    NodeId node;
  };
  struct Entry {
    /// By version, at most one per step. A re-run and a survivor may hold different steps of one patch.
    absl::InlinedVector<Pointer, 2> pointers;
    std::vector<RoutedMessage> waiting_messages;
    Step confirmed_step;

    [[nodiscard]] const Pointer* find_pointer(Step step) const;
  };

  void receive_batch(RouteBatch batch);
  bool route_message(RoutedMessage&& routed);
  /// Returns the other member that had the destination in an earlier epoch, or zero.
  [[nodiscard]] NodeId find_hint(const RoutedMessage& routed) const;
  void reroute_waiting_messages(Entry& entry);
  [[nodiscard]] bool trim_entry(PatchId patch, Entry& entry) const;

  const Application& application_;
  NodeId self_;
  LocalDelivery deliver_;
  BatchRelay relay_;
  RouteBatcher batcher_;
  ViewPointer view_;
  HomeMap homes_;
  std::optional<TileMap> tiles_;
  Step committed_step_;
  Step released_step_;
  absl::flat_hash_map<PatchId, Entry> entries_;
  absl::flat_hash_map<PatchId, Entry> hints_;  ///< The entries of earlier epochs, without messages.
  absl::flat_hash_set<std::pair<PatchId, Step>> finished_activations_;
  std::vector<RoutedMessage> rerouted_messages_;
  bool is_idle_ = true;
};

}  // namespace nudge
