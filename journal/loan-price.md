# The price of a loan on a slow node

**Problem.** On 198 one-core machines, a typical node was busy for 310 ms in a step of `light_kernel`, but the step took 551. In the slowest
steps, of 560 to 830 ms, the last node had lent 23 to 40 MB, against about 1 MB elsewhere. Loans were priced against the elapsed time of tasks.
Transfers lengthen that time, so each loan made the next look cheaper, until the node lent 1 ms tasks whose bytes cost it about 4 ms.

Milliseconds per step on 200 machines, in single alternating runs:

| the slowdown by which a task's CPU time is multiplied | `light_kernel` | `solver` | `steal_storm` | `drift` | `turbulence_3d` | `uniform` |
|---|---|---|---|---|---|---|
| the node's own | 614 | 1,454 | 284 | 498 | 1,357 | 206 |
| its own, but at most the cluster's median (chosen) | 505 | 1,368 | 277 | 492 | 1,339 | 205 |
| none | 503 | 1,438 | 277 | 504 | 1,350 | 203 |

`light_kernel` stays 43% idle, as the prototype does with 46%. Its last node changes every few steps, which is too fast for moves, and
few of its tasks are worth lending.
