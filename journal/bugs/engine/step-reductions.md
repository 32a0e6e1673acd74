# Results of step reductions stayed in memory until the commit

**Found by** a model tester of execution. 100 reductions of 2,048 values per step took 475 MiB at `--commit-interval 256`.

**Cause.** A re-run needs every result since the last commit, and they were never spilled. A new epoch also sent all in one message.

**Fix.** They are in a `SpillMap`, and a stage that awaits a spilled one has it loaded. A new epoch sends the spilled parts one at a time.

**Result.** The root peaks at 65 to 115 MiB, mostly of freed heap, for 6,400 to 102,400 results. A pool for the index did not lower that.
The original reproduction has a disk of 1 GiB for 1.2 GB of results, and so hit the limit of half of the free space. The parts are now compressed,
which suffices for its constant values. Incompressible results of that size still stay in memory there, with the documented warning.

**Tests.** `test_memory_bound_holds_without_a_commit` and `test_recovery_reads_spilled_inputs`.
