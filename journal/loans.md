# Loans of tasks within a step

Release 0.1 balanced within a step by migrating patches, which scattered halos and needed snapshots, homes and brokers. Loans replace
that; `docs/internals/loans.md` has the design. A throwaway prototype was the mark to reach. It has no fault tolerance, hashing, authentication
or real halo data. "Machines" are one-core virtual ones. Figures are single runs unless several are listed, and vary by about 3%.

[Early requests](early-requests.md) later replaced the requests described here.

## What a loan carries

| option | outcome |
|---|---|
| The rest of a stage. | Not built. An interior task could not leave before its patch's halos had arrived. |
| A task with declared byte ranges. | Not built. A frame of cells is hundreds of ranges, and every application would have to change. |
| The patch's execution, without the inputs of its other tasks. | Chosen. The thief calls the usual `run_task`, so guards, crash reports and `replay` needed no change. |

Tasks declare `writes_disjoint` on whole blocks, so the thief returns runs of the XOR of old and new bytes, and the owner touches only
the bytes that change. An owner's backup runs on a copy too, which gives loans, backups and audits one path for results.

At first every loan was forgotten at an epoch change. One kill among 64 simulated nodes then repeated 175 tasks, where the dead node had
lost 50. Results are now valid across epochs, and only a thief that has left the view loses its loans.

## What failed on the way

- **Lending after the worker had taken its task.** A patch with a running task cannot be copied, so a node with one large patch never lent.
- **Longest task first.** On machines the end of a `drift` step held only tasks that were not worth their bytes: one victim with 63 ms left
  served none of 10 requests. With cheap patches first, the reduction wait fell from 19% to 10% and the step from 519 to 505 ms. A change
  to storage lies between those two runs.
- **No probes for lendable patches.** A patch whose cost jumps looks short, and so ran last. Probes gained 0.7 points on `drift` (below).
- **Declined loans.** Five victims would serve the first idle node at once, and it finished 120 ms after most others. Letting it decline
  gained nothing (machines: 505 against 511 ms on `drift`, 270 against 270 on `steal_storm`), as the bytes had been sent. Smaller shares
  did. The code is in 869ef22.
- **Backups as soon as the owner is idle.** On machines `steal_storm` took 256 ms and `solver` 1,372, against 248 and 1,308 with only overdue ones.
- **Pushing a surplus as soon as probes find it**, unasked. Simulated lost time: 17.4% to 18.9% on `steal_storm` with 300 nodes, 11.3% to
  10.9% on `drift` with 100, and no change on `slow`. Not kept.
- **Asking every partner before the first loads arrive.** `light_kernel` took 457, 432 and 443 ms, against 437, 419 and 428 without loans.
  In the next build, which waits until some work is known to be lendable: 414, 414, 408 and 394, against 409, 416, 418 and 400.
- **No effect on machines:** 4 times the message cost, a third of the request budget, a gain factor of 2 for 3, a slowdown window of 0.6 s for 2 s.

## What each part gains

Lost time in percent, simulated, 32 nodes on `fast`:

| | `drift` | `steal_storm` | `short_steps` | `solver` |
|---|---|---|---|---|
| all parts, a thief gets up to 1/3 of the surplus | 10.3 | 9.6 | 7.6 | 10.5 |
| 1/2 of it | 10.9 | 10.6 | 7.7 | 10.6 |
| 1/5 of it (1/6 is in use) | 9.5 | 8.8 | 7.6 | 10.4 |
| no plan | 10.7 | 12.9 | 8.8 | 11.2 |
| no requests | 18.3 | 17.5 | 13.2 | 12.2 |
| no probes of lendable patches | 11.0 | 9.7 | 7.7 | 10.4 |

## 27 machines

Milliseconds per step at 543f8ca, alternating:

| | loans | prototype | | | loans | no loans |
|---|---|---|---|---|---|---|
| `campaign` | 1,329, 1,244 | 1,319, 1,203 | | Euler | 562, 537, 549 | 517, 546, 567 |
| `drift` | 466, 455 | 439, 415 | | stiff source | 625, 711, 644 | 695, 657, 677 |
| `short_steps` | 152, 149 | 140, 137 | | `uniform`* | 206 | 232 |
| `steal_storm` | 249, 242 | 226, 215 | | `short_steps`* | 155 | 185 |
| `solver` | 1,309, 1,252 | 1,152, 1,078 | | `solver`* | 1,349 | 1,479 |
| `turbulence_3d` | 1,363, 1,418 | 1,187, 1,221 | | | | |
| `burst` | 1,405, 1,296 | 1,168, 1,130 | | | | |
| `uniform` | 204, 195 | 166, 163 | | | | |

\* An earlier build, with tile moves off.

Only `campaign` is within the 5% that was the aim. The idle shares are within 4 points of the prototype's, or lower. The gap is time that
is neither idle nor in tasks: on `uniform` 82 ms a step against 52, and 56 ms with loans off. It was not profiled further.
The busiest node spent 1.0 to 3.1% of its time on balancing, at estimated message costs of 0.1 to 0.3 ms. Halo tasks of
`interior_backlog` waited 2.3 ms (p99).

## One machine, and 2,000 simulated nodes

Before the tuning above and before shared memory, 16 pinned nodes lost 11.7% on `drift` and 10.1% on `steal_storm`, where the aims
were 4.9% and 5.6%. Of that, 7 to 8 points were overhead, with nearly every halo remote, and about 4 were idle time.

Eight steps of `steal_storm` on `fast`, the cold start included, lose 10.7% on 32 nodes, 17.3% on 200 and 25.7% on 2,000; the lower bound
is 2.6%. The reduction wait grows from 2 to 14 points. In a large cluster some flare ignites in every step, and no partner asks for the
surplus until the step's end, when its 18 ms tasks form the tail. The busiest node's balancing share is 1.5, 1.9 and 2.5%. That includes
the tile surveys: on 600 nodes it is 2.2%, and 0.9% with loans off.

## The reduction tree

The reduction wait is imbalance more than latency. On 27 machines the last node to finish had the result 1 to 7 ms later, while a typical
node waited 40 ms. On 512 simulated `slow` nodes, radix 16, radix 4, and a tenfold child timeout gave 468, 484 and 476 ms a step.
On 200 machines, `steal_storm` took 285 and 276, 277 and 282, and 277 and 277 ms. So the tree stays as it is.

## Two false deadlocks

2 of 3,000 new campaign seeds failed a correct program as deadlocked. In seed 910569 a loan had no result after an epoch change, and its backup
was due in 33,633 s, because the due time was scaled by the thief's reported slowdown. The meter timed a task without a reported start from the
clock's origin. It now skips such a task, and the slowdown in a due time is limited to 8, which alone fixes the seed.

In seed 912052 two ready jobs waited 18 s on a degraded node whose workers counted as idle. The cause was in the simulator. The node was frozen for 97.4% of the
time, and the stalls of its host were also charged while it was frozen, which took more than the remaining 2.6%. Without that, the commit takes 0.4 s
instead of 17.9 s. The detector now counts a ready job as activity. It also counts a lent task: in seed 7200444 a lost loan of a long task
had its backup due in 5.4 s, after the last poll.
