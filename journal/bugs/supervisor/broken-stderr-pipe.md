# A broken stderr pipe killed every node

**Found by** a model tester of the transport. After the reader of stderr had ended, the loss of one node ended all with SIGPIPE.

**Cause.** SIGPIPE had its default action, and each node prints a status line when a peer is lost.

**Fix.** `node` and `run` catch SIGPIPE, and no write to stderr throws (see clients-11). `run` exits with 1 if stdout has no reader. The other
commands still end by SIGPIPE, as a pipeline expects.

**Left alone.** A reader that stays but does not read blocks the node once the pipe is full. Its peers evict it like a paused node.

**Test.** `test_nodes_outlive_the_reader_of_their_stderr` fails without the fix. The original reproduction passes.
