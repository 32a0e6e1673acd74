// The inline part of the index checks of ArrayView. Not for applications.
#pragma once

#include <cstdint>

namespace nudge::mesh {

struct AccessRule;

// g++ 12 inlines a call from an always_inline function too late for __builtin_constant_p. So the code of an access
// calls only always_inline functions, and uses no std::array but Index.
namespace detail {

/// A distinct type, so that the optimizer knows that its stores change no other integer.
enum class LoopIndex : int {};
/// The cell that Region::for_each_cell is visiting. See IndexLimits::has_valid_constant_offset.
inline thread_local constinit LoopIndex loop_i{};
inline thread_local constinit LoopIndex loop_j{};
inline thread_local constinit LoopIndex loop_k{};

// The index is passed as scalars: packing it into registers stalls callers that have just stored its elements.
// A rule does not change while its view is valid, so the result depends on the arguments alone.
[[nodiscard, gnu::const, gnu::cold]] bool is_index_valid(const AccessRule* rule, int i, int j, int k) noexcept;
[[noreturn]] void throw_index_error(const AccessRule* rule, int i, int j, int k, int component);

/// Keeps the alternative out of the loop and its registers.
[[nodiscard, gnu::always_inline]] inline bool assume_likely(bool condition) {
  return __builtin_expect_with_probability(condition, 1, 1.0);
}

[[nodiscard, gnu::always_inline]] inline std::int64_t get_max_magnitude(std::int64_t left, std::int64_t right) {
  left = __builtin_llabs(left);
  right = __builtin_llabs(right);
  return left > right ? left : right;
}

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

/// Sufficient conditions for a valid index that are cheap to test. `rule` decides about the other indices.
struct IndexLimits {
  [[nodiscard, gnu::always_inline]] bool is_known_valid(int i, int j, int k, bool is_output) const {
    return has_valid_constant_offset(i, j, k) ||
           (included.contains_index(i, j, k) && !(is_output && excluded.contains_index(i, j, k)));
  }
  /// False unless the compiler can prove that the offset from the cell of for_each_cell is constant. The test is then
  /// loop-invariant, and for that cell itself there is none.
  [[nodiscard, gnu::always_inline]] bool has_valid_constant_offset(int i, int j, int k) const {
    const std::int64_t di = std::int64_t{i} - static_cast<int>(loop_i);
    const std::int64_t dj = std::int64_t{j} - static_cast<int>(loop_j);
    const std::int64_t dk = std::int64_t{k} - static_cast<int>(loop_k);
    if (!__builtin_constant_p(di) || !__builtin_constant_p(dj)) return false;
    if (__builtin_constant_p(dk)) return is_offset_valid(di, dj, dk);
    // view(i, j) of a 2D mesh.
    return __builtin_constant_p(k) && assume_likely(dk == 0) && is_offset_valid(di, dj, 0);
  }
  [[nodiscard, gnu::always_inline]] bool is_offset_valid(std::int64_t di, std::int64_t dj, std::int64_t dk) const {
    const unsigned max_offset = (di != 0) + (dj != 0) + (dk != 0) > 1 ? max_diagonal_offset : max_axial_offset;
    const std::int64_t distance = get_max_magnitude(get_max_magnitude(di, dj), dk);
    return assume_likely(int{distance <= max_offset} & (int{dk == 0} | int{included.k_range.extent > 1}));
  }

  IndexRanges included;
  IndexRanges excluded;  ///< Only of an output: the cells of other tasks.
  /// The offsets that are valid from every cell of the region: along one axis, and along each of several.
  unsigned max_axial_offset = 0;
  unsigned max_diagonal_offset = 0;
  const AccessRule* rule = nullptr;  ///< If null, every index is accepted.
};

}  // namespace detail

}  // namespace nudge::mesh
