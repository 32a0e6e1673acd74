# `verify` reported damage after SIGKILL

**Found by** a model tester of the operator's tools: "step 57: 1 copies on nodes, expected 3" in 3 of 20 killed runs.

**Cause.** The last commits were in the logs of only some voters, and so had never been acknowledged. `verify` and the offline
`min_copies` counted their copies like those of any other commit.

**Fix.** A commit lacks no copy if no commit file reaches it, and the directories have an intact log of every voter. If one of
these logs lacks it, it was not acknowledged. Its records are still counted. With a log missing or damaged, nothing changes.

**Test.** `test_unacknowledged_commit_in_one_log_is_no_damage`.

## The tester's other observations

| observation | verdict |
|---|---|
| `nudge-launch` gave the archive mode 0700. | Fixed: the node runs under the login's umask, inside its private directory. `test_archive_follows_the_login_umask`. |
| `prune --dry-run` failed on read-only directories. | Fixed: it takes no lock, which wrote `endpoints.json`. `test_dry_run_of_prune_writes_no_file`. |
| A wire version mismatch advised checking `--secret-file`. | Fixed: only a failed authentication does. `test_wire_version_mismatch_does_not_name_the_secret`. |
| After a smaller `--keep-every` and SIGKILL, `verify` calls newly kept earlier steps missing from the archive. | Unchanged, judged from the code. The archive does lack those kept steps, and they are not called lost. `stored_step` does not tell them from deleted manifests, which must fail. |
| A second `nudge-launch` lists running nodes as "did not start", and exits with 1. | Intended: each line adds "a node is already running", and the new options and bundle were not applied. |
| Of 4 concurrent `drain`s of 5 nodes, 2 exit with 75 after 30 s. | Unchanged, judged from the code. The coordinator sends no refusal, so the client cannot know the outcome. Repeating the command, as advised, gives the reason. |
| After concurrent drains, a restart of only the drained nodes called one log "Empty, damaged or inconsistent". | Not reproduced in one attempt with 6 nodes: the pause named the 3 remaining voters. The cause was not examined. |
