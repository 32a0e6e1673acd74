# One pass of `archive` left the last step out if the non-voters came first

**Found by** a model tester, with random kills of 3 to 12 nodes followed by one `archive` per directory: 3 of 74 seeds.

**Symptom.** All nodes are killed, and `archive` runs once on each directory, as the monitors do when Slurm ends a job. The nodes that are no voters exit with 0, the voters with 75, and the archive
lacks the last acknowledged step. A second pass completes it, which is why the test of [the former fix](lagging-directory-contributes-nothing.md) passed.

**Cause.** A non-voter that runs before any voter has written its stop record knows only its own log, which lags by up to a second. `StoppedArchiver` drew two wrong conclusions from that log.

| the log ends | conclusion | fix |
|---|---|---|
| before the archive's newest step | The run has left this disk, so no job is needed. | The node still contributes its records of the steps after the archive's newest. A disk that the run has left has none. |
| before the first commit and the claim of the archive | There is nothing to archive. | A directory that does not know the last step always looks at the archive. |

**Cost.** `archive` on such a directory lists its segments once more. If the run was killed before it had claimed the archive, a non-voter now warns of the missing `run.identity`.

**Test.** `test_one_pass_suffices_if_the_non_voters_come_first` failed in both cases, in 3 of 3 runs.
