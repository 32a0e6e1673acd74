# With a source on each host, a node without `--from` failed the run before its first commit

**Found by** a model tester of the operator's tools, as a lead. Reproduced for a resume and for a replacement host.

**Cause.** The run records only its founder's `--from`, and every node without the option opened that path.

**Fix.** Each node stores its own `--from` in its data directory. A node without one offers no records if the founder's path holds no
run on its host. If patches are missing then, the run pauses and names the source.

**Test.** Both cases of `test_resume_without_from_uses_each_nodes_source` fail without the fix.
