// Collects patch messages and location updates per peer, and sends them by how soon they are needed.
#pragma once

#include <limits>
#include <map>
#include <vector>

#include "base/patch_message.h"
#include "transport/messenger.h"

namespace nudge {

/// Orders the statements about where one patch is. It grows with every step and every migration.
struct LocationVersion {
  Step step;
  std::uint64_t move_count = 0;
  friend constexpr auto operator<=>(const LocationVersion&, const LocationVersion&) = default;
  NUDGE_FIELDS(step, move_count)
};

/// States that the activation of `version.step` is on `node` or on its way there, and that its successors start there.
/// A zero `node` states that the activation finished without a successor of the same id.
struct PatchLocation {
  PatchId patch;
  LocationVersion version;
  NodeId node;
  NUDGE_FIELDS(patch, version, node)
};

struct RoutedMessage {
  PatchMessage message;
  NodeId source_node;                ///< Where the source patch is, or zero.
  LocationVersion followed_version;  ///< The newest location that the message has followed. It prevents loops.
  std::uint32_t source_move_count = 0;
  bool is_to_holder = false;   ///< False if it was sent to the destination's home for lack of a location.
  bool is_deferrable = false;  ///< Probably not needed before a reduction that is still open.
  std::uint16_t padding = 0;   ///< Keeps payloads aligned on the wire.
  NUDGE_FIELDS(message, source_node, followed_version, source_move_count, is_to_holder, is_deferrable, padding)
};

struct RouteBatch {
  static constexpr MessageTraits kTraits{Protocol::kRouting, 1, Lane::kHalo};
  std::vector<PatchLocation> locations;
  std::vector<RoutedMessage> messages;
  NUDGE_FIELDS(locations, messages)
};

class RouteBatcher {
 public:
  RouteBatcher(const Platform& platform, Messenger& messenger);

  void add_message(NodeId peer, RoutedMessage message);
  void add_location(NodeId peer, const PatchLocation& location, bool is_deferrable);
  void clear();

  /// Sends everything.
  void flush_all();
  /// Sends the batches that are not deferrable, unless that was done so recently that its CPU cost would matter.
  void flush_due();

 private:
  struct PendingBatch {
    RouteBatch batch;
    bool is_deferrable = true;
  };

  RouteBatch& get_batch(NodeId peer, bool is_deferrable);
  void flush_batches(bool includes_deferrable);

  const Platform& platform_;
  Messenger& messenger_;
  std::map<NodeId, PendingBatch> batches_;
  bool has_urgent_batch_ = false;
  TimePoint next_flush_time_;
  Timer urgent_timer_;
  Timer deferrable_timer_;
};

}  // namespace nudge
