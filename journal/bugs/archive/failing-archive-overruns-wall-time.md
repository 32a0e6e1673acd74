# A failing archive overran `--wall-time`

**Found by** a model tester of the operator's tools: `--wall-time 20` took 48 s with a read-only archive, and 99 s with a hung one. Reproduced.

**Cause.** The root retried for at least 30 s after the end, and an operation counted as hung only after 60 s. Then `run` probed the
archive for 60 s more, which by the code overran a wall time of any length.

**Fix.** The limit, 5 s before the wall time, overrides the minimum retry time. It also ends the timeouts, which keep a minimum of 5 s.
After it, `run` does not repeat what the nodes have abandoned. The two cases now take about 20 and 26 s: a wall time of 20 s leaves only 2 s
after the stop. An archive that makes progress is not interrupted.

**Cost.** At the limit, a stall of 5 s fails the invocation. The steps stay on the nodes, and the same command archives them.

**Test.** `test_failing_archive_does_not_overrun_the_wall_time` fails without the fix.
