# `series` names a column `round_N` or `round_N[0]`, depending on the range

- **Found by:** a model tester, with random programs on the core API. Repeated on real processes with seed 3 of `random_application`.
- **Symptom:** `series` has the columns `round_402[0]` and `round_402[1]`, and `series --from 11 --to 11` has `round_402`.
- **Cause:** The core, C and Fortran APIs declare no size for a reduction: a result is as long as the longest contribution of its step. `series` takes the
  longest result in the range, and omits the index if that has one element. Mesh programs store the size.
- **Open.** No fix was built. An index on every column would rename the columns of all existing programs. The longest result of the whole history would make
  each `series --from` read all commits, and the name would still change while the run goes on. A stable name needs a declared size, which is a new API.
- **Test:** `test_column_name_does_not_depend_on_the_range_of_steps`, expected to fail.
