# An archive without a step was ignored at the start, but not later

**Found by** a model tester.

**Symptom.** If the first job archived no step, the next was refused as another run once the source of `--from` had advanced, or on another number of
nodes. `status` called that archive "no archive".

**Cause.** The start looked only at manifests, and the validator also at `run.identity`.

**Fix.** The default `--from-step` and the default scale come from `run.identity`. Readers say that the archive has no step yet.

**Tests.** `test_next_job_repeats_the_start_of_one_without_an_archived_step`.

**Cost.** None.
