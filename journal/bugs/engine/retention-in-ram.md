# Retained and early messages had no bound with a data directory in RAM

**Found by** a model tester of execution, whose two scripts for [step reductions](step-reductions.md) and [early messages](early-messages.md) failed again once nothing was spilled to RAM.
A chain of patches without fields took 306 MiB.

**Cause.** Only a commit, or a checkpoint every 256 steps, released them.

**Fix.** A node that cannot spill requests an earlier checkpoint, stops at the next stored step, and compresses what it can. [retention-in-memory.md](../../retention-in-memory.md) has the design,
the measurements, the cost, and what is left.

**Tests.** `test_memory_bound_holds_with_rare_commits_in_ram`, `test_memory_bound_holds_with_early_messages_in_ram`, `test_memory_bound_holds_with_incompressible_inputs_in_ram`,
`test_recovery_reads_compressed_inputs_in_ram`, `ExtraCheckpoints.*` and `fault_campaign --diskless`.
