# `run` never exited after a stop signal during its start

**Found by** a model tester of the clients, once in about 70 random sequences of stops and resumes on a loaded machine. `run` got SIGTERM
just after it had started 5 nodes. Four died of the forwarded signal. The fifth started, stayed paused, and `run` waited for it for good.

**Cause.** Between `fork` and `execv` a child has the signal handlers of `run`, which only count a stop signal. The signal is forwarded once.
Twelve further starts on one core did not repeat it, so the test delays `execv`.

**Fix.** `spawn_process` blocks signals around the `fork`, and the child restores the default action of the stop signals before it unblocks
them. The watchdog of `node --restart` already forks with them blocked.

**Test.** `test_stop_signal_reaches_a_node_between_its_fork_and_exec`.
