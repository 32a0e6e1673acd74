// The declaration of a species of particles. See docs/guide/particles.md.
#pragma once

#include <array>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <functional>
#include <string>
#include <type_traits>
#include <vector>

#include "nudge/mesh_kernel.h"
#include "nudge/mesh_particle_members.h"
#include "nudge/mesh_random.h"

namespace nudge::mesh {

/// Unique within a species and a run, and below 2^62. The library assigns it.
using ParticleId = std::uint64_t;

/// A struct of numbers, with a `position` of 2 or 3 coordinates and an `id`.
template <typename Type>
concept ParticleType = std::is_trivially_copyable_v<Type> && std::is_standard_layout_v<Type> &&
                           std::default_initializable<Type> && alignof(Type) == 8 &&
                       std::same_as<decltype(Type::id), ParticleId> &&
                       (std::same_as<decltype(Type::position), std::array<double, 2>> ||
                        std::same_as<decltype(Type::position), Point>);

/// A handle, returned by add_particles.
template <ParticleType Type>
struct Species {
  std::uint32_t index = 0;
};

enum class ParticleFate : std::uint8_t { kKeep, kRemove };

/// Where the straight path of a particle meets a wall or a connection.
struct FaceCrossing {
  int axis = 0;
  bool is_upper = false;       ///< The particle moves toward higher coordinates along `axis`.
  Point point{};               ///< At a connection, on the side that the particle leaves.
  const GlobalState& globals;  ///< Without reductions.
  RandomStream& random;

  /// Mirrors the particle's position at the wall.
  template <ParticleType Type>
  void reflect_position(Type& particle) const {
    particle.position[axis] = point[axis] - (particle.position[axis] - point[axis]);
  }
};

namespace detail {

/// Where a member lies in its struct.
struct MemberLayout {
  std::string name;
  std::string type;  ///< As in NumPy: 'f', 'i' or 'u', and the size of an element in bytes.
  std::size_t element_count = 1;
  std::size_t offset = 0;
};

template <typename Type, typename Member>
[[nodiscard]] MemberLayout describe_member(const std::string& name, Member Type::*member) {
  using Element = std::remove_cvref_t<decltype([] {
    if constexpr (std::is_enum_v<Member>) {
      return std::underlying_type_t<Member>{};
    } else if constexpr (std::is_arithmetic_v<Member>) {
      return Member{};
    } else {
      return *std::data(Member{});
    }
  }())>;
  static_assert(std::is_arithmetic_v<Element> && sizeof(Element) <= 8, "an attribute is a number or an array of them");
  const Type particle{};
  const auto offset = reinterpret_cast<const char*>(&(particle.*member)) - reinterpret_cast<const char*>(&particle);
  // NOLINTNEXTLINE(bugprone-sizeof-expression): the member may be one element.
  return {name, get_type_code<Element>(), sizeof(Member) / sizeof(Element), static_cast<std::size_t>(offset)};
}

}  // namespace detail

/// Names a member for plotfiles and Python, as in {"velocity", &Neutral::velocity}.
template <ParticleType Type>
struct ParticleAttribute {
  template <typename Member>
  ParticleAttribute(const std::string& name, Member Type::*member) : layout(detail::describe_member(name, member)) {}

  detail::MemberLayout layout;
};

template <ParticleType Type>
struct ParticleOptions {
  /// Other members are stored too, but plotfiles and Python give only these, the position and the id.
  std::vector<ParticleAttribute<Type>> attributes;
  /// Gets a particle whose position is beyond a wall, and removes it or moves it back. The particle continues from the
  /// crossing's point to its new position. Without this rule, such a particle fails the step.
  std::function<ParticleFate(Type&, const FaceCrossing&)> wall;
  /// Converts a particle that crosses a connection with a twist_shift or a transform, for example by rotating its
  /// velocity. The library converts the position afterwards.
  std::function<void(Type&, const FaceCrossing&)> connection;
  std::uint64_t seed = 0;  ///< Of the species' random streams.
};

namespace detail {

/// ParticleOptions without the type. A particle is passed as a pointer to its bytes.
struct SpeciesOptions {
  std::size_t size_bytes = 0;
  std::vector<MemberLayout> members;      ///< The position, the id, and the attributes.
  std::vector<std::string> member_types;  ///< See append_member_types.
  /// Zero in the padding bits and one elsewhere. Empty if the compiler cannot tell.
  std::vector<std::byte> value_mask;
  std::function<ParticleFate(std::byte*, const FaceCrossing&)> wall;
  std::function<ParticleFate(std::byte*, const FaceCrossing&)> connection;
  std::uint64_t seed = 0;
};

template <ParticleType Type>
[[nodiscard]] SpeciesOptions erase_particle_type(ParticleOptions<Type> options) {
  SpeciesOptions erased{.size_bytes = sizeof(Type),
                        .members = {describe_member("position", &Type::position), describe_member("id", &Type::id)},
                        .seed = options.seed};
  for (const ParticleAttribute<Type>& attribute : options.attributes) erased.members.push_back(attribute.layout);
  append_member_types<Type>(erased.member_types);
#if __has_builtin(__builtin_clear_padding)
  static_assert(has_determinate_bytes<Type>(),
                "a particle must hold no pointer, union, std::optional or std::variant, whose bytes would differ "
                "between runs; use a number for each alternative, and one that tells which is in use");
  erased.value_mask.assign(sizeof(Type), std::byte{0xff});
  __builtin_clear_padding(reinterpret_cast<Type*>(erased.value_mask.data()));
#endif
  if (options.wall) {
    erased.wall = [rule = std::move(options.wall)](std::byte* particle, const FaceCrossing& crossing) {
      return rule(*reinterpret_cast<Type*>(particle), crossing);
    };
  }
  if (options.connection) {
    erased.connection = [rule = std::move(options.connection)](std::byte* particle, const FaceCrossing& crossing) {
      rule(*reinterpret_cast<Type*>(particle), crossing);
      return ParticleFate::kKeep;
    };
  }
  return erased;
}

}  // namespace detail

}  // namespace nudge::mesh
