# `series` showed results that did not exist, and lost columns

**Found by** a model tester.

| symptom | cause | fix |
|---|---|---|
| 0 in the steps in which a conditional kernel had not run | The end of the step stored the operator's identity. | A patch without an accepted contribution contributes no elements, so the result is empty, and shown as `nan`. |
| `--name mass` failed for a range without a result | Only a result showed that a reduction is persistent. | The configuration has `amr.reduction.N.stored_size`. Runs of release 0.2 lack it, and keep the former rule. |
| Python dropped the scalar `B` beside `B[0]` and `B[1]`, and a reduction `B` repeated their columns | Names were compared before the indices were added. | The CSV keeps such columns apart, and Python does not join columns whose stem is a column. |

A reduction with a `lag` still stores the identity. A later step awaits that result, and an empty one would give it the `initial_value` instead, which would change valid programs.

**Tests.** The first three of `tests/test_result_names.py`.
