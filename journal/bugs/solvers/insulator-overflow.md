# An elliptic solve with an insulator gave NaN on a refined mesh

**Found by** a model tester of the fix for mesh-19. 31 of 926 random problems with a region of b = 0 converged at 48feb99, and
failed after that fix. No release had the fault.

**Cause.** A ghost ratio divides the conductance of a coarse face by the sum of its children's. At the edge of an insulator,
only the sum can be 0. The term that guards the division had shrunk from 1e-150 to the smallest normal number, to make the solver
independent of the scale of b. So the ratio overflowed, and its product with a conductance of 0 was NaN.

**Fix.** The ratio is at most 1e100. The bound is relative, so the scale of b still has no effect. The two other divisions with that
term have numerators of at most 1, and cannot overflow.

**Test.** `Conditioning.InsulatorOnARefinedMeshConverges`, seen to fail without the fix. With it, none of 1,326 such problems fails.
