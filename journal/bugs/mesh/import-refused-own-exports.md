# The import refused or changed Nudge's own exports, and refused some valid plotfiles

**Found by** model testers.

| case | cause | fix |
|---|---|---|
| A field `B_x` in a NetCDF export | The import used the naming rules of plotfiles. | `NetcdfNames` serves the writer and the reader. A name that the library has composed as NFC is found by its `long_name`. |
| A plotfile of a mesh with an unrefined axis | The writer repeats cells, and the reader compared shapes. | Repeated cells are accepted if they are equal. Averaging them would silently coarsen another code's file. The first box of each level is checked before the run. |
| A program with a face field | It was matched although no variable was named. | It is skipped. |
| A plotfile of single-precision AMReX | A bound of 0.1 is off by 1.5e-9. | The mesh's bounds are also compared after rounding to floats. A wider tolerance would have accepted other domains. |
| A `refinement_buffer` added patches to an export that had it already | The setup steps applied it to every file. | They do not if each box is one patch. Dropping it for all files would let a front leave the boxes of another code before the first regrid. |

**Tests.** `tests/test_round_trip.py` exports random meshes with colliding names, imports them into a blank program, and compares a second export. Also
`test_plotfile_with_single_precision_bounds_is_imported` and `test_finer_cells_along_an_unrefined_axis_are_refused`.
