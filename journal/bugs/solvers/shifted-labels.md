# shift_along_axis interpolated labels

**Found by** a model tester of the numerics. The labels 1 and 5 became 0.75, 3 and 5.25.

**Cause.** It ignored the `restriction` of its fields.

**Fix.** If the source or the result has labels, the distance is rounded to whole cells, as in a connection.

**Test.** `ShiftAlongAxis.CopiesLabels`.
