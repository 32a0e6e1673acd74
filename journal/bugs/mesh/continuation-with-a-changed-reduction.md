# `--from` accepted a reduction with another operator or a smaller size

**Found by** a model tester of the clients. After a lagged sum became a minimum of the same name, the first steps awaited the source's sums as
minima. After a size of 3 became 1, `series` had the columns `mass[0]` to `mass[2]` if its range included a step of the source, and otherwise `mass`.

**Cause.** Reductions matched by name alone. The configuration had no operator, and the conversion copied all elements.

**Fix.** The configuration has `amr.reduction.N.operator`, and a lagged reduction with another one is refused, like a field of another shape. One
without a lag awaits nothing of the source, so it may change. Removed elements are dropped, like a removed reduction.

**Cost.** One more entry per reduction in the run identity. No digest changes. A source of an older build has no such entry, so it cannot be checked.

**Tests.** `test_continued_reductions.py`.
