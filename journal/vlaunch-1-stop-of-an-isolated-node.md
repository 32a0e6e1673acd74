# A `stop` that reached only an isolated node made the job script kill the running majority

**Found by** a model tester of the fix of tops-1, which caused it. The job had acknowledged step 2640 and archived step 2500.

**Cause.** A node that stops without a quorum writes `ended` once no other node is stopping. Only SIGTERM and SIGINT were exempt
as requests that may reach one node alone.

**Fix.** A client's stop is exempt too. The cost: after `nudge stop` of a paused job with a dead host or a frozen task, the job
stays until `scancel` or its time limit.

**Still open.** SIGUSR1 that is sent by hand to an isolated node alone has the same effect, because the node takes it for Slurm's
signal to all tasks. No fix was tried. The script could signal the remaining tasks and wait for their archive before it cancels them.

**Test.** `test_stop_of_an_isolated_node_does_not_end_the_job`: `client` fails without the fix, and `signal` is expected to fail.
