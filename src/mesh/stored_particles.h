// The stored form of a species of particles. See docs/reference/mesh-formats.md.
#pragma once

#include <cstring>
#include <string>
#include <vector>

#include "mesh/stored_layout.h"
#include "nudge/mesh_particle_types.h"

namespace nudge::mesh {

/// A species' block holds its particles, and then the patch's id counter.
struct StoredSpecies {
  [[nodiscard]] const detail::MemberLayout& get_position_member() const { return members[0]; }
  [[nodiscard]] Point get_position(const std::byte* particle) const {
    const auto* coordinates = reinterpret_cast<const double*>(particle + members[0].offset);
    return {coordinates[0], coordinates[1], members[0].element_count == 3 ? coordinates[2] : 0};
  }
  void set_position(std::byte* particle, const Point& position) const {
    auto* coordinates = reinterpret_cast<double*>(particle + members[0].offset);
    coordinates[0] = position[0];
    coordinates[1] = position[1];
    if (members[0].element_count == 3) coordinates[2] = position[2];
  }
  [[nodiscard]] ParticleId get_id(const std::byte* particle) const {
    return *reinterpret_cast<const ParticleId*>(particle + members[1].offset);
  }
  void set_id(std::byte* particle, ParticleId id) const { std::memcpy(particle + members[1].offset, &id, sizeof(id)); }
  /// "name:type:element_count:offset" for each member.
  [[nodiscard]] std::string format_members() const;
  void add_to_configuration(Configuration& configuration) const;

  std::string name;
  BlockId block = 0;
  std::size_t size_bytes = 0;
  std::vector<detail::MemberLayout> members;  ///< The position, the id, and the attributes.
  std::string member_types;                   ///< "type:count" for each run of members, named or not. Empty if unknown.
};

template <typename Byte>
[[nodiscard]] std::span<Byte> get_stored_particles(std::span<Byte> block) {
  return block.first(block.size() - sizeof(std::uint64_t));
}
[[nodiscard]] inline std::uint64_t get_id_counter(ConstBytes block) { return view_as<std::uint64_t>(block).back(); }

/// Throws Error if an entry is malformed.
[[nodiscard]] std::vector<StoredSpecies> list_stored_species(const Configuration& configuration);

}  // namespace nudge::mesh
