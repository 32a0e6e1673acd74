// An export restricts refined patches without the program. So such patches store the volume_weight of their cells, and
// the configuration has each field's restriction. See docs/reference/mesh-formats.md.
#pragma once

#include <optional>

#include "mesh/patch_data.h"
#include "mesh/transfer.h"

namespace nudge::mesh {

/// Compares the weights on every level at the corners of the domain, and at a low-discrepancy sequence of points.
[[nodiscard]] bool has_equal_weights(const Topology& topology, const FieldSpec& first, const FieldSpec& second);

[[nodiscard]] std::unique_ptr<PatchData> create_stored_weights();

/// The block with the weights of the stored field number `field_index`, if it has any.
[[nodiscard]] std::optional<BlockId> find_weight_block(const Configuration& configuration, std::uint64_t field_index);
[[nodiscard]] Restriction find_stored_restriction(const Configuration& configuration, std::uint64_t field_index);
/// Returns one weight for each of `cells`. Throws Error if `block` has another size.
[[nodiscard]] std::vector<double> decode_weights(ConstBytes block, const Box& cells);

}  // namespace nudge::mesh
