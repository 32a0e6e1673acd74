// The message indices of Protocol::kStealing.
#pragma once

#include "transport/messenger.h"

namespace nudge {

enum class StealingMessage : std::uint8_t {
  kBarrierArrival,
  kBarrierRelease,
  kLoadReport,
  kPlan,
  kPull,
  kStealRequest,
  kRoundRequest,
  kFragmentOffer,
  kFragmentGrant,
};

[[nodiscard]] constexpr MessageTraits make_traits(StealingMessage message, Lane lane = Lane::kControl) {
  return {.protocol = Protocol::kStealing, .index = static_cast<std::uint8_t>(message), .lane = lane};
}

}  // namespace nudge
