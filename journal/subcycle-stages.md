# Runge-Kutta stages in a subcycle

## Problem

A substep had one halo exchange, at its start, so it allowed neither Runge-Kutta stages nor a field that is updated from
another's new values. AMReX advances a coarse level completely, over the covered cells too, and interpolates its stages
for the fine level. Here no cell is covered, so a coarse stage needs ghost values from fine patches with half its step.

## Ghost values

A stage is Y = B + c dt B' + O(dt^2), where the base B is the state at the start of the substep. So the increment Y - B
is proportional to dt, and the library need not know c:

| receiver | gets |
|---|---|
| The same level | Y |
| A coarser patch | B + 2 (Y - B) of the first fine substep, or Y where that is inadmissible |
| A finer patch, in its first substep | (B + Y) / 2 |
| A finer patch, in its second substep | (B_end + Y) / 2 |

The base of a flux update's output is that of its state. Any other field is its own base, but only if the substep reads
it before it writes it. Otherwise its old value belongs to an earlier time, which would be a silent error of first order.

## Flux corrections

The correction of a first stage needs both fine substeps, and the second of those needs the last coarse stage.

| option | verdict |
|---|---|
| Run the later stages again after the correction, as other kernels do. | Not built. Neighbors on one level would compute different fluxes through their common face. |
| Repeat them with the increments of the first run. | Not built. A corrected stage plus an old increment need not be admissible, and every patch at a level face would run its kernels twice. |
| **One correction after the last exchange, with the weight of each stage's flux.** | Chosen. It is the usual flux register, and `is_admissible` applies to the total. |

The weights follow from the options of the flux updates. A kernel of the user could scale or copy a stage, which would
lose conservation silently, and its declarations look like those of a source term. Hence `allow_uncorrected_fields`.

Until that correction, Runge-Kutta stages with `kQuadratic` have [a provisional one](bugs/mesh/subcycle-first-order-stages.md).

## Results

`stage_exchange_test.cpp` advects a wave over three levels with 2 and 3 stages. The error falls by over 3.4 per
doubling, and is within 1.3 times that without a subcycle. The random transport tests now subcycle every integrator.
A body without a later exchange has the same operations as before.
