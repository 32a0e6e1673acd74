# After `prune`, a lost output of release 0.2 counts as pruned

**Found by** a model tester, on real processes.

**Symptom.** `prune` spared the `keep_step` outputs in an archive that several jobs of release 0.2 had written. When one
of them then lost its directory or its manifest, `verify` exited with 0, and `export` said that retention had dropped the
step. Without the `prune`, both name the loss.

**Cause.** The manifests of that release do not list the marked steps. `add_archived_marks` finds them again at each
read, but only among the steps that have a directory and an intact manifest. So the rule covers a spared step as soon as
it is lost.

**Fix.** None yet. The manifests of pruned steps stay, so their marks could be read too, or `prune` could record the
steps that it has spared.

**Test.** `test_lost_output_of_an_earlier_release_is_reported`.
