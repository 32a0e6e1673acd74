#include "mesh/stored_particles.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

namespace nudge::mesh {

std::string StoredSpecies::format_members() const {
  std::vector<std::string> words;
  words.reserve(members.size());
  for (const auto& [member_name, type, element_count, offset] : members)
    words.push_back(fmt::format("{}:{}:{}:{}", member_name, type, element_count, offset));
  return fmt::format("{}", fmt::join(words, " "));
}

void StoredSpecies::add_to_configuration(Configuration& configuration) const {
  const std::string prefix = fmt::format("amr.particles.{}.", block);
  configuration[prefix + "name"] = name;
  configuration[prefix + "size_bytes"] = fmt::to_string(size_bytes);
  configuration[prefix + "members"] = format_members();
  configuration[prefix + "member_types"] = member_types;
}

std::vector<StoredSpecies> list_stored_species(const Configuration& configuration) {
  std::vector<StoredSpecies> all_species;
  for (const auto& [name, block] : find_stored_indices(configuration, "amr.particles.")) {
    const std::string prefix = fmt::format("amr.particles.{}.", block);
    StoredSpecies& species = all_species.emplace_back(StoredSpecies{name, static_cast<BlockId>(block)});
    if (const auto entry = configuration.find(prefix + "member_types"); entry != configuration.end())
      species.member_types = entry->second;
    bool is_valid = absl::SimpleAtoi(get_entry(configuration, prefix + "size_bytes"), &species.size_bytes);
    const std::vector<std::string> words = absl::StrSplit(get_entry(configuration, prefix + "members"), ' ');
    for (const std::string& word : words) {
      std::vector<std::string> parts = absl::StrSplit(word, ':');
      parts.resize(4);
      detail::MemberLayout& member = species.members.emplace_back(detail::MemberLayout{parts[0], parts[1]});
      is_valid =
          is_valid && absl::SimpleAtoi(parts[2], &member.element_count) && absl::SimpleAtoi(parts[3], &member.offset);
    }
    if (!is_valid || words.size() < 2)
      throw Error(fmt::format("the configuration has no valid layout of the particles '{}'", name));
  }
  return all_species;
}

}  // namespace nudge::mesh
