# `watch --consumer --from` did not rewind a pending position

**Found by** a model developer, from a tester's lead. With blocked syncs, a watch from step 1 got that step while its predecessor's position 1 was in the log.
The position then took effect, so that retention could drop the step during the callback.

**Cause.** The rewind was repeated until the status showed a position before the first step. The status has only applied positions, so it showed one at once, and no
rewind was sent.

**Fix.** A watch waits until such a position is applied, and then rewinds it.

**Rejected.** To send the rewind at once and look for it in the head of the log: the former position would still be applied first.

**Cost.** That watch fails after 30 s if the run stays paused, as any other rewind does.

**Test.** `test_rewind_overrides_a_pending_position`.
