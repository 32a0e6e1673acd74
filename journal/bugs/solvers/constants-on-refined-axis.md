# Constant coefficients along a refined axis

**Problem.** The manual's implicit diffusion with lower = upper = -r diffused 4 times too slowly on level 1, without an error.

**Why the values cannot decide.** A filter of the shortest waves has the same three numbers, and is meant for all levels. Scaling the
numbers by the level would break it, and advection needs another power of the cell size than diffusion.

**Fix.** A nonzero number as `lower` or `upper` fails the step on a patch that is refined along the axis, unless
`is_independent_of_cell_size` is set. A check at setup would also refuse meshes that never refine, and could not see the factors. Two
forms need no option:

- three numbers of one sign with a dominant diagonal, as in compact schemes and splines;
- off-diagonals of 1, -1 or 0 where all terms that can contain the cell size are fields, as in u(i - 1) - 2 u(i) + u(i + 1) = field.

**A mass matrix plus weak diffusion** has positive off-diagonals too, and a model tester saw it decay 4 times too slowly. Diffusion lowers their ratio to the
diagonal below 1/4. So the first form now needs a ratio from 1/4 to 1/2, or that of a common compact scheme.

**Not detected.** Fields that hold the values of level 0.

**Test.** `RefusesTheConstantsOfADerivativeOnlyAlongARefinedAxis` in `src/solvers/line_test.cpp`.
