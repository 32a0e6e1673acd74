# `--from` refused an unchanged program whose last initial patch had merged

**Found by** a model tester of the core: "this input has 8, and the source has fewer".

**Cause.** The number of initial patches was inferred from the tokens. A patch into which all later ones have merged has the token of a last patch.

**Fix.** The run's identity has the number, and `--from` compares it. For an older source, such a token is taken for a merge if the first commit has the new number
of patches. It is also if the configuration is the same, unless step 1 already has the smaller number.

**Failed attempt.** An equal configuration alone sufficed at first. A second model tester raised the number in the code, and the mistake went unnoticed.

**Left.** An older source does not record what step 1 has merged or spawned. See [early merges](continuation-early-merge.md).

**Tests.** `test_unchanged_program_continues_with_the_digests_of_the_reference` with `merged_last_patch`, `test_another_initial_patch_count_is_refused_also_after_a_merge`.
