# A resume accepted changed libraries, data files and floating-point modes

**Found by** a model tester of documented limits, from docs/reference/run-identity.md.

**Cause.** System libraries and the files that string parameters name were compared between nodes, but never stored. The
fingerprint tested whether subnormal results are flushed, and not whether subnormal operands are read as zero.

**Fix.**
- The fingerprint divides a subnormal number.
- System libraries are in the stored identity. So are numerical ones that were opened with `dlopen`.
- The first invocation stores the hashes of the named files that exist, as control variables, which manifests repeat. Each
  node compares them before it joins, and so does the export of step 0.

**Rejected.**
- All system libraries: an update of HDF5, MPI or their dependencies cannot change a deterministic task, and must not block a
  resume. A list of those is exempt. A list of numerical libraries instead would let an unknown one pass silently.
- Named files in the identity itself: an output that the first job writes would make the second job's identity differ, and an
  empty node cannot know which files the founding saw.
- Telling inputs from outputs with inotify: it also reports the reads of other nodes on the host.

**Cost.** An update of a library that the application may compute with, libmvec included, needs `--from`. An output that
is left from an earlier run counts as an input. A process hashes each named file up to three times at its start.

**Tests.** In `tests/test_run_identity.py`, five tests fail without the fix: the case `grid.dat`, which had asserted the bug, and
those of the archive, of `run` and `export`, of a system library and of denormals-are-zero.
