# The commands that users wait for

## Clients pull

A client asks one node for the commits from a step on, and the node holds the request until it has one, or for 0.5 s. The
client owns the position, so failover is "ask another node for the same step", and order needs no protocol. A stalled
client costs a node one map entry. Pushing would have needed a window and a resend buffer per client.

An open session keeps the node from exiting at the end of the run, so that the client gets the last step. `stop` first
polled the status without a session. As `run` tells its nodes to exit as soon as it has the last step, `stop` could have
missed the outcome, so it now opens one too.

## Finding a local cluster

`cluster.json` outlives its run, and its ports may then belong to anything. Clients therefore read `endpoints.json`, and
only while its writer holds a lock on it. It is an open file description lock, because `flock` can be tested only by
taking it, which would make a node that starts at that moment fail. `run` keeps each node's port bound without
listening, so a killed node can always be started again on it.

## Timings

Seconds, one run each, on a 32-core host at a load average near 27, from the page cache. The small and the large input
differ by a factor of about 10.

| command | small | large | input |
|---|---|---|---|
| `run`, 1 step from nothing | 0.71 | 0.77, 0.85 | 3 nodes; 24 and 100 nodes |
| `run`, resume and 1 step | 0.12 | 0.29, 0.49 | the same |
| `run`, resume | 0.40 | 2.56 | 2,000 and 20,000 saved steps, 0.1 and 1 GB |
| `watch`, stopped | 0.03 | 0.08 | the same |
| `status`, stopped | 0.08 | 0.63 | the same |
| `verify` | 0.69 | 6.39 | the same |
| `export`, stopped | 0.09 | 0.63 | 3 steps of 11 and 110 MB |
| `status`, stopped | 0.14 | 1.35 | the same |
| `verify` | 0.34 | 5.13 | the same |

About half a second of a fresh start is the founder's wait for an existing run. It protects against founding a second
run after the loss of a disk, and stays.

The last two rows were the worst. On the large input, three runs each:

| change | before | after |
|---|---|---|
| `status` counts copies from the batch listings instead of verifying the last step's chunks | 0.69 to 0.73 | 0.13 to 0.15 |
| `verify` reads through cached 256 KiB windows instead of one open, seek, read and close per record. **Reverted.** | 2.0 to 2.3 | 3.9 to 5.2 |
| `verify` reads the disks in parallel, for steps of 1 MiB or more (4 disks; before = confined to one core) | 2.6 to 4.0 | 0.87 to 1.0 |

The windows were a wrong guess. `strace` showed 925,000 system calls, but system time rose from 1.3 s to 3.2 s or more with
the cache, and `export` became 2.5 times slower. The likely cause is that records lie in completion order, so reading in
patch order fetches each window many times; that was not confirmed.

Resume, and offline `status` and `export`, still index every segment file, so they grow with the number of saved steps.
With retention that number is small.

## What only real processes showed

The first run on real processes gave the reference's digests. Two things failed afterwards that the simulator had not shown:

- `drain` never began. The planner's deadline was "now", read after the caller had read its own "now". The simulator's
  clock stands still within a callback; a real one does not.
- `status` of a node that had just woken up evicted got "connection refused", because the node closes its listener while it
  starts a new incarnation. Queries now repeat for a second.
