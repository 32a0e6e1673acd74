# Many short rounds in one step

**Problem.** The blob's solver makes hundreds of rounds a step, each with a halo exchange and a global sum. The simulator
had stealing about level with `barrier`. On 4 real processes with 64 x 64 patches (one run each, busy machine) it took
48.6 s against 23.2 s.

**Cause.** A migration carries every message that the patch has sent in the step, because recovery may need them. That
was 8.7 MB per move, against 0.1 MB at the start of a step, and all nodes wait for a move, since the next sum needs the
patch. There were 788 moves in 3 steps, although all patches cost the same. A node also held 0.5 to 1.3 GB.

The same explains why `--policy shuffle` is so slow on the blob: it moves each patch after each task, so its traffic is
quadratic in the round count. Three default steps on 4 simulated nodes moved 22.5 GB, and 4.1 GB with the new solver.

## A preconditioner that hides the sums

One multigrid V-cycle per patch, with zero ghost cells. Ordinary right preconditioning would put it between the sum and
the halo exchange, and so serialize all three. Instead the solver keeps M applied to each vector, and combines those. The
V-cycle is then a separate kernel after the contribution, and runs while the sum travels.

| `reference`, busy machine | tasks | task CPU, s |
|---|---|---|
| 32 x 32 patches, 6 steps: diagonal | 445,000 | 4.8 |
| V-cycle (two tasks per round) | 179,000 | 2.6 |
| 64 x 64 patches, 5 steps: diagonal | 634,000 | 39.4 |
| V-cycle | 184,000 | 7.5 |
| the same with zeros on the patch's faces, which is simpler | 235,000 | 10.2 |
| that with two sweeps | 179,000 | 9.5 |
| that with one sweep and a correction weight of 1.3 | 362,000 | 15.5 |

So there are 5 to 7 times fewer rounds. The convergence orders and velocities of the tests agree to three digits.

## A longer average

A task's estimate was the mean of its last 4 runs, reset by any outlier, and was multiplied by hundreds of runs per step.
Timing noise so became imbalance. The simulator has no such noise, which is why it never showed this. Such a task is now
averaged over a quarter of a step. `benchmark.toml` on 24 pinned nodes, three alternating runs:

| | wall time, s | migrations | migrated, GB | largest node, MB |
|---|---|---|---|---|
| last 4 runs | 15.8 to 17.8 | 4,445 to 5,569 | 10.5 to 13.7 | 456 to 495 |
| a quarter of a step | 14.0 to 14.9 | 1,370 to 1,485 | 1.8 to 2.2 | 254 to 292 |
| `barrier`, six runs | 11.6 to 13.4 | 482 | 0.05 | 177 |

## Short stages without sums

Among 14 untuned workloads, one with 100 stages a step idled 40% in the simulator under any policy. A busy node spaced its
halo batches by up to 50 ms. With shorter stages it sent them only on becoming idle, so neighbours took turns. Simulated
lost time in %, `fast`:

| | 100 stages, 4 nodes | 4 stages of 24 ms, 24 nodes | `solver_rounds.toml`, 24 nodes | `uniform.toml` |
|---|---|---|---|---|
| spacing of 300 times the CPU cost | 53 to 55 | 17 | 12.8 to 13.3 | 10.0 |
| 50 times | 39 | 11.6 | 13.8 | 11.3 |
| none | 43 | 14.3 | 17.5 | 12.5 |
| half the time between idle periods | 45 | 17.1 | 13.1 | 10.0 |
| half a stage | 33 | 12.7 | 13.7 | one stage |
| **half a stage, unless sums are frequent** | 33 | 12.6 | 13.0 | one stage |

The time between idle periods was the wrong signal: with 4 stages, it was about a whole step.

## Not done

- **Neighbours.** Simulated on 24 nodes, a node sends 2,760 halo packets a step under stealing and 1,280 under `barrier`:
  12.8% against 6.3% of its core. That is more than the whole difference between them. It needs stealing that keeps each
  node's patches contiguous when a step has many rounds.
- **The root of the sums** spends 17% of its core on its 16 children. With radix 4, the simulated blob lost 22% instead of
  31% under `barrier`, but 33.6% instead of 35.6% under stealing; `solver_rounds.toml` on 64 nodes did not change, and
  `campaign.toml` on 64 `slow` nodes lost 22.6% instead of 21.7% (one run each). It was not adopted. A second tree for
  the sums within a step should get the gain without the loss.
- A move late in a step still carries the step's messages.

## Which steps are balanced whole

Steps of 6 or more stages were balanced whole. Among eight more untuned workloads, one with 12 stages and no sums lost 9.6%,
and a similar one with 4 stages 2.7%. Without sums a node can work several stages ahead. A lag from early in the step then stays
until its end, where a balance of whole steps does not see it. Simulated lost time in %, 24 nodes, `fast`, equal cores:

| stages | whole steps | remaining work |
|---|---|---|
| 6, no sums | 11.2 | **3.3** |
| 12, no sums | 9.6 | **3.2** |
| 24, no sums | 11.0 | **5.6** |
| 24, no sums, 12 patches per node | 17.1 | **15.4** |
| 48, no sums | **11.8** | 12.6 |
| 100, no sums | **10.8** | 15.7 |
| 1, 2 and 3 solver rounds | 9.2, 8.7, 7.7 | **5.4, 7.2, 7.9** |
| 2 to 10 solver rounds | **7.2** | 11.1 |
| 10 to 30 solver rounds | **12.0** | 17.7 |

Bold is what the policy now does: without frequent sums, the threshold is 48 stages.

## Attempts on the blob's neighbours

The blob with 16 x 16 patches, simulated on 24 nodes for 5 steps, one run each. None was adopted.

| | lost, % | idle, % | remote halos, % |
|---|---|---|---|
| `barrier` | 30.9 | 17.2 | 26 |
| `brokered` | 33.7 | 10.3 | 50 |
| defragmentation after every round | 34.1 | 13.3 | 32 |
| after every third and every eighth | 35.2, 33.5 | 14.0, 11.2 | 35, 39 |
| patches selected by their halo cut alone | 34.7 | 12.0 | 49 |
| a tolerance of 1% and 5% instead of 2% | 34.5, 34.8 | 11.1, 12.3 | 50 |

Defragmentation does remove the remote halos, but each pass upsets the balance by as much as the messages had cost. It
would take moves that exchange equal work.
