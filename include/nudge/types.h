// Identifiers and errors shared by all public headers.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <span>
#include <stdexcept>
#include <utility>

namespace nudge {

/// A 64-bit ordered value that does not convert to other identifier types.
template <typename Tag>
struct Identifier {
  std::uint64_t value = 0;

  friend constexpr auto operator<=>(Identifier, Identifier) = default;
  constexpr Identifier operator+(std::uint64_t count) const { return {value + count}; }
  constexpr Identifier operator-(std::uint64_t count) const { return {value - count}; }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(value);
  }
  template <typename State>
  friend State AbslHashValue(State state, Identifier id) {  // NOLINT(readability-identifier-naming)
    return State::combine(std::move(state), id.value);
  }
};

/// Names a patch. Patches with close ids should be close in space: the initial placement is by id range.
using PatchId = Identifier<struct PatchIdTag>;

/// A timestep number. The first computed step is 1; step 0 is the initial state.
using Step = Identifier<struct StepTag>;

using ConstBytes = std::span<const std::byte>;
using MutableBytes = std::span<std::byte>;

/// Bad input from a user, peer or disk. The message names the cause.
class Error : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace nudge
