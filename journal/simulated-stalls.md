# Host stalls in the simulator

**Problem.** On 499 one-core machines, half had finished a round of `solver.toml` after 80 ms, 90% after 91, and the last after 192. `--network slow` gives
[72, 89 and 118](reduction-latency.md), because its stalls are the same on every machine and end at 24 ms. So no policy against late nodes could be tried in it.

## The model

Each machine has a *ratio* of stalled to remaining time. Its logarithm is the sum of two autoregressive processes, with correlation times of 50 and 600 s. Over windows of 10 s, that gives
the measured autocorrelation of the stolen share: 0.85 after 10 s, 0.5 after 60 s and 0.2 after 300 s. `host_stalls_test.cpp` checks those. Stalls begin at exponential intervals, and last a
log-normal time, whose median grows with the ratio. Each core has its own stalls, which delay its worker and the I/O threads on it.

## The fit

`solver.toml` on 499 nodes, the solver rounds of steps 2 to 7, in ms from the previous result. One seed for each figure. The step times of the later seeds omit step 2.

| | 50% | 90% | last | next round | step |
|---|---|---|---|---|---|
| **real** | 80 | 91 | 192 | 206 | 2,578 |
| median ratio 0.025, sigma 1.35; stalls of 12 ms * ratio^0.5, sigma 1.1 | 77 | 89 | 236 | 241 | 3,136 |
| median ratio 0.04, sigma 1.1; stalls of 12 ms * ratio^0.4, sigma 1 | 78 | 91 | 194 | 199 | 2,642 |
| the same, with two seeds that were not used for the fit | 78, 77 | 92, 91 | 205, 223 | 211, 229 | 2,689, 2,835 |

The first row takes the stolen shares as they were measured: a median of 2.4% and a mean of 5.7%. The second is `--network stalling`. Both charge 550 us per packet instead of 350, from the measured system time, and have fewer
late packets than `slow`, where those stood in for stalls.

**Wrong step.** The first fit averaged over all reductions, and showed a median of 38 ms. The three reductions at the end of a step overlap, and have no work between them.

## A milder day

Later, a real-time timer of 4 ms recorded the stalls of 499 machines during `solver.toml`. The stolen shares were 0.6, 1.7, 16 and 45% at the median, the 90th and 99th percentiles and the maximum. Stalls over 3 ms had a
median of 6 ms on every machine, however much it lost, and a 99th percentile of 15 to 45 ms. So the worst machines lost their time in bursts of short stalls, which came and went within seconds. `stalling-mild` follows that.

| | 50% | 90% | last | step |
|---|---|---|---|---|
| **real** | 71 | 77 | about 110 | 1,423, 1,553 |
| median ratio 0.008, sigma 1.6, two seeds | 72, 73 | 80, 81 | 130, 134 | 1,640, 1,791 |
| sigma 1.4 (chosen), the same seeds | 71, 72 | 79, 80 | 112, 124 | 1,509, 1,656 |

## Machines of 8 cores

`blob` on 12 real machines took 185 to 260 ms a step, and 105 to 130 without its 2 or 3 stalling ones. With measured kernel times:

| stalls | ms per step, by seed | seed 1 without its worst hosts |
|---|---|---|
| as on one core, with a median ratio of 0.09 (`stalling-multicore`) | 186 with the start, 320 | 123 |
| as measured on these cores, about 2 ms at the median, and a latency of 1.2 ms | 147, 92, 121 | 92 |

The measured durations give too short a tail, probably because a real packet also waits for the tunnel's threads, which the model lacks. So the longer stalls stand in for those. This model is only roughly fitted.

## What the model lacks

- Real stalls depend on the guest's load: an idle machine showed a third of the stolen time. In the model they do not, so it flatters a policy that readmits idle nodes.
- Euler was not compared at 499 nodes. On 56, with as many patches per node, a step takes 440 to 490 ms, against 315 to 586 on 499 real machines.
- A stalled worker never holds a lock that stops the others.
