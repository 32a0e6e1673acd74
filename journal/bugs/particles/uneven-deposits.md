# A uniform gas deposited an uneven density

**Found by** a model tester. The earlier tests checked conservation, which all of these satisfy.

## Corners of a level: 1.6%

A cloud stayed on its side of a face between levels, but a patch that meets the other level only diagonally does not know that. Corner links
would change the 2:1 balance, and do not exist at an X-point.

Now the amounts of a cloud at an edge or a corner carry a flag, and each patch on their way mirrors them at its own faces to other levels.
Each axis then either swaps the cells around the corner or leaves them, so the whole is a permutation, and an even density stays even for
any arrangement of levels. That needs the unrefined axes last: across those, a cloud may enter another level, where the mirrors differ.

A position beyond the patch, as after a move, had the cloud of the wrong level, which gave 0.75 and 1.25 by a calculation. It now gets the cells of the neighbor.
That still left 0.375 to 1.125 at a corner for a diagonal shift of one fine cell, because the diagonal level is unknown. So near a corner the position itself travels, and
its patch forms the cloud. That takes up to two rounds per axis. A kernel with the reduction of `moves` gets a further stage when it needs one. Every other
kernel with ghost cells always runs those rounds.

At first that was left out for a `ghost_width` of 1, subcycles, twist-shifts and transforms. It now applies to all:

- In a subcycle a position waits for a coarser neighbor, as the amount of a cell does.
- A cloud inherits the transforms that its position has crossed. The part that returns through such a face cancels that transform, so no inverse is needed.
- With a twist-shift, my first version made the density uneven in every run. A position that travels is shifted as a point, and an amount as a cell, and positions
  near the ends of the twisted axis took the first way and all others the second. An axis that one patch spans now has no say in that choice.

The independent answer is the same lattice of random amounts, deposited by the patches that hold the positions. All of 1,200 random programs agree with it to 1e-11,
against 33 of 96 before. On a mesh with levels, such kernels now take 4 rounds instead of 2 or 3 in 2D, and 6 instead of 3 or 4 in 3D. Not timed.

## The axis of a cylinder: 13/12

| option | verdict |
|---|---|
| Divide by the weighted volume of the cloud (Verboncoeur). | The integral with the cells' weights would no longer equal the amounts. |
| Correct the summed amounts by a flux. | It would also move those of `add_to_cell`, and can make a density negative. |
| Add c f (1 - f) to the upper share (Ruyten). | Chosen. Shares stay positive and sum to 1. |

c makes the net transfer across a face zero: c = w' / (4 (w + w'' / 40)), in units of a cell. Taking w as the mean of two cells leaves 5% at the center of a
sphere, so w, w' and w'' come from a parabola through three cells. Those lie inside the patch, since a weight beyond a wall may be invalid. A jump of the weight is
not corrected exactly. A coarse amount was also shared equally among fine cells, and now follows their weights.

## Wide deposits

An amount beyond a corner can meet a finer patch at each hop, without a bound but `max_level`. Where `ghost_width` allows that, the exchange now counts
deposits in its global reduction. A cell that the edges of finer patches cut is split first; it had been clamped into one of them.

## Transforms

Amounts ignored a connection's `transform`. The receiver now passes them to it as fluxes. It passes whole faces, since a transform may read along the face,
and subtracts the result for zeros, since a program without flux corrections has had no reason to test `is_flux`.

**Cost.** On a mesh with levels, a few instructions per `add`, and a call for a cloud at a corner or at a face between levels. With a weight, each task tabulates c.
With all fixes of this directory, 12 steps of `neutrals reference` with 16 particles per cell take 497.9 million instructions against 495.5 on one level, with equal digests,
and 506.8 against 503.9 with `max_level = 2`.

**Tests.** `deposits_test.cpp`.
