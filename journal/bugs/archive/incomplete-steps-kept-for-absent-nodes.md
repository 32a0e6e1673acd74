# After 3 lost disks, a stop fails for steps that nobody asked to archive

- **Found by:** a model tester, with random losses and `recover`. The same sequence failed again, on real processes.
- **Symptom:** A run of 4 nodes with `--archive`, `--keep-every 6` and `--commit-interval 3` lost 3 disks at step 57, and continued after `recover`. It kept warning
  "cannot archive step 45", and at a later `stop` all nodes exited with 1 after 93 s. The archive had every multiple of 6, and the step of the stop.
- **Cause:** A resume with absent nodes keeps up to 8 saved commits, since those nodes may have been stopped at any of them (`list_possible_end_steps`). The run computes
  only the steps after the newest complete one again. So the earlier ones stay incomplete, and the archiver treats them like any kept step that has lost all copies.
- **Open.** No fix was built. The log does not record that a step is kept only as a precaution, so the archiver cannot give up on just those. Keeping none after
  `recover` would drop the step at which a late survivor was stopped, and would not cover 3 lost disks in a cluster that still has a quorum.
  `prune` ends the retries.
- **Test:** `test_stop_after_recover_needs_no_step_that_was_never_to_be_archived`, expected to fail. It is not strict, because it depends on where the copies are.
