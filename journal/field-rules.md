# Chosen corners, labels, and several updates in a subcycle

**Corners.** Hermes-3's brackets need corners in x and z on a grid whose connections are along y. Only a diagonal that
crosses a connected axis is ambiguous, so the topology links the others, and `corner_axes` says which a field gets. The
links do not depend on the fields' choices, so `--from` can change them. The limiter cannot use the ghost cells of a
field with only some corners, and extrapolates as it does for small patches.

**Labels.** Integer storage would need a second type in every view, message and reader. Doubles hold integers up to 2^53,
and what was missing is that nothing interpolates them. So `restriction` selects a fine value, and also switches off the
interpolation in space, across a twist-shift and in time.

**Several flux updates in a subcycle.** A second exchange cannot work as it is: a patch with finer neighbors runs the
later kernels twice, and its neighbors of the same level only once. But a field that no earlier kernel of the substep
writes has the same halos as at its start. So the first kernel receives and saves them, as halo reuse does elsewhere.

**Runge-Kutta stages in a subcycle** are still refused. The stages of two levels lie at different times, so a coarse
stage needs fine values that are extrapolated in time, and the flux corrections of the stages would have to be summed with
the scheme's weights and applied once. That is a new design for the prediction in `subcycle.cpp`.
