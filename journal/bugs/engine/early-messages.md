# Received messages had no memory limit

**Found by** a model tester of execution. With one-way dependencies and slow patches downstream, a node took 500 MiB.

**Cause.** Only sent messages were spilled. A sender that receives nothing from its destination was held back only by the step window.
The stall rule of a recovery, which raises the limit of replayed messages after 0.25 s, had the same effect.

**Fix.** A mailbox takes the messages of 3 stages. Further ones enter the router's backlog, a `SpillMap`, and return when a stage declares
them. `SendWindow` stops a sender whose link, or whose recipient's disk, is behind. A visit ends once its batch has produced 4 MiB.

**Rejected.** Credits that the tasks return. A correct program may send any number of messages before the one that its destination needs first.

**Result.** A node in the middle of the chain peaks at about 100 MiB.

**Cost.** A comparison per message, two small messages per 2 MiB on a link, and two copies of each message in the backlog. Its key stays in memory.

**Tests.** `test_memory_bound_holds_without_a_commit` and `test_recovery_reads_spilled_inputs`.

**Cost found later.** A model tester of this fix ran a one-way pipeline with slow receivers, thousands of patches per node and a large
`--commit-interval`. It took 2 to 6 times the CPU time of 48feb99 under `--policy none`, and 1.2 to 1.4 times under `tiles`, with correct
digests. Parts are read in another order than they are filled, and each load visits all live patches. That is unchanged.
