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

**Fix.** None yet.
