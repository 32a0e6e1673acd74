# `TimeSchedule` skipped outputs, stalled, or mislabeled the time

**Found by** a model tester, in three forms. With a constant dt of 1e-3 from t = 32, 7 of 8 outputs were never stored. From t = 3
with an interval of 1e-7, dt stayed 0 and every step was kept. With a lagged `limit_dt`, `time` was 2 while the fields were at 2.04.

**Cause.** An event counted as passed within 1e-9 of the *interval*, but as reached only within 1e-9 of *dt*, so accumulated rounding
could land between the two. Beyond 2^24 intervals the first tolerance was below half an ulp. And `advance_time` accepted any overshoot.

**Fix.** An event has passed within 4 ulps of the *time*, and one tolerance, which always exceeds that, decides in both `limit_dt` and
`advance_time` whether a step reaches it. Dropping the first tolerance altogether was rejected: a start at 0.3 with an interval of 0.1 would
take a step of 5e-17 and keep it. The tolerance grows with the rounding that the steps since the last event can have accumulated, from 1e-9
to at most 1e-3 of dt, because 10,000 steps otherwise leave a tiny one.

A dt that passes an event fails the step. The kernels have used it by then, so no label would be right.

**Cost.** One division per call. **Tests.** `ReachesEachEventOnceWithoutATinyStep` and `ScheduleRefusesATimestepThatPassesAnEvent`.
