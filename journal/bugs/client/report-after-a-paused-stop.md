# `watch --report` exited with 1 after the stop of a paused run

**Found by** a model tester. The watch had all steps, and failed with `--report needs a cluster that is running until the end of the watch`.

**Cause.** Nodes sent their totals only with the last reply of a run that has logged its end. A paused run cannot log it.

**Fix.** A node that announces its exit while paused sends its totals too, and the watch keeps them until its end.

**Test.** `test_watch_writes_its_report_after_the_stop_of_a_paused_run` failed without the fix, with `--connect` and with `--data-dir`.
