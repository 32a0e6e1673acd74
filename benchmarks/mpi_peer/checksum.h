// A checksum of the final fields and payloads that both the MPI peer and Nudge's reference can compute.
#pragma once

#include <cstdint>

#include "base/hash.h"
#include "stencil/workload.h"

namespace nudge::peer {

/// The contribution of one block of the patch with `patch_index` in Hilbert order. Contributions add up.
[[nodiscard]] Hash128 compute_block_checksum(std::uint64_t patch_index, ConstBytes block);
/// Runs the workload with Nudge's reference, without injected costs.
[[nodiscard]] Hash128 compute_reference_checksum(const stencil::Workload& workload, std::uint64_t scale);

}  // namespace nudge::peer
