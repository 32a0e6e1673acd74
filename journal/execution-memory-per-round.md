# Each solver round took memory in every patch

**Found by** the audit of the promises, as a documented exception to the memory bound.

**Cause.** To find a reused tag or round, a patch kept 16 bytes per reduction round, and 16 per run of 64 or more message names, until its step ended.

**Fix.** Both lists are a `PeriodicSequence`, which stores one period and a stride. The encoded declarations of 100,000 iterations of 5 stages fell from 5.7 MB to under 16 KiB.

**Cost.** 8 bytes in each lent or moved execution. The time was not measured. A step of up to 64 rounds keeps its plain list of them.

**Open.** Tags and rounds without a period cannot be stored exactly in constant space. A node also keeps the key of each spilled input, which is the index
of its files. Early messages arrive in no fixed order, so their locations have no period. An index on disk was not tried.

**Tests.** `StepDeclarations.SizeIsIndependentOfTheIterationCount`. `test_memory_bound_holds_with_millions_of_early_messages` is expected to fail.
