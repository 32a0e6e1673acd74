# A probe whose answer was in flight ended a healthy link

**Found by** CI, in which the `transport` tests failed after a wait of 60 s. The log did not name the test.

**First attempt.** 768 repetitions of the short socket tests under load all passed. They left out
`PeerThatDoesNotReadIsNotReported`, which takes 2 s. In 60 parallel processes, it failed in 24 of about 1,800 runs, each
time after that wait.

**Cause.** A trace of `TCP_INFO` showed it. The peer's kernel skipped one window probe, because of its rate limit. The
next probe came after a backoff longer than `silence_timeout`, and the kernel counts a probe when it sends it. A check
between that probe and its answer saw two unanswered probes, and failed the link. With the default limits this takes a
peer that does not read, one lost probe, and a check within one round trip of the next. It costs a link, and no data.

**Fix.** `SilenceDetector` lets the second probe or retransmission wait 0.25 s beyond the usual round trip. A link that
loses its data is still reported after 7 s, because its second retransmission is long past by then. `measure_stall`
does not have the mistake: it counts from the time at which it saw the first retry. The socket test is unchanged, and
passed 1,200 of 1,200 runs in 60 processes.

**Test.** `SilenceDetectorTest.ProbeWhoseAnswerIsInFlightIsNoTimeout`, which fails with the former condition.
