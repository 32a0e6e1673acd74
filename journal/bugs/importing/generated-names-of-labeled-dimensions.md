# A selection of `phony_dim_0` misses a labeled dimension

**Found by** a model tester, who compared the import of about 150 files before and after it began to read HDF5's labels. `density[3, 16, 16]` had the labels
t, y and x, beside a plain `time[3]`. With the selection `phony_dim_0=0`, the import exited with 0 and gave the last record of `density` with the first time.
Before, that name was the only one that worked, and it gave the first record. Without the dataset `time`, the selection is refused.

**Cause.** `match_selections` gives a dimension its generated name only if it has no other. `check_selected_names` accepts the name because another dataset
has it, and the label t selects the index -1 by default.

**Open.** The generated name could remain as an alias of a labeled dimension.

**Tests.** `test_generated_name_selects_the_record_of_a_labeled_dimension` and `test_generated_names_select_ranges_of_labeled_dimensions`.
