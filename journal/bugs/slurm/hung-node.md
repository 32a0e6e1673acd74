# A hung node held a paused Slurm job until its time limit

**Found by** the author of [the monitor step](live-nodes-without-heartbeat.md), as its cost. Reproduced with 3 tasks: one was
killed, and the event loop of another blocked on a full stderr pipe. The job was still running 170 s after SIGUSR1.

**Cause.** The monitor counted every process that was not suspended as a live node.

**Fix.** It also reads the context switch counts of the node's main thread, which runs the event loop and supervises the archive's
retries. After 300 s without a change, the node counts as suspended. The timed waits of that thread take at most 60 s.
The same job was requeued 339 s after the signal. In a second job, 3 nodes without heartbeats retried a failing archive for
360 s, were not cancelled, and completed it.

**Cost.** Once another node has reported the end, a node that has been blocked for 5 minutes is cancelled, although it might
continue later. Steps that only its disk could complete are then not archived.

**Rejected.** A heartbeat file in the data directory: a live node with a read-only disk would count as hung. Ignoring involuntary
switches: a polling event loop may have no others.

**Open.** A main thread in an endless loop still counts as live. By the code, a node that hangs after its stop also holds the job,
since another thread continues its heartbeat. That case was not run.

**Tests.** `test_node_with_a_blocked_main_thread_is_hung` fails without the fix. It calls the script's functions with an advanced
clock. The jobs above ran once, with Slurm 22.05. `test_node_in_an_endless_loop_is_hung` is expected to fail.
