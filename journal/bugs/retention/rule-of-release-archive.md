# `prune` took the unknown `--keep-every` of a 0.1 archive for 0

**Found by** a model tester of the operator's tools. `prune --archive A --keep-last 2` deleted all periodic steps.

**Cause.** Manifests of version 1 store no settings, and the default replaced the missing value.

**Fix.** An archive without a stored rule needs both options.

**Test.** `test_archive_without_a_stored_rule_needs_both_options`.
