// A message from one patch to another.
#pragma once

#include "base/buffer.h"
#include "base/codec.h"
#include "base/hash.h"
#include "base/ids.h"
#include "nudge/core.h"

namespace nudge {

/// Names one patch's work in one step.
struct ActivationId {
  PatchId patch;
  Step step;
  friend constexpr auto operator<=>(const ActivationId&, const ActivationId&) = default;
  NUDGE_FIELDS(patch, step)
};

/// Names a PatchMessage.
struct MessageKey {
  Step step;
  PatchId destination;
  PatchId source;
  MessageTag tag = 0;
  friend constexpr auto operator<=>(const MessageKey&, const MessageKey&) = default;
};

struct PatchMessage {
  ActivationId destination;
  PatchId source;
  MessageTag tag = 0;
  Token token;  ///< The source's token if the destination is its merge target, else zero.
  Buffer payload;
  NUDGE_FIELDS(destination, source, tag, token, payload)
};

}  // namespace nudge
