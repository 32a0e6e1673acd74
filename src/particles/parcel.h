// The particles and deposits in one message.
#pragma once

#include <vector>

#include "nudge/mesh_types.h"
#include "particles/species.h"

namespace nudge::mesh {

/// What lies in the receiver has arrived. What it must pass on is in transit.
enum class Delivery : std::uint8_t { kArrived, kInTransit };

/// Precedes the bytes of a particle in transit.
struct ParticlePath {
  Point origin{};  ///< Where the rest of its straight path starts.
  std::uint64_t crossing_count = 0;
};

/// The amount in one cell of the patch that deposited it.
struct CellDeposit {
  Point center{};
  double amount = 0;
  std::uint32_t component = 0;
  std::uint16_t field_index = 0;
  std::int8_t level = 0;
  std::int8_t twisted_axis = -1;  ///< Along which the cell is no longer aligned with others.
};
static_assert(sizeof(CellDeposit) == 40);

/// A parcel has two sections for deposits, and then two for each species.
[[nodiscard]] constexpr std::size_t get_deposit_section(Delivery delivery) {
  return static_cast<std::size_t>(delivery);
}
[[nodiscard]] inline std::size_t get_particle_section(const SpeciesData& species, Delivery delivery) {
  return 2 * (1 + species.index) + static_cast<std::size_t>(delivery);
}

/// Keeps its memory when it is cleared.
class Parcel {
 public:
  void add_particle(const SpeciesData& species, const std::byte* particle) {
    append_bytes(get_particle_section(species, Delivery::kArrived), {particle, species.size_bytes});
  }
  void add_particle_in_transit(const SpeciesData& species, const ParticlePath& path, const std::byte* particle) {
    const std::size_t section = get_particle_section(species, Delivery::kInTransit);
    append_bytes(section, as_bytes(std::span(&path, 1)));
    append_bytes(section, {particle, species.size_bytes});
  }
  void add_deposit(const CellDeposit& deposit, Delivery delivery) {
    append_bytes(get_deposit_section(delivery), as_bytes(std::span(&deposit, 1)));
  }
  void append_bytes(std::size_t section, ConstBytes bytes) {
    if (bytes.empty()) return;
    section_count_ = std::max(section_count_, section + 1);
    sections_[section].insert(sections_[section].end(), bytes.begin(), bytes.end());
  }
  void clear();

  [[nodiscard]] ConstBytes get_section(std::size_t section) const { return sections_[section]; }
  /// 0 if it holds nothing.
  [[nodiscard]] std::size_t get_size_bytes() const;
  void encode_to(MutableBytes bytes) const;
  void send_to(TaskContext& task, PatchId destination, MessageTag tag) const {
    if (section_count_ > 0) encode_to(task.send(destination, tag, get_size_bytes()));
  }

 private:
  std::array<std::vector<std::byte>, 2 * (1 + kMaxSpeciesCount)> sections_;
  std::size_t section_count_ = 0;
};

/// A section of an encoded parcel.
[[nodiscard]] ConstBytes read_section(ConstBytes parcel, std::size_t section);

}  // namespace nudge::mesh
