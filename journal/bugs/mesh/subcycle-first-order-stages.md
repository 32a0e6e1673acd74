# Runge-Kutta stages in a subcycle were of first order in dt

**Found by** a model tester of the numerics. On a fixed mesh the order was 1.03.

**Cause.** Only the last stage had a flux correction. Later stages, and the ghost cells of the second fine substep, saw
coarse cells that lacked dt times the difference between the fine and the coarse flux.

**Failed attempt.** Each update first got twice the flux of the fine patches' first substep. That was of second order in
dt, also for the Stormer-Verlet method. But after the first stage, the two levels' fluxes belong to different times.
With dt proportional to the cell size, the error of three stages then fell by 2.8 per doubling, and two existing tests
failed.

**Fix.** Only the first stage compares fluxes, since both levels evaluate it at the same time. Each later stage of that
method gets the same difference, times its own weight and dt. The corrected fluxes replace the patch's own, so the final
correction and the conservation are unchanged. A cell that would become inadmissible is left out.

**Limit.** With other prolongations than `kQuadratic` the correction is bounded, or it would
[lose positivity](stage-correction-loses-positivity.md).

Updates in place, such as those of the Stormer-Verlet method, and `add_flux_correction` have no such first
stage. They remain of first order in dt alone, with a factor that falls with the cell size, and of second order if both
are refined.

**Cost.** One more message from each fine patch to a coarser neighbor per method and coarse substep, and one short stage
per update on the coarse side.

**Test.** `IsOfSecondOrderInDtOnOneMesh`.
