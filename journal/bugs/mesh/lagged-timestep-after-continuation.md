# A continued run used the timestep of coarser cells

**Found by.** A model tester of the mesh library.

**Symptom.** The Courant number was 2 after `--from` with another `regrid_interval`.

**Cause.** Past regrids were counted with the new schedule. A changed `lag` and an added or removed criterion had the
same effect, also with `cell_size_exponent`.

**Fix.** The configuration records the allowance of each such reduction. The first step counts the regrids that
inherited results lack, and the descriptor carries the counts. The result is then refreshed or scaled.

**Second attempt.** A model tester of the core got a Courant number of 2 again, by raising `lag` from 0. The first fix recorded
no allowance for such a reduction, so its source passed for an older one. Every minimum and maximum has the entry now. A
program without a criterion or exponent that awaits before it contributes cannot be refreshed. It used the stale result, and
now fails with the error that an adaptive program gets at its start.

**Limit.** Data of 48feb99 and earlier does not record `lag` or `cell_size_exponent`, so it counts as adaptive with the new
program's options. Assuming no allowance would be safe, but an unchanged program would no longer give the digests of an
uninterrupted run.

That rule was built, and undone: it changed the digests of every plain upgrade near a regrid, to protect an upgrade that also changes these options. No rule serves
both, since a result that was halved for a regrid equals an unscaled result of half the size.

**Test.** `InheritedReductions.*`. The first three fail when linked with the library of 48feb99, and the last two without the
second attempt.
