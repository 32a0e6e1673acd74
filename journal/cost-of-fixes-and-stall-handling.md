# The cost of the bug fixes and of stall handling

Did the changes since 3b5c6a5 slow down one machine or a small healthy cluster? They are the bug fixes up to 3cc6d3e4, and then the
work on stalling hosts: [late nodes](late-nodes.md), [polling](stalled-threads.md) and [the order of work](work-before-a-reduction.md).
In this comparison with daceaa9e, no median lies above the range of 3b5c6a5.

## Method

Both commits were release unity builds on one virtual machine with 32 EPYC cores that ran nothing else. They ran alternately, 3 times each,
without a warm-up. The data directories were in RAM, and every step was committed. A figure is `wall_s` over `steps_committed` of `--report`,
so it includes the cold start. The digests of every run equalled those of `reference` of the same build.

- The first ten cases are those of `benchmarks/many_core_suite.py`: 3 nodes of 10 pinned workers, over TCP.
- The last three use `run --pin --keep-last 2 --workers 1`, over shared memory: `workloads/solver.toml` for 6 steps, and `nudge_flux_euler` with
  `cells = 192` and `patch_cells = 16` for 40 steps.

## Results

Median (range) in ms per step.

| case | 3b5c6a5 | daceaa9e | ratio |
|---|---|---|---|
| `campaign` | 855.7 (850.8-866.8) | 855.6 (851.3-855.8) | 1.00 |
| `drift` | 283.9 (282.9-289.8) | 280.2 (279.8-282.8) | 0.99 |
| `uniform` | 116.0 (113.6-116.2) | 115.4 (114.4-115.4) | 0.99 |
| `solver` | 755.0 (745.7-786.5) | 762.1 (751.7-790.7) | 1.01 |
| `strong_scaled` | 45.6 (42.6-49.4) | 43.6 (41.8-44.2) | 0.96 |
| `light_kernel` | 219.3 (192.9-223.3) | 212.4 (190.4-223.1) | 0.97 |
| `heat` | 33.5 (28.6-52.4) | 32.9 (28.2-32.9) | 0.98 |
| `euler` | 103.0 (99.6-114.7) | 105.6 (105.1-116.3) | 1.03 |
| `blob` | 52.5 (38.0-87.9) | 49.3 (47.5-50.2) | 0.94 |
| `edge` | 119.6 (110.3-143.6) | 117.1 (115.2-117.8) | 0.98 |
| geometric mean | 153.6 (135.1-161.4) | 144.4 (140.1-146.2) | 0.94 |
| solver, 12 nodes | 753.2 (743.6-772.8) | 726.6 (712.8-733.1) | 0.96 |
| solver, 24 nodes | 797.5 (785.9-811.7) | 770.2 (759.8-853.6) | 0.97 |
| Euler, 24 nodes | 187.7 (185.2-188.9) | 181.9 (174.3-215.9) | 0.97 |

The host had other tenants. Summed over the virtual CPUs, the three passes of 3b5c6a5 waited 72, 165 and 6 s for it, and those of daceaa9e 170, 54
and 39 s. Each pass took about 1,600 s of CPU time. The light cases follow that wait: `blob` took 38 ms in the quietest pass and 88 ms in a
disturbed one. So the table shows no gain in the mean, and cannot exclude a loss of a few percent in the light cases. 3cc6d3e4 was not timed.

Two cases were in doubt: `euler` had the highest ratio, and the best `blob` of 3b5c6a5 beat every run of daceaa9e. They ran again on a fresh machine
of the same kind, alternately 8 times each, with waits for the host below 4 s. daceaa9e was faster in all 8 pairs of both cases.

| case | 3b5c6a5 | daceaa9e | ratio |
|---|---|---|---|
| `euler` | 104.0 (100.9-110.7) | 99.9 (95.1-103.2) | 0.96 |
| `blob` | 41.1 (39.2-45.1) | 38.3 (37.1-41.3) | 0.93 |
