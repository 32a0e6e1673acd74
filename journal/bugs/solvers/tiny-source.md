# An elliptic solve returned 0 for a source of 1e-160

**Found by** a model tester of the mesh library. The step was committed as converged.

**Cause.** The squared norms underflowed, and a residual of 0 met a target of 0.

**Fix.** The survey finds a power of 2^64 from the source and the terms of the walls. The right-hand side and the guess
are divided by it, and the solution is multiplied. That is exact, and skipped for ordinary magnitudes. The exponent
travels in the stage parameter: a new work block would have renumbered stored blocks.

**The same mistake elsewhere.** `combine_in_series` multiplied two conductances and added 1e-150 to their sum, so a b of
1e-170 cut lines at the sides of patches. It now divides first if the product underflows.
Multigrid did not converge for a b of 1e-170 or 1e160 (a lead, reproduced for tiny b by
`MultigridIsIndependentOfTheScaleOfTheCoefficients`): the smoother added 1e-150 to its diagonal, and the same product
overflowed. The term is now the smallest normal number, and an overflow is handled like an underflow.

**Cost.** Two more passes over the source per solve. Not timed.

**Tests.** `SolutionIsProportionalToATinyOrHugeRightSide` and `LinesWithTinyCoefficientsStayCoupled`; each in
`src/solvers/conditioning_test.cpp` fails at 48feb99 and passes now, as does the original reproduction.
