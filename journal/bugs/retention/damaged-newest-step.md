# `prune` kept only a damaged step

**Found by** a model tester of recovery tools. With one flipped bit in the newest manifest, it deleted every intact
archived step.

**Cause.** The newest step was taken from the file names.

**Fix.** `prune` first verifies the archive's newest step, and that of a whole stopped cluster. The coordinator refuses
a rule until the census has found the newest step complete.

**Test.** `test_damaged_newest_archived_step_prevents_deletion`, `test_lost_newest_step_on_nodes_prevents_deletion`.
