# One failing mount ended every node

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Before the first archived step, an error on 1 of 7 mounts made all nodes exit with 1.
- **Cause:** `check_start_sources` refused for the error of any node, unless another saw an archived step. With `--from`, the overlap check also threw on that node.
- **Fix:** A start is refused only if half of the mounts have an error. A node that cannot read the archive yields the root to one that can. The test that expected a refusal for 1 of 3 mounts contradicted docs/operations/archive.md, and now has 2.
- **Test:** `test_two_bad_mounts_do_not_prevent_the_first_archived_step` in `tests/test_start_sources.py`.
