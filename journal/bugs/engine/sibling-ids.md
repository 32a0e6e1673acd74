# One id spawned twice by one patch hung the run

**Found by** a model tester of execution. The run hung with `--commit-interval 4`, or blamed a nondeterministic task.

**Cause.** Both children got the same token, so the engine dropped the second as a repetition. The step never became
complete, and ids are validated only in complete steps.

**Fix.** `take_step_end` refuses equal ids among the spawned patches, with the error that `reference` already gave.
Equal ids from different parents have different tokens, and were already named.

**Test.** `test_siblings_with_one_id_are_named` fails at 48feb99 with an interval of 4. The original reproduction
passes.
