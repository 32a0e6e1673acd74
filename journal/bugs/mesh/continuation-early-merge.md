# `--from` refused an older source whose last patches had merged before its first commit

**Found by** a model tester. It was left by the [first fix](continuation-merged-last-patch.md).

**Cause.** A source of 48feb99 or earlier does not record its initial patch count. After such a merge, its tokens and commits
have the form of a run with fewer initial patches.

**Fix.** Before it refuses, `--from` computes the steps up to the source's first commit with the new program, and accepts the
source if the patch counts agree. It does so only for up to 1 GiB of patches and 60 s of task time. Accepting every such source
would miss a raised patch count.

**Open.** A source beyond those limits is still refused, and so is a new input that omits the merge.

**Tests.** `test_older_source_continues_after_a_merge` failed in 3 cases without the fix, on archives that 48feb99 wrote.
`test_older_source_refuses_another_initial_patch_count` checks the refusal. `test_older_source_continues_without_its_early_merge`
is expected to fail.
