# `nudge-launch` reported success for a refused start

**Found by** a model tester of the operator's tools. With an `--archive` that no node could create, it printed "Started 3 of 3"
and exited with 0.

**Cause.** The fix of identity-1 moved that check from each node's start to the founding, and the script looked only after 1 s.

**Fix.** After all nodes have started, a second connection waits until each is running or has exited, for a minute in all.
Waiting in the first connection would deadlock with more hosts than `--parallel`.

**Test.** `test_launch_reports_a_refusal_at_the_founding` fails without the fix.
