# A stop during a recomputation idled for 90 s and then failed

**Found by** a model auditor, in 12 of 12 runs with an archive.

**Cause.** The stop halted the workers, and the archiver then waited for the step that they had been computing.

| option | verdict |
|---|---|
| Delay the stop in the log | Signals, `stop` and `--max-pause` would each have to wait, and `stop` has a timeout. |
| Archive the last verified step, and exit with 75 | On diskless hosts the next job would commit steps again that clients have seen, and no error would say so. |
| **Chosen:** the workers go on until the recomputation ends | The log accepts checkpoints after the end, and the archiver retries already. It now waits until its deadline. |

In the auditor's scenario, 4 of 4 stops during the recomputation took 13 to 24 s on a loaded machine, archived the last step and exited with 75.

**A stop during the pause before it** still exited with 1 after 90 s, because the log accepted no rewind after the end. It now accepts one after a stop. The restarted members keep the
outcome when they start the log again, so they compute only what the archive needs. A resume clears it as before.

| option | verdict |
|---|---|
| Defer the stop until the rewind | Stored logs would replay differently, and the search can wait for an archive without a limit. |
| Clear the outcome, and repeat the stop after the restart | Only the node that got the signal or the command knows of it, and that node may die. |

The stop does not shorten `--recompute-after`, since the lost nodes may still return. With a value far above the default of 60 s, the archiver gives up first.

**Tests.** `RecomputationTest.StopCompletesItSoThatTheLastStepIsArchived`, `StopDuringThePauseBeforeItArchivesTheLastStep` and
`test_stop_before_a_recomputation_archives_the_last_step`.
