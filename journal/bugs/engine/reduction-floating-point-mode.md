# A run's floating-point mode changed its reductions

**Found by** a model tester of the core. With denormals-are-zero and subnormal contributions to a `Min`, up to 30 of 30 digests differed from those of `reference`.

**Cause.** A mode that the application sets for the run also applies to the runtime's threads. `<` then takes all subnormals as equal, so the result
depended on the order of arrival. A sum also added a negative subnormal as a positive one, and rounded its result in the application's mode.

**Fix.** Minima and maxima compare the bits as integers. A sum takes the sign from the bits, and rounds with integers. Results in the default mode are unchanged.
Within a patch, the mesh library still combines values in the application's mode, but in a fixed order.

**Tests.** `PartialReduction.KeepsSubnormalsThatTheApplicationFlushes` and `PartialReduction.SumRoundsToNearestInAnyRoundingMode`.
