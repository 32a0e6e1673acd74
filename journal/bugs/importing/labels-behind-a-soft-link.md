# An openPMD component behind a soft link is transposed

**Found by** a model tester. `/density` was a soft link to `/meshes/E/x`, and the group `E` had the `axisLabels` x and y. The import exited with 0 and a
transposed field. The path of the target gives the right one.

**Cause.** `read_hdf5_dimensions` reads the labels from the group of the link, and not from that of the dataset.

**Open.** **Test.** `test_soft_link_has_the_axis_labels_of_its_target`.
