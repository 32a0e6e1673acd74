# `stop` sends its command only to dead nodes

**Found by** a model tester of the operator's tools, with random sequences of operations. The second and the fourth of 4
nodes were killed, and `stop` followed within a second. It exited with 75 after 30 s, and the two paused nodes were
still running 100 s later. With `--connect` or `--data-dir` that happened in every attempt. If the third and the fourth
were killed instead, the nodes exited within seconds.

**Cause.** Each round of `request_stop` advances the address list twice: `send_command` after a dead node, and
`poll_commits` after a paused one. If live and dead addresses alternate, every poll goes to a live node and every
command to a dead one. `request_stop` calls `stop_paused_nodes` only after a refused command, so it never does. Only the
first command reaches a live node, and it has no effect if the run is not yet paused.

**Fix.** `request_stop` asks all nodes for their status after an unanswered command too, and not only after a refused one.

**Test.** `test_stop_reaches_live_nodes_that_alternate_with_dead_ones`.
