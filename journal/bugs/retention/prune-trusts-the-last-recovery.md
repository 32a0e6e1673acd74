# `prune` on a running cluster deleted the last intact step

**Found by** a model developer, by reading the code, and then repeated on real nodes.

**Symptom.** All copies of the newest step 6 were overwritten after the nodes had recovered from it. `prune --keep-last 1` exited with 0, and deleted the intact steps 1 to 5.
A run that is paused on full disks, where `prune` is the remedy, keeps one newest step for any length of time.

**Cause.** The coordinator accepts a rule once the epoch's recovery is complete, and nothing read the step after that.

| option | verdict |
|---|---|
| Use `min_copies` | It is as old as the last scrubbing pass, up to an hour. |
| The holders verify the step on request | Faster for a large state, but a new protocol for a rare command. |
| **Chosen:** the command reads the step, as `export` does | It also checks the digest, as `prune` does on stopped directories. |

If retention drops the step during the read, the command goes on: the nodes have then stored later steps, and otherwise it could never finish on a fast run.

**Cost.** `prune` transfers one step to its host, also with `--dry-run`.

**Test.** `test_running_cluster_keeps_older_steps_if_its_newest_is_damaged` failed without the fix.
