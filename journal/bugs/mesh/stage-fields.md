# A Runge-Kutta stage lacked the wall of its state

**Symptom.** Heun's method with the manual's declaration of the stage field, for a state between Dirichlet walls: the mean was 3.6% too
large. It is now within 0.12%.

**Cause.** The second stage reads the ghost cells of another field, which had its own options. Boundary kernels, `is_admissible`,
`prolongation` and a connection's `transform` were lost in the same way. A `volume_weight` had to be present on both, but could differ,
and the update then used that of its output.

| option | result |
|---|---|
| Refuse a stage whose options differ. | Functions cannot be compared, and the manual's own example would be refused. |
| Inherit only for `.input`. | Misses the midpoint method, whose stage is only an output, read with `reads`. |
| Replace all options of a stage by the state's. | Breaks the edge example, whose stages have boundary kernels of their own. |
| **Inherit each option that the stage leaves at its default, when the program is compiled.** | Chosen. The order of the calls does not matter. |

The default `wall` was `reflect_even` itself, so a stage that asked for it got its state's wall instead, as a model tester found. The default is now another
function with the same values. An explicit `kLimited` still cannot be told from the default, and yields to the state's prolongation.

An inherited boundary kernel gets the stage when it reads the state. A `transform` selects fields by their handles, so it cannot be
inspected. The first version always passed the state's handle. That breaks a program whose "state" is a saved copy, and whose
transform knows only the field that it updates. So the transform is called with the stage's handle first, and with the state's only if
that changed nothing.

A missing `volume_weight` was inherited at first, and is refused again: a solve looks for its fields' weights when it is added, which can be
before the flux update that makes one of them a stage. The weights are now also compared, at 16 cells.

What cannot be decided is refused too: one stage field for several states that may differ in the option, and a
boundary kernel that reads a second state with stages, since the library cannot tell which of those belongs to this stage. For
`prolongation` that refusal was undone, because `RandomProgram` showed that a program cannot state the default explicitly.

## `volume_weight` in the other operations of kernels

A reduction gets numbers and no field, so the kernel applies the weight. A flux update always divides by the cell's weight, and its
correction too, so the weighted integral is conserved for any flux. The factor of a face belongs to the flux: it cannot be derived from
cell means, and a flux without it is the valid flux of another equation.

**Tests.** `StageFields.InheritTheOptionsOfTheirState` and `AmbiguousStage.*`.
