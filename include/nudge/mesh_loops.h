// The loops behind for_each_cell and for_each_face. Not for applications. See journal/mesh-data-path.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>

#include "nudge/mesh_types.h"

namespace nudge::mesh::detail {

#ifdef __AVX512F__
inline constexpr int kLaneCount = 8;
#else
inline constexpr int kLaneCount = 4;
#endif

[[gnu::always_inline]] inline void prefetch_line(const void* address) {
#if defined(__x86_64__) && !defined(__clang__)
  // g++ assumes that __builtin_prefetch writes memory, and would load and check every view again in each row.
  asm volatile("prefetcht1 %a0" : : "p"(address));
#else
  __builtin_prefetch(address, 0, 2);
#endif
}

/// Memory that the code after a flux loop will access. The loop prefetches it at an even rate, because the processor
/// drops prefetches while its miss buffers are full.
struct PrefetchQueue {
  static constexpr int kSegmentBytes = 256;

  void prefetch_for_vector() {
    for (credit_bytes += kLaneCount * bytes_per_face; credit_bytes > 0 && next < end; credit_bytes -= kSegmentBytes) {
      for (int offset = 0; offset < kSegmentBytes; offset += 64) prefetch_line(*next + offset);
      ++next;
    }
  }

  const std::byte* const* next = nullptr;
  const std::byte* const* end = nullptr;
  std::ptrdiff_t bytes_per_face = 0;
  std::ptrdiff_t credit_bytes = 0;
};
inline thread_local constinit PrefetchQueue prefetch_queue;

/// Calls `function`, and returns the violations of its accesses. See mesh_index_limits.h.
/// Flattening it before its loop gives g++ another round of passes to find the offsets that a class of the user holds.
template <bool IsSpeculative, typename Function>
[[gnu::flatten]] std::uint64_t visit_index(Function& function, int kind, int i, int j, int k,
                                           std::uint64_t upper_face_mask = ~0ULL, int margins = 0) {
  loop_state = {LoopValue{i}, LoopValue{j}, LoopValue{k}, LoopValue{kind}, LoopValue{IsSpeculative}, {}, {}};
  loop_state.upper_face_mask = LoopFlags{upper_face_mask};
  loop_state.margins = LoopValue{margins};
  function(Index{i, j, k});
  return static_cast<std::uint64_t>(loop_state.violations);
}

inline void end_loop(std::uint64_t violations) {
  // No index is a small offset from this one.
  loop_state = {.i = LoopValue{std::numeric_limits<int>::min()}, .violations = LoopFlags{violations}};
}

/// Visits `box` in memory order. If IsSpeculative, `kind` must be kCellLoop.
template <bool IsSpeculative, typename Function>
void run_loop(const Box& box, int kind, Function& function, int margins = 0) {
  const auto [lower_i, lower_j, lower_k] = box.lower;
  const auto [upper_i, upper_j, upper_k] = box.upper;
  if (lower_i >= upper_i || lower_j >= upper_j) return;
  auto violations = static_cast<std::uint64_t>(loop_state.violations);
  for (int k = lower_k; k < upper_k; ++k) {
    for (int j = lower_j; j < upper_j; ++j) {
      for (int i = lower_i; i < upper_i; ++i)
        violations |= visit_index<IsSpeculative>(function, kind, i, j, k, 0, margins);
    }
  }
  end_loop(violations);
}

/// Visits the faces of `box` in memory order. The upper face at the end of a row is a segment of its own, so that
/// upper_face_mask is invariant in the innermost loop.
template <typename Function>
void run_speculative_face_loop(const Box& box, int axis, const Index& patch_shape, Function& function) {
  const auto [lower_i, lower_j, lower_k] = box.lower;
  const auto [upper_i, upper_j, upper_k] = box.upper;
  const auto [cell_count_i, cell_count_j, cell_count_k] = patch_shape;
  if (lower_i >= upper_i || lower_j >= upper_j) return;
  auto violations = static_cast<std::uint64_t>(loop_state.violations);
  const int cell_end = upper_i < cell_count_i ? upper_i : cell_count_i;
  for (int k = lower_k; k < upper_k; ++k) {
    for (int j = lower_j; j < upper_j; ++j) {
      for (int begin = lower_i, end = cell_end; begin < upper_i; begin = end, end = upper_i) {
        const std::uint64_t upper_face_mask =
            std::int64_t{(cell_count_i - 1 - begin) | (cell_count_j - 1 - j) | (cell_count_k - 1 - k)} >> 63;
        for (int i = begin; i < end; ++i) violations |= visit_index<true>(function, axis, i, j, k, upper_face_mask);
      }
    }
  }
  end_loop(violations);
}

/// A speculative loop whose calls of `function` do not depend on each other. It visits whole vectors of each row, and
/// then the remaining columns, so no row has a scalar epilogue.
template <bool Prefetches, typename Function>
void run_unordered_loop(const Box& box, int kind, Function& function) {
  const auto [lower_i, lower_j, lower_k] = box.lower;
  const auto [upper_i, upper_j, upper_k] = box.upper;
  if (lower_i >= upper_i || lower_j >= upper_j) return;
  auto violations = static_cast<std::uint64_t>(loop_state.violations);
  std::uint64_t lane_violations[kLaneCount]{};
  const int vector_end = lower_i + (upper_i - lower_i) / kLaneCount * kLaneCount;
  PrefetchQueue queue = prefetch_queue;
  for (int k = lower_k; k < upper_k && lower_i < vector_end; ++k) {
    for (int j = lower_j; j < upper_j; ++j) {
      for (int i = lower_i; i < vector_end; i += kLaneCount) {
        if constexpr (Prefetches) queue.prefetch_for_vector();
#ifndef __clang__
#pragma GCC ivdep
#pragma GCC unroll 1
#endif
        for (int lane = 0; lane < kLaneCount; ++lane) {
          lane_violations[lane] |= visit_index<true>(function, kind, i + lane, j, k);
        }
      }
    }
  }
  if constexpr (Prefetches) prefetch_queue = queue;
  for (int k = lower_k; k < upper_k; ++k) {
    for (int i = vector_end; i < upper_i; ++i) {
#ifndef __clang__
#pragma GCC ivdep
#endif
      for (int j = lower_j; j < upper_j; ++j) violations |= visit_index<true>(function, kind, i, j, k);
    }
  }
  for (const std::uint64_t flags : lane_violations) violations |= flags;
  end_loop(violations);
}

/// Returns the value of LoopState::margins, or -1 if a margin is out of range.
[[nodiscard]] constexpr int pack_margins(const Margins& margins) {
  int bits = 0;
  for (int side = 0; side < 6; ++side) {
    const int width = (side % 2 == 0 ? margins.lower : margins.upper)[side / 2];
    if (width < 0 || width > kMaxConstantOffset) return -1;
    bits |= width << 4 * side;
  }
  return bits;
}

/// A speculative loop over `box`, which extends beyond the region by `PackedMargins`, and whose rows have at least
/// kLaneCount cells. The last vector of a row overlaps the one before, so `function` must be idempotent.
template <int PackedMargins, typename Function>
void run_overlapping_loop(const Box& box, Function& function) {
  const auto [lower_i, lower_j, lower_k] = box.lower;
  const auto [upper_i, upper_j, upper_k] = box.upper;
  auto violations = static_cast<std::uint64_t>(loop_state.violations);
  std::uint64_t lane_violations[kLaneCount]{};
  for (int k = lower_k; k < upper_k; ++k) {
    for (int j = lower_j; j < upper_j; ++j) {
      for (int start = lower_i; start < upper_i; start += kLaneCount) {
        const int i = start < upper_i - kLaneCount ? start : upper_i - kLaneCount;
#ifndef __clang__
#pragma GCC ivdep
#pragma GCC unroll 1
#endif
        for (int lane = 0; lane < kLaneCount; ++lane) {
          lane_violations[lane] |= visit_index<true>(function, kCellLoop, i + lane, j, k, 0, PackedMargins);
        }
      }
    }
  }
  for (const std::uint64_t flags : lane_violations) violations |= flags;
  end_loop(violations);
}

/// The index checks are loop-invariant only if the views and their captures are inlined with the loop.
template <typename Function>
[[gnu::flatten]] void call_flattened(const Function& function) {
  function();
}

// Without reassociation and contraction, the width of a vector changes no result.
#if defined(__x86_64__) && !defined(__AVX2__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__)
template <typename Function>
[[gnu::target("avx2"), gnu::flatten]] void call_with_avx2(const Function& function) {
  function();
}
#define NUDGE_SELECTS_AVX2
#endif

/// Calls `function`, with all that it calls inlined, and compiled for AVX2 if this processor has that.
template <typename Function>
void call_with_wide_vectors(const Function& function) {
  if constexpr (kCanSpeculate) {
#ifdef NUDGE_SELECTS_AVX2
    if (__builtin_cpu_supports("avx2")) return call_with_avx2(function);
#else
    return call_flattened(function);
#endif
  }
  function();
}

}  // namespace nudge::mesh::detail
