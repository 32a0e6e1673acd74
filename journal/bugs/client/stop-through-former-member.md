# `stop --data-dir` exited with 0 after it had reached only a former member

**Found by** a model tester of the fixes to the clients.

**Cause.** The remaining nodes were counted among that node's stale voters, and the majority among the directories' current ones.

**Fix.** The directories count only if the answering node knows all of their voters.

**Test.** `test_stop_through_directories_is_unknown_if_only_a_former_member_answers`.
