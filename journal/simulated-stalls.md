# Host stalls in the simulator

**Problem.** On 499 one-core machines, half had finished a round of `solver.toml` after 80 ms, 90% after 91, and the last after 192. `--network slow` gives
[72, 89 and 118](reduction-latency.md), because its stalls are the same on every machine and end at 24 ms. So no policy against late nodes could be tried in it.

## The model

Each machine has a *ratio* of stalled to remaining time. Its logarithm is the sum of two autoregressive processes, with correlation times of 50 and 600 s. Over windows of 10 s, that gives
the measured autocorrelation of the stolen share: 0.85 after 10 s, 0.5 after 60 s and 0.2 after 300 s. `host_stalls_test.cpp` checks those. Stalls begin at exponential intervals, and last a
log-normal time, whose median grows with the ratio. Each core has its own stalls, which delay its worker and the I/O threads on it.

## The fit

`solver.toml` on 499 nodes, the solver rounds of steps 2 to 7, in ms from the previous result. One seed each, and a different one in each row.

| | 50% | 90% | last | next round | step |
|---|---|---|---|---|---|
| **real** | 80 | 91 | 192 | 206 | 2,578 |
| median ratio 0.025, sigma 1.35; stalls of 12 ms * ratio^0.5, sigma 1.1 | 77 | 89 | 236 | 241 | 3,136 |
| median ratio 0.04, sigma 1.1; stalls of 12 ms * ratio^0.4, sigma 1 | 78 | 91 | 194 | 199 | 2,642 |

The first row takes the stolen shares as they were measured: a median of 2.4% and a mean of 5.7%. Both rows charge 550 us per packet instead of 350, from the measured system time, and have fewer
late packets than `slow`, where those stood in for stalls.

**Wrong step.** The first fit averaged over all reductions, and showed a median of 38 ms. The three reductions at the end of a step overlap, and have no work between them.
