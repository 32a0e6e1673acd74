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

**Older sources.** Data of 48feb99 and earlier does not record `lag` or `cell_size_exponent`, so it counted as adaptive with the new
program's options. Assuming no allowance would be safe, but an unchanged program would no longer give the digests of an
uninterrupted run.

That rule was built, and undone: it changed the digests of every plain upgrade near a regrid, to protect an upgrade that also changes these options. No rule serves
both, since a result that was halved for a regrid equals an unscaled result of half the size.

**Third attempt.** So the user decides. Such a source is refused if a result that the new run awaits has a regrid within its lag, unless
`set_source_options` gives the former options. Other steps, and reductions without an exponent, need nothing.

**An exponent without effect.** The error message advised `cell_size_exponent = 1` for every reduction. On a maximum of speed / cell_size,
max(value, value / 2) is the value itself, and the Courant number was 2. Refusing the declaration would also refuse a maximum of -dt, for
which 1 is right. So the first positive contribution is refused, and the advice depends on the operator. The configuration now records the
exponent: after `--from` with a corrected one, the source's results count as unscaled.

**Tests.** `InheritedReductions.*` and `LaggedReduction.RefusesAnExponentWithoutEffect`.
