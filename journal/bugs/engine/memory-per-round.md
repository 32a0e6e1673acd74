# Each solver round took memory in every patch

**Found by** the audit of the promises, as a documented exception to the memory bound.

**Cause.** To find a reused tag or round, a patch kept 16 bytes per reduction round, and 16 per run of 64 or more message names, until its step ended.

**Fix.** Both lists are a `PeriodicSequence`, which stores one period and a stride. The encoded declarations of 100,000 iterations of 5 stages fell from 5.7 MB to under 16 KiB.

**Cost.** 8 bytes in each lent or moved execution. The time was not measured. A step of up to 64 rounds keeps its plain list of them.

**Open.** Tags and rounds without a period cannot be stored exactly in constant space. For the keys of spilled inputs, see `journal/bugs/engine/spilled-input-keys.md`.

**Tests.** `StepDeclarations.SizeIsIndependentOfTheIterationCount`. `StepDeclarations.SizeIsBoundedWithIrregularTags` is expected to fail.
