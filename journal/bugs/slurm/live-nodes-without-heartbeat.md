# A Slurm job killed live nodes that could not write the campaign directory

**Found by** the author of [the heartbeat checks](stop-of-an-isolated-node.md), as their limit. After one node had stopped
alone, the others were cancelled about 50 s into an outage, while they were retrying the archive. Their unarchived steps were lost.

**Cause.** A missing heartbeat counted as proof that a node was dead or frozen. Without the script's host, the epilog requeued at once.

**Fix.** Unless the archive is complete, a job ends only after each of its hosts has confirmed that it has no live node. A job step,
`monitor`, reads each host's process table, and answers a new query directory only if the nodes are dead or suspended. An outage thus
delays the end. The monitors also replace a script whose host is down. The epilog requeues only after a complete archive.

**Cost.** A shell loop on each host, which reads `/proc` every 2 s. A paused job with a frozen task ends 10 s later, and one with a failed
host only after Slurm has marked it as down. A [hung node](hung-node.md) held a paused job until the time limit.

**Rejected.**
- Always waiting for the archive deadline. It equals the margin of the signal, so no paused job with a frozen task would be requeued.
- Asking the nodes over the network. The stopped node may be isolated, and a node that archives from its disk has closed its port.

**Failed.** The first version cancelled the nodes in the second in which they had completed the archive. They now get the usual 30 s.

**Tests.** `test_script_waits_for_live_nodes_without_a_heartbeat` and `test_job_without_its_script_keeps_a_live_node_without_a_heartbeat`
fail without the fix. They ran with Slurm 22.05 only, on hosts that share one process table.
