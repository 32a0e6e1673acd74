# The chain of exchanges in a step

## The problem

On 12 machines of 8 cores, `blob` with 24^2 root patches of 64^2 cells and two levels took 185 to 223 ms a step, for 4.4 ms of tasks per
core. It hardly gained without commits. The goal was 1.5 times that speed, with every digest unchanged.

To see the chain, a throwaway patch made `reference` print the tasks of each of its rounds. A message takes one round there, and the patch
made a reduction take two. The simulator then told which of these hops cross the network: the slope of the step time over `--link-delay-ms`,
from 5 to 10 ms, in steps 17 to 32 on 12 nodes. It was 17.9, so all of them do.

| hops of a step whose predicted guesses suffice, 996 patches | before | after |
|---|---|---|
| first solve: traces of the guess | 1 | 1 |
| its survey goes up: to a group's first patch, the cluster's leader, the root | 3 | 3 |
| the reply comes down | 3 | 1 |
| halos of the potential; those of the state are prefetched | 1 | 1 |
| the minimum for the timestep | 2 | 2 |
| second solve: traces of the guess | 1 | 0 |
| its survey and reply | 6 | 2 |
| halos of the potential and of the prediction | 1 | 1 |
| **sum** | **18** | **11** |
| of which global waits | 3 | 3 |
| the simulated slope | 17.9 | 10.6 |
| rounds of a step in which one solve needs a cycle, in patches of 16^2 | 36 | 22 |
| of the first step there, with its cycles and the discovery of the tree | 108 | 66 |

The agreement on a regrid takes 6 rounds, of which 4 cross the network. It overlaps the first solve. So the tree made two thirds of the
chain, where I had expected the exchanges between levels. There are none: one message per link serves all levels.

The same listing for the other programs:

| program | rounds | what they are |
|---|---|---|
| refined `nudge_flux_euler` | 5 | the timestep (2), then per stage the flux correction and the next halos. The first halos already travel with the timestep. |
| `edge` | 18 | three Fourier solves and a line solve on trees of depth 1 (2 each), the timestep (2), halos and flux corrections. A regrid that changes the mesh adds up to 8. |

Both have no hop that equal digests allow to remove cheaply, and are unchanged.

## The flat tree

The tree fixes the order of the sums, and it is stored with the patches. So its shape and its blocks are part of the digest. But the *route*
is not: the root can receive every summary itself, and add them in the tree's order. The obstacle is that a receiver must name its senders,
that a stored tree names only a parent and children, and that nothing else may be stored. So the names are found again in every step.

| option | hops | verdict |
|---|---|---|
| A stage before the first solve sends the ids up the tree, and a global sum names the root | 10 | Built first. The root gets its first summaries a stage early, every patch waits for the sum before it computes, and a mesh above the limit pays a hop for nothing. |
| **The ids travel with the first survey, and the sum overlaps it** | 11 | No further message, and no further hop above the limit. |
| The leaders put their summaries into slots of a global sum, and every patch answers the survey itself | 13 | On paper. It scales further, but summaries vary in size, and the cycles gain nothing. |
| The survey as an exact global sum | 11 | Changes the rounding. The cycles gain nothing. |

The sum is awaited in a stage of its own, because the runtime holds back the messages of a stage that awaits a reduction.

**The root's cost.** The first build made the suite's `blob` 7% slower on one machine. I suspected the 526 messages. But timers showed 50 to
225 *visits* of the root per round trip, each of which scanned all its ports: 0.5 to 1.5 ms. The task that applies the reply lacked only one
message, the root's own, so any record seemed able to make it ready. It now also depends on the answering task through a block. What remains
is about 0.6 us per member for declaring, delivering and sending. At 2,048 members that is about one hop between the machines above, and
several on one host, so larger meshes keep the stored tree. Meshes without refinement keep theirs too: it has at most 2 tiers up to 1,024
patches.

## The early guess

The traces of a guess depend on the solution, the kept corrections and the coefficients, but not on the source. If the kernel before the
solve writes none of those, its stage sends them. In `blob` they then travel during the timestep's reduction. The first solve's traces are
final in the step before, but no message can cross a step.

## The agreement

A stage ends only when all its tasks have, so the agreement would have delayed the flat tree's reply. Its first stage now only decides who
refines, and the other rounds run while the reply is awaited.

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
