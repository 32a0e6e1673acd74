// The patch messages and location updates that one node sends to another.
#pragma once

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
  bool is_to_holder = false;     ///< False if it was sent to the destination's home for lack of a location.
  bool is_deferrable = false;    ///< Probably not needed before a reduction that is still open.
  std::uint16_t hint_count = 0;  ///< How many locations of earlier epochs it has followed.
  NUDGE_FIELDS(message, source_node, followed_version, source_move_count, is_to_holder, is_deferrable, hint_count)
};

struct RouteBatch {
  static constexpr MessageTraits kTraits{Protocol::kRouting, 1, Lane::kHalo};
  std::vector<PatchLocation> locations;
  std::vector<RoutedMessage> messages;
  NUDGE_FIELDS(locations, messages)
};

}  // namespace nudge
