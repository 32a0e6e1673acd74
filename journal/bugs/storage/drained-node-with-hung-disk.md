# A drained node whose disk hung never exited

**Found by** a model tester of membership. `drain` succeeded, but the node kept its port and ignored SIGTERM.

**Cause.** It waited for a flush of its commit history without a timeout.

**Fix.** It exits after the sync timeout of 3 s at the latest. The other members have the commits by then.

**Test.** `HungVoterDisk.DrainedNodeExits`.
