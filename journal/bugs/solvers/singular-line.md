# A singular line was solved without an error

**Found by** a model tester of the mesh library. With a = 0 between Neumann walls, a potential of 9.6e12 was committed.

**Cause.** The last pivot of a singular line is the sum of the rounding errors of all its cells. It was compared with
the reduced coefficients of one cell, which are about n^2 times smaller than the sum of a patch's n diagonals.

**Fix.** A running bound, `propagate_magnitude`, goes through both eliminations beside the source, and each pivot is
compared with it. The bound does not depend on the scaling of rows, and no solution changes.

**Rejected.** The line's length times the end's diagonal misses a large b inside a patch. Carrying exact row sums
decides elliptic lines exactly, but changes every result, and loses accuracy for tridiagonal systems that are dominant
by columns.

**Cost.** About 6 more operations per cell of a line solve, and 8 more bytes per line end. Not timed.

**Test.** `EverySingularLineIsAnError`, which also solves each line with a positive a, in
`src/solvers/conditioning_test.cpp` fails at 48feb99 and passes now, as does the original reproduction.
