# The dashboard under faults

## Problem

An audit killed 2 of 5 nodes and saw a green "running", with causes that added up to 14% under a lost time of 44%. A node that was frozen
for 10 s lost its history and ranked best. The page was built from the timelines of the nodes that answered, so whatever
happened to a node also removed the evidence. The lost time came from the commits, against the largest membership.

## Options for remembering who left

Only the last was built.

| where | verdict |
|---|---|
| In the dashboard process | It knows nothing from before its start, and users open it after the fault. |
| In the replicated log | Durable, but telemetry would add log entries during the recoveries that it observes. |
| In every node's totals | Each node sees every view, and joiners already get the earlier totals from a tree neighbour. No new message. |

The events are limited to 256, so that this message stays near 10 KB. The worker time and the count of missing nodes are
sums beside them, and stay right beyond that limit.

## Causes that add up

Absent and paused worker time follow from the views and the run state, so they are known even when no counter can travel. The counters
lag by seconds, and lack the last seconds of a dead node. Dividing them by the wall time would push that lag into the
overhead, so they carry the worker time that they cover, and are scaled to the present workers. The rest is overhead. The
runtime's CPU time explains as much of it as it can, and what is left was spent off the CPU. That split is an estimate, because the
runtime's threads also run while workers wait.

## Gaps in a timeline

A marker on the first reading after a gap would vanish when old readings are thinned. So absence is one more cumulative
counter, and the recorder outlives the incarnations of its process.

## A freeze without an eviction

The legend of the whole run came from the totals, and the chart from the timelines. The chart took absence only from the views, so it ignored a freeze that evicted nobody. Simulated, with all 5 nodes frozen for 10
of 27 s, it showed 3% of lost time under a legend of 39%. With 3 of them frozen, it showed 19% of recovery and no absence under a legend of 5% and 34%. The chart now counts the gaps in the members' timelines as absence,
and the legend shows the chart's own sums. The table of causes still comes from the totals, in which a node that was frozen assumes that all were. So it can divide the same lost time differently.
