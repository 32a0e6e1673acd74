# Late nodes

A phase ends with the node that stalls most in it. The health monitor of 3b5c6a5 judged each node alone, by its mean slowdown, and needed 4 to 7 s and an epoch.
On 499 machines it left the stalling ones in. [The manual](../docs/internals/degraded-nodes.md#late-nodes) describes the mechanism that selects them now.

## Measuring

| option | verdict |
|---|---|
| The time in which a job is off the CPU, as before. | It needs work, so it cannot readmit, and it counts the node's own traffic. It remains the measure of a busy core, which a sleeping thread does not notice. |
| A timer of the event loop. | It counts the node's own callbacks, and would add 100 events per second and node to every simulation. Not built. |
| A thread that sleeps for 10 ms. | Finds signals and long stalls. But on 499 machines even a timer of 4 ms found only 40% of the stolen time. |
| That thread, and the steal time that it has not found, as stalls of 10 ms. | Kept. |

**Wrong guess: single long stalls.** The first model took the longest stall of a phase. In the records of 499 machines, the worst one lost 42% of its time, and only 2% in stalls over 30 ms.
So the model takes the sum of a node's stalls in a phase, as a compound Poisson variable. For 8 of the 10 worst machines in a run of `solver`, the variance of such sums was 1.1 to 1.9 times a Poisson process's.

Replaying those records, with the machines chosen by their earlier steal time, the largest sum of probed stalls in a phase is, in ms:

| without the worst | 0 | 3 | 10 | 20 | 40 | 80 |
|---|---|---|---|---|---|---|
| `solver`, phases of 80 ms, chosen on 2 s | 39 | 27 | 17 | 14 | 11 | 10 |
| the same, chosen on 10 s | 39 | 28 | 19 | 16 | 13 | 10 |
| Euler, phases of 250 ms, chosen on 2 s | 107 | 80 | 58 | 56 | 54 | 51 |

So 2 s of evidence suffice. Euler keeps half of its delay, because every machine stalls under its load.

## Deciding

A replay of the recent stalls under each candidate set would need their times, and overstates the gain of the set that it chooses. Scoring a set on the next round's stalls is unbiased, but needs 4 to 7 s
to pay for a change. Both were rejected on paper. The model omits each node's longest stall instead, and tests the rest against the calmer two thirds.

Simulated: `solver` with small patches, 64 nodes, `--network stalling`, 16 steps, seeds 1 and 2, in ms per step. A late node's tiles then went to the least busy nodes anywhere.

| variant | first late set | ms |
|---|---|---|
| no selection | | 1,995, 1,985 |
| no selection, and shares reduced by each node's stalled fraction | | 1,991, 1,992 |
| half of the waits taken as latency, which more work does not lengthen (6e1e50f1) | 12, 10 | **2,294, 2,265** |
| all of the waits grow with the work | 12, 9 | 2,235, 2,329 |
| the lost capacity counts 1.5 times | 11, 7 | 2,271, 2,025 |
| the same, without epochs for roles | 11, 7 | 2,193, 1,978 |
| it counts twice, and no node joins a change on weaker evidence | 2, 2 | 2,089, 1,931 |
| it counts once, with a new lattice after each change and no epochs for roles | 12, 9 | 1,946, 1,862 |
| it counts twice, likewise | 2, 2 | 2,011, 1,835 |

**The first version made large clusters slower.** The model priced a late node at its capacity. But its tiles also gave other nodes new halo peers: 20 instead of 5.5 on 499 machines, where `solver` took 1,967 to 2,011 ms
against 1,857 to 2,033 without the selection, with up to 74 late nodes and 5 epochs in 45 s. Now the tiles go to [their neighbors' owners](../docs/internals/load-balancing.md#late-nodes), the lost capacity counts up to 3 times in
a large cluster, and there a late parent's stalls count a tenth toward an epoch. Degrading all late parents of the reduction tree gained nothing (1,937 and 1,846 ms against 1,947 and 1,843, simulated).

With those changes, 128 simulated nodes took 1,819 and 1,787 ms against 1,768 and 1,922. On 96, the mean of 5 seeds was 2,539 against 2,574, and three seeds were unchanged. With `stalling-mild`, two seeds had no late node.
**So `solver` gains little on a large cluster.** Its loans already take work from a stalled node, most machines stall a little, and each late node costs its capacity.

## Results

`benchmarks/stalling_nodes.py` on 32 cores, seeds 1 to 3, alternately, with equal digests. Milliseconds per step, and in parentheses over the limit. 8e4fc66e also has other changes.

| case | 3cc6d3e4 | 8e4fc66e | without stalls, before; after |
|---|---|---|---|
| `solver`, 3 of 24 nodes stall | 1,195*, 1,102 (1.35), 1,032 (1.26) | 946 (1.15), 937 (1.16), 949 (1.17) | 1,123*, 788, 787; 792, 781, 778 |
| `blob`, 1 of 6 | 76.7 (1.44), **58.7** (1.20), 68.8 (1.39) | 62.4 (1.25), **61.1** (1.22), 62.8 (1.24) | 50.5, 46.5, 47.0; 47.5, 47.6, 48.0 |

\* The host was busy during that run.

The selection by itself, in one later build with the stall probe switched off and on, likewise:

| case | off | on |
|---|---|---|
| Euler, 3 of 24 nodes stall | 247 (1.45), 239 (1.24), 230 (1.29) | 212 (1.21), 194 (1.08), 202 (1.14) |
| Euler without stalls | 164, 185, 171 | 169, 173, 170 |
| `blob` on 6 nodes without stalls, six runs | 46.0 (43.7 to 47.1) | **47.8** (45.2 to 51.7) |

The goal of 1.1 is missed. Removing a node that runs for 70% of the time costs 1.10 times the limit with 3 of 24 nodes, and 1.14 with 1 of 6, if the work scales. The rest is the time until the tiles have moved.
In `solver`, the third node was late 1 to 2 s after the first two. With seed 2, `blob` ended without a late node.

On 12 machines of 8 cores, of which 3 or 4 stalled, `blob` took 122 and 126 ms a step with an early version of the selection, and 225 and 193 with it switched off in the same build. Those are two runs each.

## Why the rule for a slow CPU remains

Neither rule can replace the other, because they see different faults. On 8 simulated nodes, a node whose tasks take 20 times as long never becomes late: it has no stalls, and only the audits show it. The old rule degrades it.
A node that stalls for 30% of the time is late within seconds, and the old rule never acts on it. A core that other processes share is a third case: the kernel prefers the probe's sleeping thread, so only the workers' lost time shows it.

The model could take the workers' slowdown as a lower capacity. But a late node has no tasks to measure, so it would need the probes of a degraded one, which is the old rule again. Its evidence is also noisy on a shared host, so it
keeps its 4 to 7 rounds. On 499 machines both acted in the same runs of `campaign.toml`: the old rule on up to 3 nodes with a slowdown of 3.4 to 4.6.

## Do layouts oscillate?

A report said that a lattice was adopted about 10 times in a minute under changing stalls. It had no command, and was not reproduced.

| runs | changes of the layout |
|---|---|
| 17 simulations of 6 to 200 nodes, with stencil workloads and `blob`, most with other stalling nodes every 5 to 10 s | at most 1 in a run of up to 110 s |
| 20 changes of the late set in 60 s, on 8 simulated nodes, under a compact placement and two lattices | none |
| 10 runs on 499 machines, of up to 250 s | 1 in each of two runs with faults |

What does recur at that rate is `restore_residues`, which also ends in `adopt_layout`. It runs once per readmission, and moves only that node's share. Before dcd4a2ec, a trial also made a new lattice at each change. Either may be what was seen.
An epoch resets the threshold that each change doubles, but also the savings, which need 3 surveys. `LateNodesTest.ChangeNoLayoutWhileTheyTurnOver` keeps the second row, and fails if the threshold is removed.

## Can the tests fail?

Each of 21 mutations was switched on alone.

| mechanism | mutations that a test found | those that none found, and their new test |
|---|---|---|
| the selector and the model | no selection, no readmission, single pauses count, no comparison with the typical node, no backoff, no limit of a third, that limit only before failures, no bound by the idle time, free capacity | no minimum gain, no cost of a change, no factor for large clusters: `SmallGainMustAddUpAndATinyOneNeverDoes`. Each of the two threefold weights: `LateNodeThatShowsAThirdOfItsStallsStaysLate`. Samples never expire: `LateNodeWithoutSamplesIsReadmitted`. |
| the owners and their budgets | late nodes stay owners, whole patches need not fit, a substitute needs no memory | no check of the total, which the check of whole patches masked, and no margin of 15%: `KeepsALateOwnerIfTheOthersWouldExceed85PercentOfTheirBudgets`. |

The 21st was the layouts' threshold. `tests/test_stalls.py` went on after 8 s whether or not the node had lost its work, so it passed without the health monitor. It now waits for the decision, and lengthens the stalls after 8 s for a loaded host.

## Open

- **A node without work hides its stalls.** An idle machine showed a third of its steal time or less. On 12 machines, some fell from 20% to 1% when they became late, and stalled again 3 s after their readmission. The set then
  changed about every 5 s. The threefold weight now also applies to the test for outliers, but its effect on machines was not measured. A new root also forgets how often a node has been late.
- The model sees one core's stalls of a node with several workers, so it underestimates them.
- A healthy `blob` was 2 to 4% slower in both comparisons, with overlapping ranges. The probe's 100 wake-ups per second preempt a pinned worker, which may be the cause. A longer interval while no stall occurs was not tried.
