// Corrupt inputs for fuzzing decoders.
#pragma once

#include <random>

#include "base/buffer.h"

namespace nudge {

/// Returns a copy of `original`, which is not empty, with 1 to 4 ranges of at most 128 bytes overwritten.
[[nodiscard]] Buffer mutate_bytes(const Buffer& original, std::mt19937_64& random);

}  // namespace nudge
