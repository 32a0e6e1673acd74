// Inspects the members of a particle's struct, including those that no attribute names.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <string>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

namespace nudge::mesh::detail {

template <typename Type>
using ObjectBytes = std::array<std::byte, sizeof(Type)>;

/// Of the members of one aggregate. Each element of a built-in array counts.
inline constexpr std::size_t kMaxInspectedMemberCount = 256;

/// True if Type{Probe, ...} compiles with one Probe per index. A probe converts to the type of its member.
template <typename Type, typename Probe, std::size_t... Indices>
constexpr bool accepts_probes(std::index_sequence<Indices...> /*indices*/) {
  return requires { Type{std::conditional_t<Indices + 1 != 0, Probe, void>{}...}; };
}

/// The number of leading members of the aggregate `Type` to which Probe converts.
template <typename Type, typename Probe, std::size_t Count = 0>
constexpr std::size_t count_probed_members() {
  if constexpr (Count < kMaxInspectedMemberCount &&
                accepts_probes<Type, Probe>(std::make_index_sequence<Count + 1>())) {
    return count_probed_members<Type, Probe, Count + 1>();
  } else {
    return Count;
  }
}

template <typename Type>
constexpr bool has_determinate_bytes();

struct DeterminateProbe {
  template <typename Member>
  requires(has_determinate_bytes<Member>()) operator Member() &&;
  // Without this overload, the probe would convert to the first member of a rejected aggregate.
  template <typename Member>
  requires(!has_determinate_bytes<Member>()) operator Member() && = delete;
};

template <typename Type, std::size_t... Indices>
constexpr bool has_further_member(std::index_sequence<Indices...> /*indices*/) {
  return requires { Type{std::conditional_t<Indices + 1 != 0, DeterminateProbe, void>{}..., {}}; };
}

template <typename Type>
inline constexpr bool kIsUniformVariant = false;
/// Each alternative overwrites all bytes of the others.
template <typename First, typename... Others>
inline constexpr bool kIsUniformVariant<std::variant<First, Others...>> =
    std::is_arithmetic_v<First> && ((std::is_arithmetic_v<Others> && sizeof(Others) == sizeof(First)) && ...);

/// Does not compile if `Type` has a union or a pointer. Unlike a constraint, it also works for a non-literal type.
template <typename Type>
constinit inline Type object_without_union_or_pointer = __builtin_bit_cast(Type, ObjectBytes<Type>{});

/// True if the value of a `Type` determines all of its bits, apart from padding at fixed offsets. An address differs
/// between processes, and a union leaves the bytes beyond its active member unset.
template <typename Type>
constexpr bool has_determinate_bytes() {
  // A bit cast is a constant expression unless the type has a union or a pointer at any depth.
  if constexpr (requires { typename std::bool_constant<(std::bit_cast<Type>(ObjectBytes<Type>{}), true)>; }) {
    return true;
  } else if constexpr (!std::is_class_v<Type>) {
    return std::is_arithmetic_v<Type> || std::is_enum_v<Type>;
  } else if constexpr (!std::is_aggregate_v<Type> && !__is_literal_type(Type)) {
    static_cast<void>(&object_without_union_or_pointer<Type>);
    return true;
  } else if constexpr (std::is_aggregate_v<Type>) {
    constexpr std::size_t kMemberCount = count_probed_members<Type, DeterminateProbe>();
    if constexpr (kMemberCount == kMaxInspectedMemberCount && !__is_literal_type(Type)) {
      static_cast<void>(&object_without_union_or_pointer<Type>);
      return true;
    } else {
      return !has_further_member<Type>(std::make_index_sequence<kMemberCount>());
    }
  } else {
    return kIsUniformVariant<Type>;
  }
}

/// As in NumPy: 'f', 'i' or 'u', and the size in bytes.
template <typename Number>
[[nodiscard]] std::string get_type_code() {
  return (std::is_floating_point_v<Number> ? 'f'
          : std::is_signed_v<Number>       ? 'i'
                                           : 'u') +
         std::to_string(sizeof(Number));
}

template <typename Type>
void append_member_types(std::vector<std::string>& type_codes);

struct RecordingProbe {
  template <typename Member>
  operator Member() && {
    append_member_types<Member>(*type_codes);
    return std::bit_cast<Member>(ObjectBytes<Member>{});
  }

  std::vector<std::string>* type_codes = nullptr;
};

/// Appends the type code of each number in a `Type`, in order. A class that is no aggregate gives 'V' and its size.
template <typename Type>
void append_member_types(std::vector<std::string>& type_codes) {
  if constexpr (std::is_enum_v<Type>) {
    type_codes.push_back(get_type_code<std::underlying_type_t<Type>>());
  } else if constexpr (std::is_arithmetic_v<Type>) {
    type_codes.push_back(get_type_code<Type>());
  } else if constexpr (std::is_aggregate_v<Type> && accepts_probes<Type, RecordingProbe>(std::index_sequence<0>())) {
    [&]<std::size_t... Indices>(std::index_sequence<Indices...>) {
      [[maybe_unused]] const Type object{(static_cast<void>(Indices), RecordingProbe{&type_codes})...};
    }
    (std::make_index_sequence<count_probed_members<Type, RecordingProbe>()>());
  } else {
    type_codes.push_back('V' + std::to_string(sizeof(Type)));
  }
}

}  // namespace nudge::mesh::detail
