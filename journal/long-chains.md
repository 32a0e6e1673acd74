# Long chains before the probes

**Problem.** With 32 workers a node has about 35 ms of work per worker in a step of `campaign.toml`, and some patches have two serial tasks of 20 ms. In a
simulated trace the step ended with such chains, which had started 3 to 6 ms late, behind the probes of shorter patches.

**Change.** A node of several workers computes each task's longest chain of successors in its stage. A chain that exceeds a share of the node's stage time per
worker precedes the probes, the longest first. Tasks that unblock a remote send still precede all others. A node of one worker keeps its order.

**Choosing the share.** Simulated ms per step on `fast`, cold start included, seeds 1 to 3. The first case has 8 cells and 1 field per patch.

| | before | 1/4 | 1/2 | **1** |
|---|---|---|---|---|
| `campaign`, 32 nodes of 32 workers, scale 32 | 47.2, 47.5, 47.7 | 60.9, 61.5, 61.6 | 57.0, 56.8, 55.4 | 47.9, 48.2, 47.7 |
| `steal_storm`, 8 of 16, scale 8 | 25.9, 28.4, 29.1 | 24.0, 24.5, 25.7 | 23.8, 24.6, 26.1 | 23.9, 24.7, 25.5 |
| `strong_scaled`, 3 of 10, scale 30 | 46.5, 47.1, 46.1 | 47.9, 45.5, 45.5 | 46.4, 47.2, 46.1 | 46.5, 47.1, 46.1 |

I had planned a half, and expected 10% on the first case. It was 20% slower instead. With a share of 1, the chains that end its steps still start 3 to 6 ms late.
My explanation, not verified, is that those are unpredicted, because a flare has just raised their cost. Only a probe finds them, and long tasks ahead of the
probes delay that by their whole length. So **the case that motivated the change did not gain**, and is 1% slower. It needs a prediction of the jumps, for
example from a patch's neighbors.

The share of 1 is kept for the 8 to 13% on `steal_storm`. Within 2% of their former times were `heavy_patch` and `solver` on 4 nodes of 8 workers,
`interior_backlog` on the same, `short_steps` on 8 of 8, and `drift` and `campaign` on 3 of 10. `heavy_patch`, `drift`, `steal_storm` and `short_steps` on
16 nodes of 1 worker were identical. No digest changed. It was not timed on real nodes.

## The real cause: loans

The explanation above was wrong. A trace of 64 nodes showed that the late chains had taken the same 40 ms in the step before, so they were predicted. They were not even chains: the two
tasks are independent, and overlap on their owner. They ran on *thieves*, which ran the tasks of one patch one at a time on its one copy. Loans prefer the most work per byte, so they chose
exactly these patches. A task of a patch of up to 1 MiB now runs on a further copy if the first is in use. [scale-limits](scale-limits.md#the-campaign-variant) has the gain.
