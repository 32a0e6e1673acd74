# A slow archive was probed for ever, and never got the last step

**Found by** a model developer, in the simulator, with reads of 1 s and syncs of 10 s.

**Cause.** The end of the run starts a probe while the timer for the next one is pending. The timer expired during the probe, so another probe followed at once,
again with a pending timer. If a probe took over 5 s, no other job ran. None failed either, so no deadline applied.

**Fix.** A probe cancels the timer.

**Test.** `Archive.SlowProbesAndAuditsDoNotPreventTheExit` fails without the fix.
