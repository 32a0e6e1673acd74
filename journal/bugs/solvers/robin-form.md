# A Neumann wall in the Robin form was refused, or gave a mean other than 0

**Found by** a model tester of the mesh library. It depended on the value of the gradient.

**Cause.** The probed slope was 1 within rounding, and both the limit of 1 and the test for a singular problem are
exact.

**Fix.** A slope within 8 epsilon of 1 is 1. Probing with a power of two was rejected: it does not remove the rounding
inside the user's function.

**Test.** `NeumannWallInRobinFormEqualsThePlainForm` in `src/solvers/conditioning_test.cpp` fails at 48feb99 and passes
now, as does the original reproduction.
