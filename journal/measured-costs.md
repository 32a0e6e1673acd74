# Simulating with the costs of a real run

**Problem.** A task that declares no time took 100 us in the simulator, whereas the kernels of `blob` take 5 to 1,400 us. Simulated mesh programs were up to 55% off.

| option | assessment |
|---|---|
| Charge the simulation's own CPU time. | No replay, and its caches are cold. |
| Time halo tasks and stage changes in every run. | Not built: two more clock readings per short task on the healthy path. |
| Fixed costs per halo byte and stage. | Not built. They would be wrong after every change of the mesh library. |
| **The report's mean time per kernel, and one fitted overhead per task.** | Chosen. The report had the times already. |

The means alone are not enough: the CPU time outside compute tasks is 0.9 to 15 times that inside. The cost model already charges most of it, for packets and stored bytes, so the report's
total cannot simply be added. `--fit-costs` simulates the measured run once, and takes the difference. It was 13 us per task for `blob`, 24 for heat, 38 for `edge` and 82 for Euler.

## Measurements

Single runs on a machine that other work kept busy, before the day's changes to the solvers and storage. The same kernel's CPU time differed by up to 35% between the real runs,
and the real runs of 12 nodes idled more than those of 3 or 4. So these figures cannot confirm an error of 15%. Milliseconds per step; the table is fitted to 12 nodes:

| | 12 x 1: real | 100 us a task | means | fitted | 4 x 1: real | fitted | 3 x 4: real | fitted |
|---|---|---|---|---|---|---|---|---|
| `blob` | 327 | 374 | 181 | 222 | 406 | 473 | 159 | 165 |
| `edge` | 462 | 260 | 286 | 343 | 580 | 755 | 314 | 278 |
| heat | 114 | 77 | 54 | 80 | 137 | 132 | 80 | 72 |
| Euler | 259 | 161 | 184 | 217 | 563 | 554 | 312 | 209 |

The errors span -33% to +30%, and 5 of the 12 are within 15%. `benchmarks/simulator_accuracy.py` repeats the comparison, and needs an idle machine. [scale-limits](scale-limits.md#the-model) has its later figures.
