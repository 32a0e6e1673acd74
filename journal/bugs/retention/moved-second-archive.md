# The loss of a step went unreported after a second archive was moved

**Found by** a model tester of storage. `run` exited with 0.

**Cause.** Steps that were released to a former `--archive` need not be in a directory that replaced it. Every change of the path
raised that bound, also a move of the replacement itself.

**Fix.** `run.identity` records the bound when the directory is claimed, and the root logs it from there.

**Test.** `test_copy_finishes_with_its_own_archive`.
