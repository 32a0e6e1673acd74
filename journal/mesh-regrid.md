# Agreeing on a regrid between neighbours

**Problem.** 2:1 balance is not local: one refinement can force a chain of coarser patches to refine. No node may know
the whole mesh, and each round of messages can wait behind a 20 ms task.

**Options.**

- Iterate until nothing changes. Detecting that needs a global reduction per round. Not built.
- A fixed `max_level` rounds on every patch. The unrefined part of the domain pays for them too. Not built.
- Delay a refinement until the coarser neighbours have refined. One round, but a flare then refines late. Not built.
- Chosen: forced refinement only travels from fine to coarse, so it has no cycle. A patch waits for the final flags of
  its finer neighbours, decides, and sends its flag once. An unrefined region needs one round of empty messages.

Siblings combine their votes to coarsen along one axis after another. That costs D rounds instead of one, but needs only
face neighbours: a patch never has to know whether its diagonal sibling exists. Coarsening ignores finer neighbours that
coarsen in the same regrid, so a refined region disappears one level per regrid.

A brute-force model of the whole mesh, under random tags, gives the same patches and neighbour lists in every step, also
on periodic grids of one root (`src/mesh/regrid_test.cpp`).

## When to agree

The criterion runs beside the step's first compute kernel, and the mesh changes at the end of the step. So tags are one
step old. The alternative is to agree after the last kernel, on current data. Lost time on `campaign.toml`, simulated, 24
nodes, 30 steps, three seeds:

| | beside the first kernel | after the last kernel |
|---|---|---|
| `fast` | 1.65 to 1.70% | 1.78 to 1.89% |
| 5 ms link delay | 4.15 to 4.36% | 4.21 to 4.42% |

The gain is much smaller than expected. A likely reason is that late agreement still overlaps the timestep reduction, to
which the patch has already contributed.

## Ids without a table

An id is a Hilbert index in the enclosing power-of-two cube. The n-th root is found by descending the curve and counting
the roots in each sub-cube, so a node needs no table of 150,000 roots. The price is that the curve jumps where it leaves a
grid that is not a power of two. The id order is also depth-first, which lets the plotfile writer restrict children to
their parents while it streams.

# The refinement buffer

**Problem.** A front at Courant number 1 with 3 subcycled levels crosses 40 finest cells between the tag and the next mesh,
and a criterion sees at most 8. It fell to level 2.

Spreading tags by a number of neighbour hops fails on paper: a patch gains one level per regrid, and beyond the fine region
2:1 balance leaves only one patch of each level. So a patch that lacks k levels must refine within k buffer widths. Forwarding
only the nearest tagged patch per link is inexact under the maximum norm, where ties are common, and would break symmetry.
Chosen: forward every tagged patch that is in reach, only away from it, and not through a patch that is tagged itself. Only
the rim of the tagged region travels, and rounds need no state.

It is off by default, because only the application knows the speed of its features, and a prescribed mesh must stay as it is.
