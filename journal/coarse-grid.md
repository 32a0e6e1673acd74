# The serial parts of a solve

## The problem

A study at d32fc89 simulated `blob` and `edge` with equal work per node, and a step on 2,000 nodes took 4.7 times as long as on 64. The root
of a gather tree had sqrt(n) children, received a record of every patch and sent each a copy of the common reply. It also built and solved
a coarse problem with one row per patch, or solved for the line ends of all patches.

## What is built

| change | effect on the root |
|---|---|
| Inner patches add up surveys and inner products, and forward one copy of the common reply. Strength samples are rounded to 5 bits and counted. | A survey no longer grows with the mesh. A solve whose predicted guess suffices has no other round trip. |
| Trees have about 32 children per tier, and so have the leaders of an adaptive mesh's clusters. | 25 to 75 messages at 16,384 patches, instead of 254. |
| Inner patches join consecutive patches of one level into a longer one (`MergedLines`). Eliminating cells without a face between levels is exact. | An elliptic line solve gets about one record per child, plus one per change of level. |
| The gathered level's algebraic hierarchy is a kept setup. | No setup unless the mesh or the coefficients change. |

*Simulated* ms per step over the first 8 steps, on `fast`, one seed. Every task is charged 100 us, so these figures show messages and bytes,
but not the root's arithmetic. They have the first and last change only.

| | 64 nodes | 2,000 nodes | ratio |
|---|---|---|---|
| `blob`, 529 and 16,384 patches of 32^2 | 56.5 | 101.9 | 1.8 |
| `edge`, 512 and 16,000 patches | 40.6 | 67.4 | 1.7 |

With measured kernel times instead, `blob` takes 25.3 and 62.0 simulated ms, and `edge` 18.8 and 46.3: both 2.5 times as long on 2,000 nodes.
The root's task of a cycle then took 11.4 ms at 16,384 patches on a loaded machine, of which the algebraic cycle is about 1.3 ms. Much of
the rest was work per record and per link. A table for the ghost cells and replies written in place cut it to 4.3 ms. The simulation was
not repeated after that.

## What failed: distributing the gathered level

A multigrid cycle still has a serial part: above 4,096 patches the root runs an algebraic cycle with one row per patch. At 4,096 rows its
task takes 0.6 to 0.9 ms. Two designs would divide that. Both were measured on the Poisson benchmark with tiny patches, which needs 11
cycles with the whole level on the root.

**Interpolation within each leader's group, and an exchange between leaders on each level.** This ran serially inside the root, with groups
of 128 of 16,384 rows, and sweeps that keep the other groups frozen. The design allowed 15% more cycles.

| levels that the leaders handle | rows left for the root | cycles |
|---|---|---|
| 1 | 8,192 | 13 |
| 2 | 2,624 | 13 |
| 3 | 1,136 | 21; 20 with two exchanges per level |

I expected the frozen sweeps to be the weak part. But a second exchange gains almost nothing, so it is the interpolation, which is constant
at the boundary of a group.

**Keeping each subtree's boundary rows.** An inner patch coarsens only rows without an outer coupling, so the Galerkin product is local and
no message is added. This is built completely in commit d61184aa, and reverted by the next.

| patches | coarsened until the inner rows are | root's rows | root's off-diagonals | cycles |
|---|---|---|---|---|
| 16,384 | not at all | 16,384 | 65,000 | 11 |
| | twice the boundary | 7,080 | 67,462 | 12 |
| | a quarter of the boundary | 3,903 | 87,066 | 13 |
| 65,536 | not at all | 65,536 | 261,632 | 11 |
| | as many as the boundary | 7,173 | 182,748 | 15 |
| | a quarter of the boundary | | | 4e-8 after 15 |

I had counted rows. But a coarse inner row interpolates from many fine boundary rows, which become densely coupled. So the root's
arithmetic hardly falls, and all patches pay for the further cycles.

What remains is the usual parallel algebraic multigrid, whose interpolation crosses the groups. It needs exchanges between leaders in the
setup and two per level in a cycle, with neighbors that change from level to level. By extrapolation the root takes 3 ms at 16,384 patches,
and a cycle on `fast` about 10 ms, so that would pay from about 50,000 patches on.

Tridiagonal solves, sums and Fourier planes still send all records to their root. Several roots for the Fourier modes were not built: the
root's task is now 50 us for 8 patches of 256 modes, less than one message's latency.
