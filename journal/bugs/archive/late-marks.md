# A resume dropped the step of a paused stop if the stopped nodes joined late

**Found by** reading the design; a model tester reproduced it.

**Symptom.** The step that `status` had shown at the pause was deleted, and a later one was archived.

**Cause.** Only the stopped nodes had marked it. Without them the resume kept just its own first step. The fault campaign excused the case.

**Fix.** The resume keeps every saved step that an absent node may have marked. See [kept steps](../../kept-steps.md).

**Tests.** `fault_campaign --paused-stop`, which no longer has the exception.

**Cost.** Up to 8 more archived steps at a resume after a crash with absent nodes.
