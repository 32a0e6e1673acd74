# The promise audit on real processes

**Problem.** The simulator cannot show what real sockets, signals, threads and files do. The audit has to see only what
a user sees, and needs silent partitions between chosen nodes.

**Partitions.** A proxy on loopback was rejected: its kernel acknowledges everything, so the transport's timeouts would
never be tested. Each node runs in its own network namespace on a bridge. A direction is cut with a permanent neighbour
entry that names an unused MAC address. That drops packets without an error at the sender, and needs neither a firewall
nor root. Each namespace is held by a process that reads the test's pipe, so a killed test leaves none behind.

**Copies at the time of the acknowledgement.** Repair would hide a commit that came too early. So some tests kill or
cut off most nodes at an arbitrary moment, and count the copies of every acknowledged step before anything can repair.

**Results.** The directed faults and 42 seeds of the random schedule, 10 faults each, broke no promise. The audit found
two weaknesses:

- With one link cut, the evicted node was admitted again within 0.14 s, three times, and stalled the run for 10 to 26 s
  each time: 4 steps in 44 s. A node is now readmitted only once it has reached that peer.
- The error for a crashed task said "kernel 11", because a signal handler cannot allocate a name. The crashed worker now
  waits for a second while the event loop, which is still alive, names the task and tells the coordinator.

**Recovery time.** `benchmarks/recovery_time.py --fault-step 6`, `campaign.toml` on 24 pinned nodes, quiet machine, with
a commit gap of about 0.77 s before the fault:

| fault | added to the longest gap, three runs | re-executed, share of one step |
|---|---|---|
| kill 1 node | 0.38, 0.38, 0.43 s | at most 0.05 |
| kill the coordinator and another node | 0.23, 0.42, 0.45 s | at most 0.09 |
| pause 1 node | 1.00, 1.03, 1.20 s | at most 0.06 |
| pause the coordinator | 0.77, 1.03, 1.48 s | at most 0.05 |

One node holds 0.04 of a step. The figures include the growth of the load between steps 6 and 10.
