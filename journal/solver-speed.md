# The speed of the solvers and of the plasma examples

## The problem

A study at d32fc89 found `blob` and `edge` 10 to 30 times above their rooflines, and a slab model at 0.6 to 1.4 times the speed of
BOUT++. Its throwaway changes, each by itself on 8 nodes of a loaded machine, showed where the solvers lose time:

| observation | figure |
|---|---|
| Every solve rebuilds a constant operator. | 13% of edge's work, 8% of blob's |
| The root's serial part of blob's critical path | 11 of 20 ms; 4 ms with a kept setup |
| A gather's reply waits in `RouteBatcher`. | 4 to 7 ms of a 22 ms cycle (simulated) |
| The initial guess is the previous solution. Extrapolating it | cut 6 cycles a step to 0.5 in the first steps, but only to 4 in a developed blob |
| A step of blob on 64, 256 and 2,000 nodes, with equal work per node | 67, 103 and 312 ms (simulated) |

One `perf` profile each of `reference --threads 1` at 73eb881, on a shared machine, in percent:

| | example's kernels | solvers' arithmetic and setup | runtime, copies and allocation | mesh library |
|---|---|---|---|---|
| `blob`, `benchmark.toml`, 6 steps | 34 | 23 | 40 | 3 |
| `edge`, an eighth of `cluster.toml`, 16 steps | 40, with its grid and source functions | 15 | 17 | 28 |

A step of blob has 37,800 tasks and 114,000 messages for 526 patches. So the *number* of tasks and cycles matters more there than
their arithmetic. No routine of the solvers has more than 6% in either program. `reference` overstates the copies: 8% of blob is the
backup of written blocks for task replay, which `run` limits to 4 KiB in short tasks.

## Design

Only step 1 is built; see [Results](#results). Each step can be merged alone, in this order. **All gains here are estimates.**

| step | changes digests | needs | estimated gain |
|---|---|---|---|
| 1. Send a gather's reply at once | no | | blob 10 to 20% on several nodes |
| 2. Split setup from solve | no | | none, but see its test |
| 3. Share a setup within a step | no | 2 | blob 4%, edge 7% of the work |
| 4. Cache blocks in the runtime | no | | none |
| 5. Keep a setup between steps | no | 2, 4 | with 3: blob 8%, edge 13%; root's time halved |
| 6. Skip the survey's round trip | no | 5 | 2 of about 8 round trips a step of blob |
| 7. Extrapolate the guess | yes | | blob 1.3 to 2 times |
| 8. Several roots for Fourier modes | no | | edge's root has 1/8 to 1/64 of the work |
| 9. A coarse grid on two tiers | yes, on large meshes | 2 | a step on 2,000 nodes from 4.7 to about 2 times that on 64 |

### The rule for caches

A task's outputs, *including its messages and the tasks of later stages*, must be functions of committed state and received messages.
Recovery runs a patch again on another node, with an empty cache, and its neighbors keep the messages of the first run. So a protocol in
which a patch with a cold cache asks for more data is wrong, although it is the obvious one. Two kinds of data follow:

- **Committed setup** is in persistent blocks. The protocol may depend on it. It costs storage once per change, since only written
  chunks are stored again.
- **Cached setup** is a pure function of the patch's own committed setup and operands. A miss recomputes it locally, with the same code.

| data | size for a patch of n^2 cells | kind |
|---|---|---|
| a 128-bit hash of the discretized `Conductances`, and the regrid count | 24 bytes | committed |
| the neighbors' side conductances at all levels (`pack_side_conductances`) | 8 n values | committed |
| level extents, plane kinds, `mean_weights`, `is_stiff` | tens of bytes | committed |
| on a root: the records of `pack_level_record`, or the coefficients of the `LineEnd`s | at most 4,096 cells, or 5 values per line end | committed |
| `PatchHierarchy`; the eliminated `LineEquations` | up to 8 n^2 and 5 n^2 values; far less with equal rows | cached |
| on a root: `GatheredLevel`'s system; `LineElimination` | some times the records | cached |

A root that gathers all cells after a stall (`kMaxEarlyGatheredCellCount`) commits nothing, and repeats its setup as now.

### 1. Send a gather's reply at once

A task that sends one tag to several patches answers a gather or relays the answer. All its receivers are idle until it arrives, while
the sender goes on to its own updates. `RouteBatcher` can see this in the messages, so no API is needed.

### 2. Split setup from solve

A refactoring. Today the same loops handle coefficients and sources.

- `EllipticOperation::discretize_problem` and `apply_wall_conditions` each become two functions: conductances, and sources with the
  walls' offsets. The wall functions are still probed in every solve, since an offset belongs to the source.
- `LineEquations::reduce_to_ends` becomes `factor_lines`, which also keeps each cell's `factor`, inverse pivot and `upper` from before
  the backward pass, and `reduce_sources`. The latter must keep the order `(value - factor * previous) * inverse`, or digests change.
- `LineEnd::source` moves to an array of its own, and `LineSystem` takes the sources in `compute_solution`. `bounds_` depends on the
  sources, so it moves there too. Packing `LineElimination` with `ArrayPacker` makes it storable. Lines that need rotations keep no setup.
- `survey_problem` sends two records: row sums and strengths, and then the source's norm, sums and bounds. `ConstantModes` keeps its
  weights with the setup, and its constants with the source.
- `connect_problem` no longer computes the guess's image; `start_test` and `end_test` already do that for a solution.

Test: the digests of `solvers_test` and of the examples, and `RandomSolve` with 2,000 seeds against the parent commit.

### 3. Share a setup within a step

blob solves with one operator twice a step, and edge three times. `compile` groups the operations that have the same axes, result field,
weighting and interpolation. A group shares its setup blocks, which have `Lifetime::kStep` and are left out of `clear_work_blocks`.
Operands are functions, so equality is found at run time: each solve discretizes its coefficients (about 1% of blob), hashes them, and
reports in its survey record whether the hash is that of the group's setup. If no patch differs, the reply says so, and stage 1 only
exchanges the guess's traces. In the Fourier and line paths a patch whose hash is equal sends only sources, and the root keeps the rest
per patch. Blocks of one step travel with a patch and are recomputed with it, so this needs nothing from the runtime.

The stall paths (`kSurvey` after a cycle, `kOmitInterpolation`) build another hierarchy. They must clear the hash, or the next solve would
start from a setup that it would not have chosen. New blocks change the ids of stored gather trees: reserve them after all others, and
extend `tests/stored_runs`.

### 4. Cache blocks in the runtime

A third lifetime, `kCache`: the block survives the step in the owner's memory, but is not stored, hashed or sent with a patch, and
a node under memory pressure drops it between steps. Only tasks may read it, not `build_stage` or `finish_stage`. A lent task sees it empty.
It starts with its key, the hash of its inputs, so a retry or a regrid cannot leave it stale. `reference --check` and the simulator drop
caches at random, so that every existing comparison of digests tests the rule above.

Rejected: a map in the operation, by patch id. It is hidden state that needs locks, outlives moved patches, and escapes the memory bound.
Also rejected: committing the whole hierarchy, which is simpler, but makes a move up to 4 times larger for variable coefficients.

### 5. Keep a setup between steps

The committed setup becomes persistent, like `TreeDiscovery`'s `neighbors_block_`, and is listed in `Program::cache_blocks` under a name
with the operation's settings, so that `--from` drops it if they differ. A regrid gives new patches empty blocks. An unchanged patch
includes its links in the hash, so only a changed mesh repeats the setup. `add_retry` need not restore the blocks, since the hash decides.

Coefficients that change in every step would store a setup in every step. So a setup is committed only when a solve finds the same hash as
the previous one, which is itself committed. A stored run of an earlier version has no such blocks, and simply starts with a setup.

### 6. Skip the survey's round trip

With a committed setup, a solve starts with the exchange of the guess, and sends the survey's record together with the guess's inner
products. The root answers both, or orders a setup if a hash differs. It must also fall back if the scale index is not 0 or a plane has
constant modes, because the guess's image then depends on the survey's reply.

### 7. Extrapolate the guess

`EllipticProblem::guess_history` (0 to 3; default 0, so programs that supply a guess keep it). Each solve in the program owns a hidden
*persistent field* with the wall and the quadratic prolongation of its solution. As a field it follows regrids, retries, moves and `--from`
with no new code. It holds the last corrections `solution - guess` of this solve, and the guess becomes the field's value plus their
polynomial extrapolation: c1, 2 c1 - c2, or 3 c1 - 3 c2 + c3. Corrections, unlike solutions, need no knowledge of the Runge-Kutta stage.

- Noise of the tolerance's size is amplified by 2, 4 or 8, and a changed dt or a regrid spoils the history. So the first stage computes
  the images of the plain guess and of each correction, and the root minimizes the residual over them: a least-squares problem of at most
  4 unknowns, with the inner products that `report_direction` already sends. This can never be worse than today's guess, and needs no dt.
  It costs 3 more applications of the operator, about half a cycle's arithmetic, and no more messages.
- Each correction is one more stored field: blob's records grow from 3 to 7 fields with a history of 2. With every step committed, that can
  outweigh the gain. Measure both, and try corrections rounded to `float`, two to a value, which then need their own prolongation.
- Inside `add_while` only the first iteration uses and updates the history. Direct solves ignore it.
- Results change within the tolerance. Time a developed blob (700 steps), since the first steps flatter this.

### 8. Several roots for Fourier modes

Line solves already have up to 64 roots, each with a slice of the lines. A Fourier solve has one per component of the mesh, although
its modes are independent too. Give `TreeDiscovery` the periodic axis as the slice axis, and send slice k of the modes to root k, while the
survey stays on tree 0. A patch uses the replies only if tree 0 confirms that the modes are independent. Two things couple the slices
today: `iterate_interpolation` stops on the largest change of all modes, and the test of the bounds needs all modes of an end. So meshes with
faces between levels keep one root until both have a further round trip. For one long line, eliminate each subtree's inner ends on the way
up; that is exact only without such faces, and changes the rounding.

The transform is 0.6% of edge, so an FFT library would gain nothing there. For lengths with a large odd factor it is quadratic: add
butterflies of radix 3 and 5, or pocketfft, which is a header and selects no code at run time.

### 9. A coarse grid on two tiers

`plan_levels` stops at one cell per patch, so above 4,096 patches the root's work grows with the mesh, and its messages do above 256. The
gather tree then already has two tiers: about sqrt(P) leaders with contiguous ranges of ids, which are compact in space.

1. Each leader keeps its group's gathered cells as one algebraic level, with the couplings that leave the group as a halo. `match_links`
   names the patches at their other ends, and the setup's reply tells each leader their leaders.
2. It coarsens them with the existing routines, interpolating only within the group, down to at most 4,096 / groups rows. Leaders exchange the
   interpolation weights of their boundary rows once per level and setup, to form the Galerkin couplings between groups.
3. A cycle restricts without smoothing on the way up, as the patches do, so the leader sends only its coarsest residual and image, and the
   *sums* of its members' inner products. On the way down each level has one exchange between adjacent leaders, and Gauss-Seidel sweeps
   with frozen halos.
4. Above 65,536 patches, repeat with groups of 256 leaders.

At 16,000 patches a leader then handles 126 records instead of the root 16,000, for two or three more latencies a cycle. The tree depends
only on the mesh, so the result does not depend on the cluster. The risk is the convergence with interpolation that stops at group
boundaries: first run all of it serially inside `GatheredLevel`, and go on only if `RandomSolve` and `conditioning_test.cpp` need at most 15%
more cycles. Summing the inner products at the leaders, and forwarding one copy of a reply's common part, can be merged before the rest.

## Results

Step 1 and some local changes are built. Steps 2 to 9 are not. No change below alters a digest: each was compared with its parent, and
blob also over 200 steps.

The machine had 32 cores and a load of 30 to 65, so times differ by 20% between equal runs. Instructions are those of `reference` under
cachegrind, including initialization: 6 steps of a blob with 4 x 4 roots of 64^2 cells, and 2 steps of the small edge. Times are CPU
seconds of alternating `reference --threads 1` runs: 6 steps of `benchmark.toml`, and 12 of the small edge.

### The examples

| change, by itself | million instructions | seconds before | seconds after |
|---|---|---|---|
| blob: each face once, in loops that vectorize | 6,234 to 2,729 | 8.86, 7.74, 8.81 | 4.94, 5.48, 5.57 |
| edge: the drift once per face, and the source in a loop of its own | 6,421 to 5,453 | 4.44, 3.99, 4.29 | 3.82, 3.76, 3.97 |
| edge: grid tables indexed with `int` | 5,453 to 5,430 | 3.82, 3.76, 3.97 | 3.98, 4.22, 4.48 |

The last row has no gain in time that could be measured, and its times are worse. It saves 14% of the instructions of the grid function.
The volume weight does not depend on z, but the library calls it for every cell, in every flux update. That is about 6% of edge, and
needs a way to declare the axes along which a weight varies. The shifts are in the mesh library, and are unchanged.

What it took for g++ 12 to vectorize, which `-fopt-info-vec-missed` showed:

| attempt | million instructions |
|---|---|
| blob: each face once, with a loop over `{kDensity, kVorticity}` and a choice of the upwind values; scalar | 3,414 |
| with a counted loop and `-O3`; only the cell loop vectorizes | 2,860 |
| with both upwind values and no choice; the face loops are still scalar | 2,921 |
| **with `#pragma GCC unroll` on the loops over components**; `-O3` then gains 0.2%, and is not used | 2,729 |
| edge: one face loop around a loop over the components, which is not unrolled; slower than 5 face loops | 7,572 |
| with the pragma, which worked for the faces along x only | 6,222 |
| with the source sampled first, and the terms along z in the same loop | 5,798 |
| **with five calls of a lambda in place of the loop** | 5,453 |

My wrong guess for the faces along z was the modulo that wraps z. The message "not suitable for strided load" meant an inner loop.
Both examples are compiled for SSE2. A wider `-march` was not measured here.

### The library

| change, by itself | measure | before | after |
|---|---|---|---|
| The reply to a gather leaves at once | ms per step of the small blob on 8 *simulated* nodes, `fast`, 3 seeds | 63.3, 62.7, 63.2 | 60.6, 59.6, 59.9 |
| | the same on `slow` | 466, 476, 463 | 464, 480, 458 |
| | seconds for 120 steps on 4 real nodes, at a load of 65 | 7.59, 9.60, 11.11 | 7.99, 8.70, 9.79 |
| Vector loops in `load_operand` and `find_scale_index` | their million instructions, in blob and in edge | 57 and 83 | 23 and 39 |
| Lines are eliminated in strips of 16 | the elimination's share of edge in `perf`, % | 5.41, 5.34 | 4.24, 4.48 |

So the library gained about 1% of blob's work and 2% of edge's, and 5% of blob's simulated step on one host. The real runs of the first
change show nothing beyond their noise, and the estimate of 10 to 20% is not confirmed. The simulator charges no time for mesh tasks, so it
should understate the wait. A prototype changed nothing for edge on 8 simulated nodes.

`RouteBatcher` sees only remote messages, and no flag marks a reply. It takes 8 consecutive messages with one source and tag for one. A
program on the core API may send one tag to 26 neighbors from every patch, which would flush after each task. So this flush happens at most
once per stage. A node with several roots in one stage therefore hastens only the first reply, and a relay with few remote children none. A
flag in `StageBuilder::sends` would be exact.

### Against the goals

The goals were 3.5 times for blob and 2.4 for edge on many cores, and 4 times BOUT++. On one core these changes give about 1.6 and 1.2.
Neither the many-core suite nor BOUT++ was run. What remains of blob is mostly the solver and the cost of its tasks, which steps 3 to 7 address.
