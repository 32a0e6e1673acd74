# Contradictions in the manual

**Problem.** A model tester listed 18 pairs of statements in the manual of 3b5c6a5 that could not both be true. For each, either the code or one
statement had to change. A guarantee was changed only where no fix can make it true.

| subject | resolution |
|---|---|
| Which tasks run twice | The guarantee now lists the repetitions whose results are discarded, and counts a recomputation as lost work. |
| A recomputation without any complete saved step | It needs the imported file or the source of `--from`, since nothing else has the first state. All three pages say so. |
| Which cases lose an acknowledged step | The guarantees had omitted `recover` after the loss of every voter's log, which takes 3 or more lost disks. Preventing it would need a sync of each commit on every node. |
| "Nothing is needed while 3 nodes remain" | It also needs a majority of the voters. [No safe rule avoids that](bugs/membership/two-of-four-replaced.md). |
| Exit code 1 | The page of commands names its two lasting effects: the steps of a failed run, and the drain of an evicted node. |
| Timeouts in the guarantees | The guarantees keep their 15 and 30 s, and the page of timeouts excepts them. |
| What replicas and scrubbing verify | One section says it, and the others link to it. |
| "Any stiffness" | It holds for a connected domain. Disconnected regions are [an open bug](bugs/solvers/nearly-singular-solves.md). |
| Memory at any `--commit-interval` in RAM | Fixed in the code, except within one step, which is an open bug. |
| Nodes that a fatal task ends | Fixed in the code for backups and slow logs. The remaining cases are open bugs. |
| The memory of persistent reductions | Still contradictory: the sizing page states the bound, and the README the open bug that breaks it. |
| Advice on kernels "changes no result", "can do nothing" without the secret, the memory budget, the eviction of slow nodes, the options of `simulate` | Each summary now agrees with its own page's details. |
| Data links, kept steps, particles in the porting guide | Earlier changes had corrected them. |
