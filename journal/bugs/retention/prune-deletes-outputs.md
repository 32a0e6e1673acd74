# `prune` deleted the outputs of `keep_step`

**Found by** a model tester.

**Symptom.** Without any option, `prune` deleted the only copy of each output but the last.

**Cause.** A rule had only `--keep-last` and `--keep-every`, and overrode the marks.

**Fix.** A rule spares the marked steps unless `--delete-outputs` is given. See [kept steps](../../kept-steps.md).

A model tester found that a lost output then counted as pruned in an archive of release 0.2, whose marks I had read only from existing steps. Its readers now
take them from all manifests (`test_lost_output_of_an_earlier_release_is_reported`).

**Tests.** `test_prune_deletes_outputs_on_the_nodes_only_on_request`, `test_prune_keeps_the_archived_outputs_of_all_jobs`, `fault_campaign
--kept-steps`.

**Cost.** `prune` reads the manifest of each archived step that it is about to delete. Rule names have a new suffix, and manifests repeat the marks.
