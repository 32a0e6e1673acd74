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

**Older sources.** Data of 48feb99 and earlier records neither `lag` nor `cell_size_exponent`, and a result that was halved for a
regrid equals an unscaled result of half the size. So no rule gives both a safe timestep to a changed program and the uninterrupted
timestep to an unchanged one. Such a source first counted as having the new program's options, which gave a Courant number of 2. It now
counts as having no allowance. The cost: if a regrid is within `lag` steps, an unchanged program with an exponent takes up to `lag`
smaller steps, so its digests differ from those of an uninterrupted run.

**Test.** `InheritedReductions.*`. The first three fail when linked with the library of 48feb99, and the last two without the
second attempt.
The two tests of an older source were seen to fail with the former rule.
