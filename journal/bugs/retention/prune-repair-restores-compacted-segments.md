# Repair restored the segments that `prune` had compacted

- **Found by:** a stricter test of an adopted prune rule, which failed by chance under load.
- **Symptom:** After one node paused for 0.5 to 2.2 s, a segment with pruned steps was still on the disks 40 s later, in 7 of 47 runs. No kept step was seen to lose a copy.
- **Cause:** A node compacted a segment, and repair copied it back from a holder whose pass came later. The passes then alternated at doubling intervals.
- **Fix:** A node that is ordered to copy a segment that it can compact starts a pass instead. It copies the segment only after a compaction of it has failed. Cost: after a prune, the repair of such a segment waits for its compaction.
- **Failed attempt:** A simulated pause did not reproduce the bug.
- **Test:** the cases with a pause of `test_rule_of_one_stopped_directory_reaches_all_nodes` in `tests/test_prune_safety.py`. Without the fix they fail by chance.
