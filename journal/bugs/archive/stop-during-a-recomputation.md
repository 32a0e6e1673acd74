# A stop during a recomputation idled for 90 s and then failed

**Found by** a model auditor, in 12 of 12 runs with an archive.

**Cause.** The stop halted the workers, and the archiver then waited for the step that they had been computing.

| option | verdict |
|---|---|
| Delay the stop in the log | Signals, `stop` and `--max-pause` would each have to wait, and `stop` has a timeout. |
| Archive the last verified step, and exit with 75 | On diskless hosts the next job would commit steps again that clients have seen, and no error would say so. |
| **Chosen:** the workers go on until the recomputation ends | The log accepts checkpoints after the end, and the archiver retries already. It now waits until its deadline. |

In the auditor's scenario, 4 of 4 stops during the recomputation took 13 to 24 s on a loaded machine, archived the last step and exited with 75.

**Open.** A stop during the pause before it exits with 1 after 90 s, and names the lost records: the log accepts no rewind after the end. Accepting one changes how
log entries are applied, and restarts every node of an invocation that has ended. That was not tried.
`StopDuringThePauseBeforeItArchivesTheLastStep` is expected to fail.

**Test.** `RecomputationTest.StopCompletesItSoThatTheLastStepIsArchived`.
