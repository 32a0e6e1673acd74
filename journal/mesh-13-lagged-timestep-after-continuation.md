# A continued run used the timestep of coarser cells

**Found by.** A model tester of the mesh library.

**Symptom.** The Courant number was 2 after `--from` with another `regrid_interval`.

**Cause.** Past regrids were counted with the new schedule. A changed `lag` and an added or removed criterion had the
same effect, also with `cell_size_exponent`.

**Fix.** The configuration records the allowance of each such reduction. The first step counts the regrids that
inherited results lack, and the descriptor carries the counts. The result is then refreshed or scaled.

**Cost and limits.** An older source has no such entry, and counts as adaptive with an equal lag. A program without a
criterion or exponent that awaits before it contributes cannot be refreshed.

**Test.** `InheritedReductions.*`. Seen to fail when linked with the library of 48feb99.
