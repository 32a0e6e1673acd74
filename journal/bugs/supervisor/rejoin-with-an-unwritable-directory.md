# A node with a briefly unwritable directory exited instead of rejoining

**Found by** a model tester of the fix that discards retained messages on a failed disk. A peer died, the node restarted, and it exited with "cannot open the log file".
The run stayed paused after the disk worked again. That fix made such restarts likely, but an eviction had the same effect before.

**Cause.** Each incarnation opens `node.log` anew, and a failure ended the process.

**Fix.** Between two incarnations, the node waits until it can open that file, or until it is stopped.

**Undone under `run`.** A second model tester showed that a node that still waits at the end makes `run` fail, and kill the nodes that are retrying the archive.
That is worse than the exit, so only `node` waits. [Two gaps of that wait](rejoin-with-a-writable-log-file.md) were fixed later.

**Cost.** With a disk that has failed for good, the process stays until a signal or its `--wall-time`. Under Slurm it exits after 10 minutes.

**Test.** `test_evicted_node_rejoins_once_its_directory_is_writable`.
