// The keys and positions of the random streams of particles, which make all streams of a run differ.
#pragma once

#include "particles/species.h"

namespace nudge::mesh {

enum class StreamPurpose : std::uint8_t { kParticle, kTask, kInitializer, kCrossing };

/// The stream of the current execution of `operation`. `owner` is the id of a particle or a patch, and `sequence` tells
/// the tasks of a patch or the crossings of a particle apart. It is below 2^24.
[[nodiscard]] RandomStream create_random_stream(const PatchStage& stage, int operation, const SpeciesData& species,
                                                StreamPurpose purpose, std::uint64_t owner, std::uint64_t sequence = 0);

}  // namespace nudge::mesh
