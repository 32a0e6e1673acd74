# With an explicit rate, the error estimate could vanish

**Found by** a model tester of the numerics. If the explicit rate was -0.41 or 0.59 of the implicit one, steps with
errors of 800 tolerances were accepted.

**Cause.** The third-order weights of TR-BDF2 are not of third order for the explicit table. The estimate made up for
that with a factor that is right only without an implicit rate. No choice of weights helps: the second differences of
both rates vanish together at -0.41.

**Fix.** An embedded stage: the last stage again, with an explicit row that meets the third-order condition. One linear
solve gives it, and it takes the place of the last explicit evaluation, which the result does not need. The error is the
larger of two estimates, with the implicit rate of the last stage and of the embedded one. Only the second is of third
order. By analysis it is 3 times too small for a stiff component under explicit forcing, and it vanishes at 0.385 and
-0.627, where the first does not. The ARK pairs of SUNDIALS and PETSc have an embedding of lower order for both tables
instead, which estimates the error of that embedding and so takes more steps; they were not run.

**Results.** 600 random systems of 1 to 5 equations, with a stiffness of up to 1e8, cubic terms, forcing, and tolerances
from 1e-3 to 1e-6. Each of 40 steps was compared with SciPy's LSODA. Errors are in tolerances, of the worst step of a
system.

| | systems above 3 | worst | Krylov iterations |
|---|---|---|---|
| no explicit rate, before and after | 0 of 300 | 1.8 | 77,800 |
| explicit rate, before | 20 of 300 | 12.8 | 74,200 |
| explicit rate, after | 0 of 300 | 1.3 | 100,700 |

**Cost.** With an explicit rate, 36% more Krylov iterations in those systems, 4% shorter steps, and one more copy of the
state.

**Test.** `KeepsTheToleranceAtAnyRatioOfTheRates`.
