# Requests before the work runs out

**Problem.** With the first [loans](loans.md), 2,000 simulated nodes lost 25.7% on `steal_storm` against a bound of 2.6%, and 200 machines
waited 19 to 42% of the time for reductions. Figures are single runs unless stated. Simulated ones name their network; *steady* excludes the first step.

The simulator's profile was flat again (the allocator 13%, nothing else above 4%), so it was left alone.

## What the last nodes of a step were doing

A temporary log had every task, request, loan and result, with estimates and queue lengths.

| seen on the last node | remedy |
|---|---|
| Its probes had found a surplus of 30 to 100 ms early, but the first request came when the others were done. Only 17 ms tasks were left then. | Requests at each halving of the busy time. |
| It ran a borrowed task, estimated at 0.3 ms, that took 20. The owner had run borrowed work first, and had lent the patch unprobed. | Probes precede borrowed tasks. Short borrowed patches run early too. |
| In step 1 no patch was probed, and a measured task did not change the estimate of its sibling. | Every patch is probed. |
| It had the thief's result, but its one worker was in a backup of the same task, so the stage could not end. | A backup waits until the owner has idled for the task's length. |
| It was 700 ms behind on `turbulence_3d`, and its tasks were not worth 3 times their bytes. | Twice their bytes, by elapsed time. |
| It ran at a third of its speed. A pending cancellation had made it skip a planned loan, which it then doubled in the next stage. | A planned loan is retried within its stage, and never carried over. |
| It had lent all its own tasks, and still held long borrowed ones. | Forwarding. |

## What each change gained

| change | case | before | after |
|---|---|---|---|
| early requests | `campaign`, 64 `fast`, lost | 4.4% | 3.5% |
| | `steal_storm`, 128 `fast`, two steps with a new flare | 164, 170 ms | 155, 189 ms |
| probes first, also in step 1 | the same two steps | 155, 189 ms | 155, 157 ms |
| | its first step | 203 ms | 175 ms |
| a request back to a busier node | `steal_storm`, 300 `fast`, steady | 161 ms | 157 ms |
| gain factor 2 for 3 | `turbulence_3d`, 48 `slow` | 1,356 ms | 1,293 ms |
| that, by elapsed time | `solver`, 64 `slow`, 4 with a busy core | 1,822 ms | 1,716 ms |
| planned loans retried (a change to the transport lies between the runs) | the same, two seeds | 1,751, 1,864 ms | 1,492, 1,551 ms |
| forwarding | `steal_storm`, 400 `fast`, steady | 154 ms | 152 ms |
| | 1,000 `fast`, steady (with a finer resolution) | 164 ms | 154 ms |

## What failed

- **No plan.** Requests alone, even at every 0.7 of the busy time, took 158 to 160 ms against 150 (`steal_storm`, 128 `fast`). The plan stays.
- **Cheap tasks last,** as a fine-grained filler. `drift` on 100 `slow` nodes went from 492 to 512 ms, since nothing lendable is left after a stall.
- **Shortest borrowed patch first.** Small late loans starved a long early one. The order now adds the arrival time.
- **Requests at each third** of the busy time save 1.5 messages a step, and cost 6 ms on `steal_storm` with 300 nodes.
- **A larger budget.** `solver` on 64 `slow` nodes took 1,532, 1,571 and 1,643 ms at 0.3, 1 and 3%. But on 95 machines 1% beat 0.4% (1,478 and 1,508 against
  1,551 and 1,528), and so it did with slow nodes in the simulator. Hence a small budget, to which loans add.
- **Fewer requests:** none in the last three reply times, and no early ones from a node that has not been idle for a step. On 31 machines that was
  1 to 2% slower on each of four workloads (medians of 3), and saved about 2 requests a step in the simulator.
- **A tree of radix 5** on 95 machines: `solver` 1,533 and 1,583 ms, against 1,551 and 1,528.
- **Converting estimates between processor speeds** was not built. Four of 64 simulated nodes at half speed cost `solver` 2%, less than their lost capacity.

## On machines

On 64 machines, early requests cut the idle time of `drift` from 16-17% to 12-14% and that of `steal_storm` from 23% to 20%, but the step times
only from 499 to 492 ms and not at all (two runs each): the further loans cost nearly what they gained. The last node there has usually stalled for
15 to 25 ms in its last task, or started a 25 ms task just before the others finished. The prototype idles as much. Its lead is outside the idle time.

Pricing by the node's own slowdown was a mistake: lending raises the slowdown, which made further loans look cheaper. On `light_kernel` with 198 machines
the last node had lent all its tasks. With the slowdown capped at the median, a step took 505 ms instead of 614.

## What is still missed

[Another entry](figures-before-0.2.md#one-machine) has the figures.

- **One machine.** Idle time is 1 to 2 points, and the rest is overhead with a flat profile. With a single commit in the run, `drift` lost 6.5% instead of 11.4,
  and `uniform` 8.1% instead of 14 to 17; compression of these chaotic fields took about 1.5 points of that at the time. So storage alone costs about the
  third of Charm++'s lost time that was the target. Against release 0.1, `campaign` has 76% remote halos instead of 24%; that cause was not confirmed.
- **2,000 nodes.** A steady step of `steal_storm` on 1,000 nodes has 140 ms of tasks. The median node ends at 148 ms, 99% of them by 151, and the last at 155, where
  the target is 151. The timed trial before step 1 had added 90 ms to that step, which weighs heavily in runs of 8 to 12 steps.
- **Messages.** Loans sent 21 messages per node and step on `campaign` with 200 machines, more than the 14.6 before. Every schedule with fewer was no faster.
