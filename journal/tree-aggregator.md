# One tree aggregator

**Problem.** Reductions, commit reports, load surveys, the census and the waves each merged their children's reports by hand, with four rules for
when to forward them, and two copies of a 20 ms timeout.

| what a report means | verdict |
|---|---|
| What is new since the last one. Most users worked so. | Not built. Commit reports would have had to change, and their validation needs each child's whole summary. |
| All that the subtree has so far; it replaces the previous one. | Chosen. A repeated report is harmless. Late parts are rare, so sending the whole again costs little. |

A node forwards when every awaited source has reported. Where nodes without patches stay silent, it also forwards after 20 ms without a report, and stops
awaiting those that took no part in a finished round. That timeout used to run from the first unsent report, so a parent whose children finished over 70 ms sent four messages.

Two aggregations stay apart. Telemetry has no rounds: it adds differences on a timer, across epochs. The lookups of `StepValidator` visit only the
subtrees that have reported, and also count the replies of other nodes ([id-lookup](id-lookup.md)).
