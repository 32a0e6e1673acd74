// How a writer reports that the last stored step has lost all copies of a chunk.
#pragma once

#include "transport/messenger.h"

namespace nudge {

/// To the root, after each attempt to read the unchanged chunks that the writer's next records refer to.
struct UnreadableChunks {
  static constexpr MessageTraits kTraits{Protocol::kRecovery, 34};
  Step durable_step;
  NUDGE_FIELDS(durable_step)
};

}  // namespace nudge
