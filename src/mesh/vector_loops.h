// NUDGE_VECTOR_LOOPS compiles a function's loops for the widest vectors of the processor that runs it. That changes no
// result, because operations are neither reordered nor contracted.
#pragma once

// ThreadSanitizer is not yet initialized when the loader selects a clone.
#if defined(__x86_64__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__)
#define NUDGE_VECTOR_LOOPS                            \
  [[gnu::target_clones("avx512f", "avx2", "default"), \
    gnu::optimize("O3", "no-tree-loop-distribute-patterns", "fp-contract=off")]]
#else
#define NUDGE_VECTOR_LOOPS
#endif
