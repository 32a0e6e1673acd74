# `--from` refused an unchanged program whose last initial patch had merged

**Found by** a model tester of the core: "this input has 8, and the source has fewer".

**Cause.** The number of initial patches was inferred from the tokens. A patch into which all later ones have merged has the token of a last patch.

**Fix.** The run's identity has the number, and `--from` compares it. For an older source, the tokens count as a proof of fewer patches only if the configuration
has changed too, and its first commit does not have the new number of patches.

**Cost.** An older source is accepted if only the code has raised the number. The run then continues with the source's patches.

**Tests.** `test_unchanged_program_continues_with_the_digests_of_the_reference` with `merged_last_patch`, `test_another_initial_patch_count_is_refused_also_after_a_merge`.
