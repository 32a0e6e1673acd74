# A `stop` that reached only an isolated node made the job script kill the running majority

**Found by** a model tester of the fix of tops-1, which caused it. The job had acknowledged step 2640 and archived step 2500.

**Cause.** A node that stops without a quorum writes `ended` once no other node is stopping. Only SIGTERM and SIGINT were exempt
as requests that may reach one node alone.

**First attempt.** A client's stop became exempt too. SIGUSR1 by hand still lost the steps, and after `nudge stop` a paused job with
a dead host or a frozen task stayed until its time limit. The kind of request does not tell which nodes have received it.

**Fix.** No request is exempt. Instead there are two checks.
- Nodes that are not stopping have heartbeat files too: 7 members of a running cluster, and every paused node. A stopped node that
  sees one change exits without `ended`. The event loop drives these updates, so a hung node does not hold the job.
- `ended` says whether the cluster has completed the archive. If not, the script sends SIGUSR1 to the remaining tasks, and cancels them
  only after 30 s without a heartbeat of a running or stopping node. This covers nodes that were frozen, or whose mount hung.

The cost is a read of a shared file every 2 s by each of those nodes. A paused task now also takes 20 s longer to exit after SIGTERM.
A heartbeat includes the file's modification time, because on a full file system its content stays empty.

**Later change.** [A missing heartbeat no longer suffices](live-nodes-without-heartbeat.md) to cancel a node.

**Rejected.** The second check alone. The epilog's own requeue would still kill a running majority.

**Tests.** These fail without the fix: `test_stop_of_an_isolated_node_does_not_end_the_job[signal]`,
`test_script_lets_the_remaining_nodes_archive` and `test_client_stop_of_a_paused_job_requeues_it_after_the_last_heartbeat`.
They ran with Slurm 22.05 only.
