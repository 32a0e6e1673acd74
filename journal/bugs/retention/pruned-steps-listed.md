# `list-steps` listed pruned steps as archived

**Found by** a model tester of the operator's tools, and by two of the clients. `export` failed for listed steps.

**Cause.** The list was that of the manifests, which `prune` keeps.

**Fix.** It is filtered by the archive's rules.

**Test.** `test_list_steps_omits_pruned_archived_steps`.
