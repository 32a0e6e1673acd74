// What the configuration of a stored run says about its blocks, scalars and reductions.
#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <string>

namespace nudge::mesh {

using Configuration = std::map<std::string, std::string>;
using StoredIndices = std::map<std::string, std::uint64_t>;

/// The persistent reduction that holds the scalars at the end of each step.
inline constexpr std::uint64_t kScalarRound = std::numeric_limits<std::uint64_t>::max();

/// Returns "unset" if there is no such entry.
[[nodiscard]] std::string get_entry(const Configuration& configuration, const std::string& key);
/// Maps the value of each entry "<prefix><index>.name" to its index.
[[nodiscard]] StoredIndices find_stored_indices(const Configuration& configuration, const std::string& prefix);

}  // namespace nudge::mesh
