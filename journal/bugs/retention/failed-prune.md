# A `prune` that had failed deleted the steps later

**Found by** a model tester of clients' records. It exited with 1 on a paused run, and took effect when the missing node
returned. `stop`, `drain` and `remove-consumer` did the same.

**Cause.** The node kept the command in its `RequestQueue` without a deadline.

**Fix.** A node forwards a client command once, bound to its epoch, and refuses it while the log is unavailable. The
client repeats it. If a node has accepted the command and the effect is not seen, the exit code is 75 and the error says
that the outcome is unknown.

**Test.** `test_commands_refused_by_a_paused_run_have_no_later_effect`.
