# The weighted average of a constant was 3.25 times the constant

**Found by** a model tester of the core, while checking the fix of mesh-8. The weight was r^2, with one refined patch at r = 0.
No release had the bug.

**Cause.** The profiles of the weight and of weight * source were interpolated separately. That fix's smoothness test is
discontinuous, and r^2 lies exactly on its threshold, so one profile was flat and the other had its full slope.

**Fix.** An average interpolates the weight and the quotient. A child gets its weight times the parent's quotient, plus the
quotient's change times the smallest weight among its siblings. The changes cancel, so the integral is kept, and the
child's quotient changes by at most the limited slope. A constant is exact for any weight.

**Rejected.** A continuous limiter would shrink the error, but two limited slopes still have no common bound.

**Test.** `AxisAverageOfALinearProfileIsAccurateForAnyWeight` fails without the fix. The tester's script passes.
