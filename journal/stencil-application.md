# The synthetic stencil application

## Problem

Every correctness test compares digests of this application. If its numerics hide an error, all those tests pass for
nothing. It also runs for real inside the simulator, on 205,000 patches a step, so it has to be cheap.

## Making every error visible

A diffusion stencil was ruled out on paper: it damps differences until they round away, and then a stale halo equals a
fresh one. A sum that enters as `dt = f(sum)` is no better, since its last bit is lost in the first multiplication.

- The cells form a coupled logistic map (rate 3.96, coupling at most 0.08), which amplifies differences.
- Reduction results are hashed into the forcing, so their last bit changes every cell. The sums that decide solver
  iterations and retries are hashed into a stored scalar, so they count even when the decision stays the same.
- Each neighbour has a different weight, so a mirrored halo is not symmetric with the right one.

`sensitivity_test.cpp` plants one fault at step 300 and requires all digests up to step 400 to differ. It covers a stale
halo, an update applied to its own output, a doubled payload task, a doubled contribution, a sum in arrival order and a
sum off by one unit in the last place. Merely executing an update task twice changes nothing, because the mesh library
writes to a separate block; the test has to feed the output back in.

## Kernel cost

Microseconds of CPU for one patch of 32 x 32 cells, 4 fields, halo width 2, in cache, on an AMD EPYC. Median of three
alternating runs.

| variant | interior | boundary | minimum and sum | total |
|---|---|---|---|---|
| two-lane vectors, `-O2` | 6.7 | 2.5 | 1.2 | 10.4 |
| **two-lane vectors, `-O3`** (unrolls the neighbour loops) | 3.5 | 1.2 | 1.1 | 5.9 |
| four-lane AVX2, `-O3` | 2.0 | 1.4 | 1.1 | 4.5 |

AVX2 would need run-time dispatch for 1.4 us per patch, next to tasks of at least 200 us, so it was left out. The first
measurement of the chosen variant gave 11.4 us, while other jobs were building on the machine.

A task's cost takes 0.06 us to compute with 204 flares, through a uniform grid that is built once per step.

## Calibration

The first guess for the cost chain, 1,000,000 multiply-adds per millisecond, took 1.35 ms. With 750,000 it takes 0.94 ms
on the same machine when that is quiet.

The mesh of `campaign.toml` was computed with the reference, and the injected costs were summed over equal Hilbert ranges,
as a barrier code with free communication would see them:

| nodes | steps | tasks per step | idle | the workload's specification |
|---|---|---|---|---|
| 24, seeds 1 to 3 | 60 | 4,915 | 32.2, 32.5, 33.0% | 34% |
| 2,000 | 24 | 409,270 | 43.0% | 411,000 tasks, 43% |

Nothing was tuned to get these. "Inside a flare" means the patch's center, which was the first reading tried.
