# A new coordinator denied acknowledged steps

**Found by** a model tester, in the [promise audit](../../promise-audit.md). After a partition of 13 nodes, the new coordinator showed `running` at
step 476, although a client had seen step 480 three seconds earlier.

**How it showed.** With the old coordinator's packets dropped just before its acknowledgements, a client had seen 8 steps more than the other nodes knew.

| cluster | wrong answer | for how long |
|---|---|---|
| 5 nodes | `status` showed `running` at the older step, and `export` said that the acknowledged one "is not committed". | Until the old coordinator was replaced as a voter. |
| 3 nodes | `list-steps` omitted the 8 steps and exited with 0. `series` has the same source. | For the whole pause. |

**Cause.** A node counted as current once it had a coordinator, and was as far as that one. But a new coordinator has the acknowledged
entries only in its log. It learns that they are acknowledged when an entry of its own term is, which needs all voters.

**Fix.** Until then the status has `is_coordinator_new`, and is not `running`. A paused run may never get there. So `list-steps` and `series` then ask for
the coordinator's log, and say that the nodes may be stale if it has a later commit. Earlier steps can still be read.

**Not chosen.** A paused run could name no coordinator in that state. But `stop` and the start of a consumer depend on that name, and both are right as they are.
Listing the logged steps would report some that were never acknowledged, and that the nodes do not serve.

**Cost.** One byte in a status, in wire version 12. After an election, nodes show `recovering` until the first acknowledgement; no step commits before that anyway.
A remote `list-steps` now fails in some pauses that follow the loss of the coordinator, also if the later commit was never acknowledged. With `--data-dir`
it reads the directories instead.

**Tests.** `tests/test_new_coordinator.py`. Both tests failed before the fix.

The former coordinator had [the same bug](isolated-coordinator-denies-a-step.md).
