# Index checks in every build

**Problem.** A stencil wider than its halo read the next row, and gave wrong values with no error. The check for it was a
compiler flag, which a user who does not suspect the mistake never sets. Writing another task's cells was worse: the
result depended on the schedule.

**Method.** A five- or seven-point Laplacian under `reference`, 40,000 kernel executions (80,000 in 3D), user CPU seconds
with the library's work, three runs on a busy machine. It is the worst case: any real kernel does more per access.

| version | 2D, 64 x 64, `-O3` | 3D, 16 x 16 x 16, `-O3` |
|---|---|---|
| no checks | 0.34 to 0.45 | 0.94 to 1.66 |
| an inline check of every access | 2.40 to 3.63 | |
| checks at the corners of each box, decided per row | 0.44 to 0.53 | 2.03 to 2.13 |
| **checks at the first and last index, as separate segments** | 0.38 to 0.43 | 1.28 to 1.78 |

**Chosen at first.** Three partial checks. They were [replaced](#checking-every-access).

- A thread-local flag enables the check in `operator()`. `for_each_cell` inlines the loop body twice, once after clearing
  the flag, so the compiler removes the checks there. A constant offset that is valid at the lowest and the highest index
  is valid in between.
- That proves nothing about upwind stencils, whose reach depends on the data. So the padded array has four layers of
  signalling NaNs, and `FE_INVALID` is tested once per task. The array is kept per thread and field, so the guards are
  written once, where the old corner NaNs were written for every task.
- The first step and 1 execution in 251 check everything. Which ones depends only on the patch and the step, because
  the two copies of a loop may round differently under a user's compiler flags.

## What failed

- `always_inline` together with `flatten`: g++ 12 then did not flatten, the body became a call with all its checks, and the
  2D case took 4.3 to 4.7 s.
- Deciding per row. The boundary task's side boxes have rows of one cell, so in 3D the decision cost as much as the cell.
- Checking every access outside `for_each_cell`. Plain loops are too natural a style for a factor of 8.
- Passing the `Index` by value to the slow path. g++ loaded it as 8 bytes before testing the flag, just after the caller
  had stored it as ints, and that store-forwarding stall doubled the shock tube's time. It is now passed as three ints.

The examples' default patches are tiny, and there the checks show: blob took 3.5 to 3.8 s before and 4.2 to 4.5 s after,
the shock tube 1.0 and 1.1 s, and heat 0.7 to 0.9 s both ways. Their digests did not change.

## Checking every access

**Problem.** The three checks left a gap. An index that depends on the data, first occurs after step 1 and touches no guard
cell was found only by the 1 execution in 251. Until then wrong values were committed. Examples: an upwind read of a
`reads_local` field, which wraps into the next row, and a scatter into another task's cells.

**Method.** `reference` on one thread, g++ 12. The Laplacians are those above, and the examples have 16 patches of 64 x 64
cells. The machine was busy, and times varied by 50%, so the cells give the fastest of 5 runs relative to the partial checks.

| check of every access | 2D, `-O2` | 2D, `-O3` | 3D, `-O3` | shock tube | blob |
|---|---|---|---|---|---|
| A branch per axis on the view's box (cost only: it accepted too much) | 1.8 | 1.7 | 1.4 | 1.05 | 1.7 |
| No branch: OR the signs of the distances into a flag, and test it after the task | 1.7 | 1.6 | 1.5 | 1.4 | 2.3 |
| The same, with the row's ends in place of `i`, so that it is loop-invariant | 1.2 | 1.8 | 1.6 | 1.5 | 2.7 |
| **Constant offsets recognized at compile time, and branches for the rest** | 1.4 | 1.7 | 1.6 | 1.05 | 1.15 |

The flag was expected to win because it can vectorize. It lost, and would have found a bad write only after it had happened.

**Chosen.** `for_each_cell` stores its cell in thread-local variables, and an access subtracts them from its index. If
`__builtin_constant_p` holds for the difference, the test is whether the halo is that wide, which does not depend on the cell.
For the cell itself, which is most accesses of a solver, nothing remains. Wherever the compiler proves nothing, the index is
compared with the bounds, so a weaker optimizer costs time and never a check. The sampling, the segments, the second copy
of each loop and the re-execution on `FE_INVALID` are gone, and the examples' digests did not change.

Five runs were too few. The medians of 31 alternating runs give 1.33, 1.48, 1.32, 1.04 and 1.32 for the columns above, so the blob
pays twice what the table says. Its solver reads 4 fields at 4 offsets, and g++ keeps all 16 loop-invariant branches, because
each may continue after the slow path. That is too much to impose on a tested code, so `NUDGE_UNCHECKED_INDICES` removes the
checks. It is off by default, since the user who needs the checks is the one who does not suspect the mistake.

Another price is vectorization: g++ does not unswitch these loops. It did not vectorize them at `-O2` before either. A kernel
that needs it uses `get_address`, as the stencil application does.

What failed, in millions of instructions for the 2D Laplacian at `-O2` (partial checks: 275; final: 377) and the shock tube
(568; 665):

- The first version never took the constant path, and took 2.7 times as long. In g++'s dumps,
  `std::array::operator[]` inside an `always_inline` function was still a call, which might change the thread-local cell.
  That is probably also why `always_inline` and `flatten` did not work together above.
- `view(i, j)` passes 0 for `k`, whose difference from the loop's `k` is no constant. It has its own case.
- Without `always_inline`, the shock tube's `read_primitive` called the operator, and the run took 1.9 times as long.
- Sending a failed constant test straight to the exact rule gave 361, but the shock tube 807: a face field is valid at
  offset 1 without a halo. Falling back to the bounds gave 457 and 711. Marking that fallback as unlikely, and combining the
  three axes without branches, gave the final figures.

## Halos wider than a finer neighbour

A finer neighbour covers half a patch, so `halo_width` was limited to that. This refused a refining workload with 2-cell
patches and the default halo. The cells beyond belong to patches that are not neighbours and may be finer again, so true
values need a chain of exchanges. Instead a field can ask for the last covered layer to be repeated, and the stencil does.
It is not the default, because for a physical field it would be a silent loss of accuracy.

## Checks that vectorize

**Problem.** Every checked loop was scalar, because each access could throw. With real kernels that cost 66% on Euler.

| option | result |
|---|---|
| Peel the first iteration, so that its tests dominate the loop's. | Not built: a guarded read may be valid although its offset is not valid everywhere, so the failing branch cannot be `noreturn`. |
| Redirect suspect reads to a dummy buffer. | Not built: a valid guarded kernel would compute with garbage, and might hang or stop. |
| Test the loop's box against the view's at each access, and let the compiler hoist it. | A dozen operations per access and loop, with a hundred accesses in a flux. |
| **One bit per class of offset, ANDed with a mask of the view.** | Chosen. The constants of all accesses fold into two ANDs per view. |

A set flag discards the result and runs the kernel again with exact checks, which then stay on for that kernel. Suspect reads
happen, and suspect writes go to a spare row. A kernel's first call is exact, so only a conditional mistake ever reads outside
its array, by at most 4 planes.

Nanoseconds per cell or face with the data in cache, the fastest of 3,000 calls on a loaded machine, g++ 12 with AVX-512:

| | heat, 16^3 | heat, 32^3 | Euler flux along y, rows of 32 | the same with `ivdep` |
|---|---|---|---|---|
| unchecked | 0.79 | 0.57 | 9.6 | 6.8 |
| checked | 0.72 | 0.58 | 7.9 | 6.4 |
| checked, with row lengths known at compile time | 0.50 | 0.46 | 7.7 | 5.4 |

- Constant row lengths were left out. They need two to four more copies of every loop, and the loop is only a quarter of heat's time.
- `ivdep` applies only in flux updates, whose contract is new. A released kernel may scatter into its own histogram, which `ivdep`
  would silently break. Other loops get run-time alias tests, whose limit is raised from 10 to 200.
- The first version vectorized heat but not Euler. g++ turned `component >= count` into branches, threaded them through the
  output's address, and no longer saw it as affine. The masks are now made by shifts, and a test counts the vectorized loops.
- `NUDGE_UNCHECKED_INDICES` stays for kernels with loops of their own, where no offset is a known constant.
