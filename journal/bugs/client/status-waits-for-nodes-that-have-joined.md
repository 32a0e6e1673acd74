# A resume reported "0 of 3 have joined" while it committed

**Found by** a model tester of batch jobs. Reproduced in the simulator, at the founding and at each resume.

**Cause.** A new coordinator announces that it waits for nodes, and renews its announcement on the next tick, up to 0.5 s later.
Nodes repeated that reason although they already had the first epoch.

**Fix.** A node that has an epoch of the coordinator's generation reports the usual reason of a recovery.

**Left.** The state is still `recovering` until that tick, or `paused` if the coordinator had announced a pause. An earlier announcement
would change the timing of every start, and was not tried.

**Test.** `RestartTest.MemberOfTheFirstEpochReportsNoWaitForNodes` fails without the fix.
