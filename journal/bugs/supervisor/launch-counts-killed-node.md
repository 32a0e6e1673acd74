# `nudge-launch` counted a killed node as started

**Found by** a model tester of the operator's tools: "Started 5 of 5" and exit code 0, although a node was killed during the launch.

**Cause.** After the first second, the script took an exited node for failed only if its log had an `error:` line. A signal leaves none.

**Fix.** A shell waits for the node and stores its exit code. A node that has exited counts as started only with code 0.

**Test.** `test_launch_reports_a_killed_node` fails without the fix.
