# `--from` without a refinement criterion deadlocked in every solve

**Found by** a model tester of the mesh library. The refined patches waited for messages from root patches that did not
exist.

**Cause.** The solvers concluded from the lack of a criterion that all patches are roots, but a continued run inherits
refined ones.

**Fix.** They test `max_level`. That alone ended the deadlock, but gave other digests than the source: the number of
output blocks also depended on the criterion, which moved the stored gather tree to another block. It now depends on
`max_level` too.

**Cost.** A program with a positive `max_level` and no criterion now discovers and stores its trees, so its digests
change, and its planes are solved directly only if the periodic axis is not in `refined_axes`.

**Test.** `SolversWorkOnARefinedMeshWithoutACriterion` in `src/solvers/conditioning_test.cpp` fails at 48feb99 and
passes now, as does the original reproduction.
