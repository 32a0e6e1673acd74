# Exports average the labels of a field

**Found by** a model tester of the clients. A field with `Restriction::kMaximum` had the labels 1 and 5. The NetCDF
export at its default level 0 also had the label 3. By the code, the coarser levels of a plotfile and `read_dataset` do
the same. The finest level is right.

**Cause.** The configuration did not record a field's `restriction`, so `CellFieldReader` restricted every field with
`kMean`.

**Fix.** The configuration [now records it](export-ignores-volume-weight.md).

**Test.** `test_export_of_a_coarser_level_keeps_labels`.
