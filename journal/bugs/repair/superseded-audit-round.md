# `min_failure_domains` was 3 in a cluster of one failure domain

**Symptom.** `fault_campaign --archive --replay 71004062`: the status checker found a step in 1 failure domain while the root reported 3.

**Cause.** The audit before the first commit finds no segment, and reports 3. The root lowers that by the counts of the commits since, until an audit covers
them. A round during which another one is requested keeps the former result, but it forgot those commits all the same. Failing disks request many rounds.

**Fix.** `Auditor::finish_round` forgets them only if it adopts the round's result. The first guess, a default count for segments without an available copy,
did not fit: the step's copies were all available.

**Test.** `superseded_audit_round` replays the seed.
