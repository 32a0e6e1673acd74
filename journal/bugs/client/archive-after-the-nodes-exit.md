# With `--connect`, a consumer does not find the archive after the nodes have exited

**Found by** a model tester of the clients. A consumer analyzed one step for over 10 s near the end of a run, so the
nodes exited. Every remaining step was in the archive, under the same path. `watch` and Python's `watch_steps` waited
for their timeout, by default 600 s, and failed. The manual says that a client then finds the archive by itself. With
`--data-dir` it passes.

**Cause.** `Cluster` learns the archive's path from each status reply, and keeps it neither in memory nor in the client
cache. Without directories, `poll_without_nodes` reads nothing, and `read_step_from_any_source` looks for the archive in
an empty reply.

**Fix.** `Cluster` and the client cache keep the archive's path. While no node answers, the archive serves as the directory,
if it shows an end that cannot be that of a former invocation: at the final step, or after the step that the client has
seen. Using any archive was rejected, because an unreachable run would look finished, and `series` would be short.

**Cost.** While no node answers, such a client reads the archive's metadata, and so waits if that file system hangs.

**Test.** `test_consumer_finds_the_archive_after_the_nodes_have_exited` and
`test_python_consumer_reads_its_steps_from_the_archive`.
