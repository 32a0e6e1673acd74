#include "mesh/stored_layout.h"

#include <charconv>
#include <string_view>

namespace nudge::mesh {

std::string get_entry(const Configuration& configuration, const std::string& key) {
  return configuration.contains(key) ? configuration.at(key) : "unset";
}

StoredIndices find_stored_indices(const Configuration& configuration, const std::string& prefix) {
  StoredIndices indices;
  for (const auto& [key, name] : configuration) {
    if (!key.starts_with(prefix)) continue;
    std::uint64_t index = 0;
    const auto [suffix, error] = std::from_chars(key.data() + prefix.size(), key.data() + key.size(), index);
    if (error == std::errc() && std::string_view(suffix) == ".name") indices[name] = index;
  }
  return indices;
}

}  // namespace nudge::mesh
