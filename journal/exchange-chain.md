# The chain of exchanges in a step

## The problem

On 12 machines of 8 cores, `blob` with 24^2 root patches of 64^2 cells and two levels took 185 to 223 ms a step, for 4.4 ms of tasks per
core. It hardly gained without commits. The goal was 1.5 times that speed, with every digest unchanged.

To see the chain, a throwaway patch made `reference` print the tasks of each of its rounds. A message takes one round there, and the patch
made a reduction take two. The simulator then told which of these hops cross the network: the slope of the step time over `--link-delay-ms`,
from 5 to 10 ms, in steps 17 to 32 on 12 nodes. It was 17.9, so all of them do.

| hops of a step whose predicted guesses suffice, 996 patches | 3b5c6a5 | with the early guess | and the flat tree |
|---|---|---|---|
| first solve: traces of the guess | 1 | 1 | 1 |
| its survey goes up: to a group's first patch, the cluster's leader, the root | 3 | 3 | 3 |
| the reply comes down | 3 | 3 | 1 |
| halos of the potential; those of the state are prefetched | 1 | 1 | 1 |
| the minimum for the timestep | 2 | 2 | 2 |
| second solve: traces of the guess | 1 | 0 | 0 |
| its survey and reply | 6 | 6 | 2 |
| halos of the potential and of the prediction | 1 | 1 | 1 |
| **sum** | **18** | **17** | **11** |
| global waits among them | 3 | 3 | 3 |

A solve that needs cycles adds 7 hops to test its guess, and 12 for each cycle. **The early guess is kept. The flat tree was built and
reverted, so the goal is not met by this work.**

The agreement on a regrid takes 6 rounds, of which 4 cross the network. It overlaps the first solve. So the tree made two thirds of the
chain, where I had expected the exchanges between levels. There are none: one message per link serves all levels.

The same listing for the other programs:

| program | rounds | what they are |
|---|---|---|
| refined `nudge_flux_euler` | 5 | the timestep (2), then per stage the flux correction and the next halos. The first halos already travel with the timestep. |
| `edge` | 18 | three Fourier solves and a line solve on trees of depth 1 (2 each), the timestep (2), halos and flux corrections. A regrid that changes the mesh adds up to 8. |

Neither has a hop that equal digests allow to remove cheaply, so both are unchanged.

## The early guess

The traces of a guess depend on the solution, the kept corrections and the coefficients, but not on the source. If the kernel before the
solve writes none of those, its stage sends them. In `blob` they then travel during the timestep's reduction. The first solve's traces are
final in the step before, but no message can cross a step.

Milliseconds per step, without and with it and [the root's single visit](#what-failed-a-flat-tree). No digest changes.

| case | without | with |
|---|---|---|
| *simulated*, 12 nodes of 8 workers, 5 ms per hop | 100.3 | 94.3 |
| *simulated*, 10 ms per hop; the slope is 17.8 and 16.9 hops | 189 | 179 |
| *simulated*, patches of 16^2, 3 seeds: 12 nodes, `stalling-multicore` | 231, 159, 134 | 230, 152, 131 |
| 250 nodes, `slow` | 418, 427, 387 | 411, 417, 388 |
| 12 real machines, the early guess alone, in the switching run described below | 141 +- 9 | 131 +- 8 |
| the same in patches of 16^2 | 65 +- 10 | 44 +- 6 |
| the suite's `blob` on one machine, 8 alternating runs | 39.7 (35.9 to 43.9) | 39.1 (37.6 to 51.9) |

So it gains up to 6%, which the real machines' noise does not resolve. On one machine, the three quietest pairs were 1 to 2 ms slower with it.

## What failed: a flat tree

The code is in commit 57da58b9. The tree fixes the order of the sums, and it is stored with the patches. So its shape and its blocks are part
of the digest. But the *route* is not: the root can receive every summary itself, and add them in the tree's order. The obstacle is that a
receiver must name its senders, that a stored tree names only a parent and children, and that nothing else may be stored. So the names were
found again in every step, for trees of up to 2,048 patches.

| option | hops | verdict |
|---|---|---|
| A stage before the first solve sends the ids up the tree, and a global sum names the root | 10 | Commit 2afaea3d. Every patch waits for the sum before it computes, and a mesh above the limit pays a hop for nothing. |
| The ids travel with the first survey, and the sum overlaps it | 11 | Commit 57da58b9. The simulated slope was 10.6. |
| The leaders put their summaries into slots of a global sum, and every patch answers the survey itself | 13 | On paper. Above 32 nodes, the tree of reductions is deeper than the one that it replaces. |
| The leaders exchange their summaries, and each answers the survey itself | 15 | On paper. It removes only hops between leaders, which rarely touch a stalling machine. |

A stage ends only when all its tasks have, so the agreement on a regrid had to be split over two stages, or it would have delayed the reply.

Milliseconds per step. Every digest equalled that of the stored tree.

| case | stored tree | flat tree and early guess |
|---|---|---|
| *simulated*, 12 nodes of 8 workers, 5 ms per hop | 99.5 | 72.5 |
| *simulated*, 10 ms per hop | 189 | 125 |
| 12 real machines, of which 2 or 3 stalled, in alternating runs | 282, 228, 193 | 218, 244, 252; with 10 hops 242, 224 |
| the first 10 steps of those runs, which have cycles | 765, 658, 656 | 501, 751, 487; with 10 hops 449, 429 |
| other machines with [late nodes excluded](late-nodes.md): one run that switched every 8 steps, mean and standard error | 141 +- 9 | 129 +- 6 |
| the same in patches of 16^2, which commit a sixteenth of the bytes | 65 +- 10 | 49 +- 6 |
| the suite's `blob` on one noisy machine, median ratio of 18 pairs | 1 | 1.05 |
| *simulated*, patches of 16^2, 24 steps, one seed: 32 nodes of 8 workers, `diskless` | 19.9 | 31.5 |
| 64 nodes, `slow` | 362 | 479 |
| 250 nodes, `slow` | 459 | 995 |
| 250 nodes, `fast` | 34.9 | 110 |

**It loses on every larger cluster.** The root's node then exchanges packets with all others, one after another. I had estimated that cost
as equal to the saved hops. The mesh library cannot choose by the number of nodes: its messages must be the same after a recovery on fewer.

**And it gained less than the count of hops promised,** 1.1 to 1.3 times instead of 1.6. My wrong guess was that all hops cost the same.
In traces of the real machines a message to a healthy one takes 2 to 3 ms, and to a stalling one 10 to 17. Each global wait needs a message
to every machine and one from it, and so does each exchange of halos. The tree's inner hops touch a stalling machine only if a leader lies on
it. Without those machines, a step takes 130 ms, and its copies alone need 72 at the links' rate.

**The root's visits.** Timers on the root showed 50 to 225 visits per round trip, each of which scanned all its ports: 0.5 to 1.5 ms with the
flat tree. The task that applies the reply lacked only one message, the root's own, so any record seemed able to make it ready. It now also
depends on the answering task through a block. That fix is kept, since the stored tree's root has up to about 290 children. By itself it cut the root's
visits in 24 steps of the suite's `blob` from 3,209-3,377 to 1,555-1,663, and its CPU time from 55-60 ms to 48-52. The summaries are also
still added without a copy, which was not timed alone.

## What stands in the way

The three global waits. The timestep needs the first potential, and the second solve's source needs the timestep. Only other numbers can
remove one, and all of these change the digests:

| design | what it would gain |
|---|---|
| A timestep with `lag = 1` | 2 hops and one global wait. One real run with the flat tree took 109 ms, beside the 218 to 252 above, but excluded nodes may explain much of that. |
| The survey as an exact global sum | 8 hops on up to 16 nodes, along a tree of nodes and not of patches. |

With equal digests, a patch could also compute its neighbors' new potential from the root's reply, instead of awaiting their halos. That
removes 2 hops that do touch every machine. It needs three vectors in place of one, at the full depth of the restriction, and was not built.

## What the fixes since 3b5c6a5 cost

Millions of instructions of `reference` under cachegrind, with initialization, on small inputs:

| program | 3b5c6a5 | 3cc6d3e4 | |
|---|---|---|---|
| `blob`, 12 steps | 2,249 | 2,256 | +0.3% |
| refined Euler, 4 steps | 14,969 | 14,972 | 0% |
| `edge`, 8 steps | 8,048 | 8,132 | +1.0% |

In `edge`, 56 million are scans of the output checks, and 13 million the comparison of weights on every level, which runs once. No kernel
has more instructions, so `has_new_zeros` repeats none. The CPU times of the suite's inputs, heat included, differ by less than their noise
of 5%. There was nothing to win back.
