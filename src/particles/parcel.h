// The particles and deposits in one message.
#pragma once

#include <vector>

#include "nudge/mesh_types.h"
#include "particles/species.h"

namespace nudge::mesh {

/// What lies in the receiver has arrived. What it must pass on is in transit.
enum class Delivery : std::uint8_t { kArrived, kInTransit };

/// Precedes the bytes of a particle in transit, which are followed by its waypoints.
struct ParticlePath {
  Point origin{};  ///< Where the rest of its path starts.
  std::uint32_t crossing_count = 0;
  std::uint32_t waypoint_count = 0;
};

/// A particle in transit. Its path is straight from the origin to each waypoint, and then to its position.
struct TransitRecord {
  ParticlePath path;
  const std::byte* particle = nullptr;
  std::span<const Point> waypoints;  ///< Only in a subcycle. See waiting_paths.h.
};

/// Calls function(TransitRecord) for a section of particles in transit.
template <typename Function>
void for_each_record(const SpeciesData& species, ConstBytes section, const Function& function) {
  while (!section.empty()) {
    const ParticlePath& path = view_as<ParticlePath>(section).front();
    const ConstBytes rest = section.subspan(sizeof(path) + species.size_bytes);
    function(TransitRecord{path, &section[sizeof(path)], view_as<Point>(rest).first(path.waypoint_count)});
    section = rest.subspan(path.waypoint_count * sizeof(Point));
  }
}

/// The amount in one cell of `level`.
struct CellDeposit {
  /// The level of an amount at the position `center`, which the patch that holds it will share among cells.
  static constexpr std::int8_t kPointLevel = -1;

  Point center{};
  double amount = 0;
  std::uint32_t component = 0;
  std::uint8_t field_index = 0;
  std::int8_t level = 0;
  std::int8_t twisted_axis : 4 = -1;  ///< Along which the cell is no longer aligned with others.
  /// One bit per axis along which a face to another level mirrors the deposit, as a wall does.
  std::uint8_t mirrored_axes : 4 = 0;
  /// Bit 2 * axis is set if it has entered through a transform at a lower face, and the next bit for an upper one.
  std::uint8_t transformed_faces = 0;
};
static_assert(sizeof(CellDeposit) == 40);

/// A parcel has two sections for deposits, one that only the tasks of a kernel fill, and then two for each species.
[[nodiscard]] constexpr std::size_t get_deposit_section(Delivery delivery) {
  return static_cast<std::size_t>(delivery);
}
inline constexpr std::size_t kSummarySection = 2;
[[nodiscard]] inline std::size_t get_particle_section(const SpeciesData& species, Delivery delivery) {
  return 3 + 2 * species.index + static_cast<std::size_t>(delivery);
}

/// A section of an encoded parcel.
[[nodiscard]] ConstBytes read_section(ConstBytes parcel, std::size_t section);

/// Keeps its memory when it is cleared.
class Parcel {
 public:
  void add_particle(const SpeciesData& species, const std::byte* particle) {
    append_bytes(get_particle_section(species, Delivery::kArrived), {particle, species.size_bytes});
  }
  void add_particle_in_transit(const SpeciesData& species, const TransitRecord& record) {
    const std::size_t section = get_particle_section(species, Delivery::kInTransit);
    const ParticlePath path{record.path.origin, record.path.crossing_count,
                            static_cast<std::uint32_t>(record.waypoints.size())};
    append_bytes(section, as_bytes(std::span(&path, 1)));
    append_bytes(section, {record.particle, species.size_bytes});
    append_bytes(section, as_bytes(record.waypoints));
  }
  void add_deposit(const CellDeposit& deposit, Delivery delivery) {
    append_bytes(get_deposit_section(delivery), as_bytes(std::span(&deposit, 1)));
  }
  void append_bytes(std::size_t section, ConstBytes bytes) {
    if (bytes.empty()) return;
    section_count_ = std::max(section_count_, section + 1);
    sections_[section].insert(sections_[section].end(), bytes.begin(), bytes.end());
  }
  /// Appends that section of the encoded `parcel`.
  void append_section(ConstBytes parcel, std::size_t section) { append_bytes(section, read_section(parcel, section)); }
  void clear();

  [[nodiscard]] ConstBytes get_section(std::size_t section) const { return sections_[section]; }
  /// 0 if it holds nothing.
  [[nodiscard]] std::size_t get_size_bytes() const;
  void encode_to(MutableBytes bytes) const;
  void send_to(TaskContext& task, PatchId destination, MessageTag tag) const {
    if (section_count_ > 0) encode_to(task.send(destination, tag, get_size_bytes()));
  }

 private:
  std::array<std::vector<std::byte>, 3 + 2 * kMaxSpeciesCount> sections_;
  std::size_t section_count_ = 0;
};

}  // namespace nudge::mesh
