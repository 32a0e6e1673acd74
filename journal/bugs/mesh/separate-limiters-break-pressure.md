# Separate limiters give a fast flow a wrong pressure

**Found by** a model tester, in a review of the fix in
[shared-limiter-flattens-components](shared-limiter-flattens-components.md).

**Symptom.** A field with default options has the density, momentum and energy of a gas. The density falls from 4 to 1
over about 4 cells, the velocity varies by 2%, and the pressure is from 0.8 to 1.2. The table has the range of the
pressure after one refinement.

| velocity | before that fix | after it |
|---|---|---|
| 20 | 0.80 to 1.20 | 0.33 to 1.36 |
| 40 | 0.79 to 1.20 | -1.06 to 2.66 |

**Cause.** The components have no exact linear relation, so `can_have_relation` gives each its own limiter. The pressure
is a small difference of them, which only the common limiter kept. No option selects that limiter.

**Attempts.** Both tried to keep that fix for the old edge example, which has 5 components without
`limits_components_separately`. The pressure is the minimum for a velocity of 10 that varies by 60%, with patches of 8
cells. The edge column is the largest relative difference of a component from the result of that fix, after 40 steps
with a `refinement_threshold` of 0.02.

| rule for a common limiter | residual, as a share of the variation | pressure | edge |
|---|---|---|---|
| All components, if any combination is nearly constant | 1e-4, as in that fix | -2.05 | 0 |
| | 0.01 | not run | 26% |
| | 0.1 | 0.46 | 26%, the bits of the last row |
| Only the components that the others approximate | 0.01 | -0.78 | 1.3% |
| | 0.03 | 0.68 | 24% |
| | 0.1 | 0.46 | 26% |
| Always | | 0.46 | 26% |

No threshold serves both programs. Smooth components are nearly dependent in a thin halo, whether or not a small
difference of them matters, and the data does not show which is the case.

**Fix.** The prolongation again limits all components together. A negative pressure under default options is worse than
the flattening, which `limits_components_separately` avoids. The survey before solves and sums is unchanged. A
[later rule](shared-limiter-flattens-components.md#second-attempt-by-roughness) spares much smoother components.

**Test.** `KeepsThePressureOfAFastFlow`.
