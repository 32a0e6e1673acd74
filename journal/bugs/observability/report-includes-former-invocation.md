# A resumed run reports the steps of the former invocation

**Found by** a model tester, who read the fix of [the report after a recomputation](report-after-recomputation.md).

**How it shows.** A `node` is suspended, and misses a `stop`. The others resume the run, and it joins them before their first commit. All nodes then
report the steps, tasks and time of both invocations: `steps_committed` was 1,200 for a resume from step 300 to 1,200. The report is right if that
node is killed and started again instead.

**Cause.** The node restarts within its process, and leaves a `TelemetryHandover`, since it has seen no end. `Telemetry::adopt_handover` checks only
that the handover's step is the base step of the first view, and not that the invocation is the same. These totals have the earliest
`first_epoch`, so `receive_earlier_totals` spreads them to all nodes.

**Fix.** The log has the first epoch of the invocation, and a handover from an earlier epoch is dropped. That costs nothing.

**Test.** `test_node_that_missed_a_stop_adds_no_steps_to_the_next_report`.
