// The inline part of the index checks of ArrayView. Not for applications. See journal/index-checks.md.
//
// A branch per access would keep loops from vectorizing. So in a speculative loop, an access at a small constant offset
// from the loop's index only notes whether that offset is valid from every index, which is loop-invariant. If one is
// not, the kernel runs again with a check of each access.
#pragma once

#include <cstdint>
#include <limits>

namespace nudge::mesh {

struct AccessRule;

// g++ 12 inlines a call from an always_inline function too late for __builtin_constant_p. So the code of an access
// calls only always_inline functions, and uses no std::array but Index.
namespace detail {

inline constexpr int kMaxPatchCells = 1 << 14;
inline constexpr int kMaxConstantOffset = 4;
/// Loops visit the faces of axis 0, 1 or 2, or cells.
inline constexpr int kCellLoop = 3;

// Reassociation would let the two copies of a loop round differently, and a speculative read can leave its allocation.
#if defined(__ASSOCIATIVE_MATH__) || defined(__FAST_MATH__) || defined(__SANITIZE_ADDRESS__) || !defined(__OPTIMIZE__)
inline constexpr bool kCanSpeculate = false;
#else
inline constexpr bool kCanSpeculate = true;
#endif

// Distinct types, so that the optimizer knows that their stores change no other integer.
enum class LoopValue : int {};
enum class LoopFlags : std::uint64_t {};

/// The running loop of a Region. After inlining, the compiler forwards its stores to the accesses.
struct LoopState {
  LoopValue i{};
  LoopValue j{};
  LoopValue k{};
  LoopValue kind{};
  LoopValue is_speculative{};
  LoopFlags violations{};  ///< Nonzero after an access whose constant offset is not valid from every index.
  /// All ones if the index may be an upper face of the patch. At any other index of a loop, every output is valid.
  LoopFlags upper_face_mask{};
  LoopValue margins{};  ///< How far the loop extends beyond the region: 4 bits for each side of each axis.
};
inline thread_local constinit LoopState loop_state;

[[gnu::always_inline]] inline void add_violations(std::uint64_t violations) {
  loop_state.violations = LoopFlags{static_cast<std::uint64_t>(loop_state.violations) | violations};
}

/// True if any source file of the program defines NUDGE_UNCHECKED_INDICES.
inline constinit bool has_unchecked_views = false;
#ifdef NUDGE_UNCHECKED_INDICES
[[maybe_unused]] static const bool kHasUncheckedViews = has_unchecked_views = true;
#endif

/// Takes the speculative accesses to outputs that are invalid.
inline thread_local constinit double* discarded_row = nullptr;

// The index is passed as scalars: packing it into registers stalls callers that have just stored its elements.
// A rule does not change while its view is valid, so the result depends on the arguments alone. The call also tells the
// output check that `output_component` was accessed, for which one of several equal calls suffices.
[[nodiscard, gnu::const]] bool is_index_valid(const AccessRule* rule, int i, int j, int k,
                                              int output_component) noexcept;
[[noreturn]] void throw_index_error(const AccessRule* rule, int i, int j, int k, int component);

struct IndexRange {
  [[nodiscard, gnu::always_inline]] bool contains_index(int index) const {
    return static_cast<unsigned>(index) - static_cast<unsigned>(lower) < extent;
  }

  int lower = 0;
  unsigned extent = 0;
};

/// A Box in the form that is cheapest to test.
struct IndexRanges {
  [[nodiscard, gnu::always_inline]] bool contains_index(int i, int j, int k) const {
    // One value without branches, which the accesses to the components of a cell share.
    return __builtin_expect(
        int{i_range.contains_index(i)} & int{j_range.contains_index(j)} & int{k_range.contains_index(k)}, 1);
  }

  IndexRange i_range;
  IndexRange j_range;
  IndexRange k_range;
};

inline constexpr IndexRange kAllIndices{std::numeric_limits<int>::min(), ~0U};

/// Classes of offsets up to kMaxConstantOffset. An offset belongs to the set if any of its bits is in it.
struct OffsetSet {
  std::uint64_t distances = 0;   ///< One bit per axis and distance.
  std::uint64_t directions = 0;  ///< One bit per combination of below 0, 0, 1 or above 1 along the three axes.
};

[[nodiscard, gnu::always_inline]] constexpr std::uint64_t get_distance_bit(int axis, std::int64_t distance) {
  return std::uint64_t{1} << (16 * axis + kMaxConstantOffset + distance);
}

[[nodiscard, gnu::always_inline]] constexpr int classify_distance(std::int64_t distance) {
  return int{distance >= 0} + int{distance > 0} + int{distance > 1};
}

/// The offsets along one axis from the region's cells that an access covers in a loop.
struct Reach {
  [[nodiscard, gnu::always_inline]] bool is_small_constant() const {
    return __builtin_constant_p(lower) && __builtin_constant_p(upper) && -kMaxConstantOffset <= lower &&
           upper <= kMaxConstantOffset;
  }
  [[nodiscard, gnu::always_inline]] constexpr std::uint64_t get_distance_bits(int axis) const {
    return get_distance_bit(axis, lower) | get_distance_bit(axis, upper);
  }
  /// The product of the three axes' factors has the direction bits of all their combinations.
  [[nodiscard, gnu::always_inline]] constexpr std::uint64_t get_direction_factor(int axis) const {
    return std::uint64_t{1} << (classify_distance(lower) << 2 * axis) | std::uint64_t{1}
                                                                            << (classify_distance(upper) << 2 * axis);
  }

  std::int64_t lower = 0;
  std::int64_t upper = 0;
};

[[nodiscard, gnu::always_inline]] inline Reach get_reach(int axis, std::int64_t distance) {
  const int margins = static_cast<int>(loop_state.margins) >> 8 * axis;
  return {distance - (margins & 15), distance + (margins >> 4 & 15)};
}

[[nodiscard, gnu::always_inline]] constexpr std::uint64_t get_direction_bits(Reach i, Reach j, Reach k) {
  return i.get_direction_factor(0) * j.get_direction_factor(1) * k.get_direction_factor(2);
}

/// Sufficient conditions for a valid index that are cheap to test. `rule` decides about the other indices.
struct IndexLimits {
  /// Zero if the offset is valid from every index of the running loop.
  [[nodiscard, gnu::always_inline]] std::uint64_t find_violations(Reach i, Reach j, Reach k) const {
    const OffsetSet& invalid = invalid_offsets[static_cast<int>(loop_state.kind)];
    return (invalid.distances & (i.get_distance_bits(0) | j.get_distance_bits(1) | k.get_distance_bits(2))) |
           (invalid.directions & get_direction_bits(i, j, k));
  }
  [[nodiscard, gnu::always_inline]] bool allows_index(int i, int j, int k, int component, bool is_output) const {
    return (included.contains_index(i, j, k) && !(is_output && excluded.contains_index(i, j, k))) ||
           is_index_valid(rule, i, j, k, is_output ? component : 0);
  }

  IndexRanges included{kAllIndices, kAllIndices, kAllIndices};
  IndexRanges excluded;                      ///< Only of an output: the cells of other tasks.
  OffsetSet invalid_offsets[kCellLoop + 1];  ///< By the kind of loop.
  const AccessRule* rule = nullptr;          ///< If null, only the included indices are valid.
  std::uint64_t pointer_violations = 0;      ///< Nonzero if the view has only a part of its patch.
};

}  // namespace detail

}  // namespace nudge::mesh
