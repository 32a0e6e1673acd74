# Thousands of open reduction rounds blocked the event loop

- **Found by:** a model tester of the core.
- **Symptom:** Each of 20,000 stages contributed to its own round without awaiting it. On 4 nodes, no step was committed in 90 s, and there were 8 evictions.
- **Cause:** The root scanned all open rounds for each report of a message, and every node for each result. So one message took quadratic time under the node lock. Each batch of tasks scanned them too.
- **Fix:** The root resolves only the rounds with a new report, and `TreeAggregator` indexes the changed rounds and closes one by its key. With over 1,024 open rounds, a node scans its own on a timer.
- **The same mistake elsewhere:** After each result, a finished step looked up all its persistent results again. It now continues at the first missing one.
- **Cost:** Beyond 1,024 open rounds, a partial result waits 0.5 microseconds per round.
- **Result:** The tester's 3 steps take 5 s, without an eviction.
- **Test:** `OpenRoundsTest.CpuTimeIsNotQuadraticInTheRounds`.
