# Components that are solved one after another

**Problem.** A solve or a sum computes one component, and [limited](bugs/solvers/line-field-options.md) it alone where levels meet.
Three steep mass fractions that all got the same operation missed their sum by up to 0.10 in line solves, 0.05 in axis sums, 0.11 in
multigrid planes and 0.009 in isotropic solves. At d32fc89 the solves kept the sum, but gave negative fractions.

Four properties are expected: linear relations between components, the range of the inputs, conservation, and second order.

## Why one call cannot have all four

A call that sees only its own source keeps every linear relation only if it is linear. To keep the range, its weights must then be
positive. A coarse line feeds two fine lines, which need different values for the second order. The difference must come from the
neighboring coarse lines, and conservation then gives one of them a negative weight. So a limiter must see all components, or
conduction across the lines must outweigh that weight.

## Design

Operations are *related* if they have the same kind, axes and result field, and differ in the component of the result or of one source
field. `component_batches.cpp` selects the interpolation when the program is compiled. An operation without a related one keeps its limiter.

| related operations | interpolation | order |
|---|---|---|
| consecutive line solves or sums | one batch, with shared slope factors | 2 |
| multigrid | no slopes, and reduced conductances between siblings | 2 along axes that conduct, else 1 |
| others whose coefficients are different components, or are rewritten between them | a limiter for each | 2 |
| other line solves or sums; any with `is_admissible` | no slopes | 1 |
| `Prolongation::kQuadratic` | linear; gives up the range | 2 |
| `limits_components_separately` | a limiter for each; gives up the relations | 2 |

**A batch.** Each member only stores its equations, and the last makes one round trip for all. Kernels that do not use the result field
may lie between the members. A batch ends before any other operation, before a member that reads an earlier one's result, and at the
target of a jump. All batches of related operations must have the same components, since a
component outside could not share the factors. Sums borrow the search block of the tree discovery, because a new block would change the
ids of stored gather trees.

The root solves all line systems with the same fixed factors, at first 1. If a solution has left its range, it lowers the factors of the
faces whose interpolated values did, and solves again. From the fifth round those factors are 0, and in the ninth all are. Each round is
linear, and the factors only fall, so this cannot stall as the limiter's passes did. A sum needs no rounds: its factor is the minimum
over the components.

**Multigrid.** Without slopes, two fine cells beside one coarse cell exchange a spurious flux through it. Its conductance is that of
their two faces in series, a third of the face between them if b is isotropic. Subtracting it from that face makes the flux depend on the
mean of the two cells. The operator is then symmetric, monotone, conservative and of second order, with no limiter. The conductance
stops at 0, so the order falls to 1 where the conductance along the face is below a third of that across it.

## Options

The largest error of cos(2 pi x), with 4 x 4 root patches of 16 and of 32 cells, and two levels. The other components are an oblique wave and a constant.

| option | sum | range | line solves | axis sums | isotropic multigrid |
|---|---|---|---|---|---|
| a limiter for each component | lost | kept | 4.1e-4, 1.0e-4 | 4.5e-4, 1.1e-4 | 2.1e-4, 5.3e-5 |
| linear | kept | lost | 1.4e-3, 3.5e-4 | 2.0e-3, 5.1e-4 | not measured |
| no slopes | kept | kept | 2.4e-2, 1.2e-2 | 1.8e-2, 9.2e-3 | 1.5e-3, 8.2e-4 |
| no slopes, reduced conductances | kept | kept | | | 2.1e-4, 5.2e-5 |
| batch | kept | kept | 5.1e-4, 1.3e-4 | 4.5e-4, 1.1e-4 | |

My first version had no batches. Its error, 100 times larger for smooth data, made them worth their code.

**Not built.** Factors that are computed from the sources before the first solve: they do not bound the slopes of the solutions, which
also depend on the coefficients. Weights of 3/4 and 1/4 with a flux to both coarse lines: that is a diffusion across the lines, of first
order. Batches for multigrid: the Krylov iterations of all components would have to advance together.

## Results

1,500 random programs in 2D and 3D, with up to 4 levels, steep, noisy and smooth fractions, and b from 1e-5 to 1e5: none fails, no
fraction is negative, the sum is within 4e-11 and each integral within 6e-12. Of their 1,533 solves of a batch, 894 took one round,
438 two, 199 three to five, and none more than eight.

A program with three steep fractions in line solves takes 517 million instructions with a batch, 501 with separate limiters and 496
without slopes. The batch makes one round trip instead of three.

## The data decides

The table above took the safe choice for every program that could have a relation, and most have none. So `ComponentSurvey` now sums the inner
products of the components, once per step before the first such operation. Without a relation, each operation has its own limiter.

- A constant component, or a multiple of another, is no relation, because any limiter keeps it. In line solves that also holds for u and 1 - u, so
  two components need no survey there. The limiter of a sum depends on the sign, so it does not.
- The products resolve 1e-7 of a component. A trace below that could hide in such a pair, so a pair beside a much smaller component counts as related.
- With `is_admissible`, ranges suffice if it accepts all corners of their box. A second reduction gives the ranges.
- The survey must precede the operations along all axes. After one component alone has been solved along x, the sum no longer holds.
- Solves on a field of one component count as related if kernels copy it from and to one field of 3 or more components, at least 3 times.

Reordering the solves into batches was rejected on paper: it fails for any kernel between them. The cost is one global reduction per step and n^2 / 2
products per cell, only in refined programs with such operations. Not timed. The tests are in `component_survey_test.cpp`.

## Limits

The first three apply only to components with a relation.

- A shared factor flattens all components where one has a smooth extremum that is constant along the lines. There the error is of first
  order (4.7e-3, 2.3e-3), in the mean still of second (8.5e-5, 2.1e-5).
- Solves with the same coefficient fields and a kernel between them that reads the result field are of first order, with 100 times the
  error of d32fc89 in the table above. The default keeps the exact properties, and its error converges; `limits_components_separately`
  declares the components unrelated. At first that applied to any coefficients. A model tester pointed out that it hit the usual program for
  two temperatures, which computes a conductivity before each solve. Different equations keep no relation anyway, so those now have their
  own limiters. Numbers as coefficients are functions of the global state, so they cannot be compared and count as equal.
- A loop over components that solves along x and then y forms no batches. A loop over axes around a loop over components does.
- Multigrid keeps the relations to its tolerance, not to rounding.
- If kernels write the field before and between its solves, there is no survey. Copied components are then limited separately.

The tests are in `src/solvers/solved_components_test.cpp`. All 12 cases of `KeepTheirSumRangeAndIntegrals` fail with separate limiters.
