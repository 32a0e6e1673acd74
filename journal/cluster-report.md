# One report for a cluster whose nodes die

## Problem

`--report` must describe the whole cluster, from any node or client, after any node has died, and no node's work may grow
with the cluster. `tasks_applied` is also evidence for exactly-once execution, so it must be exact, not approximate.

## Options

Only the last was built. The others were rejected on paper.

| option | why not |
|---|---|
| The client asks every node at the end | One connection per node, and a dead node's share is gone. |
| The tree root sums each step's work just before it proposes the commit | This was the first interface. A proposal can be voided by an epoch change and made again, so steps count twice, and the sum dies with the root. |
| The root copies its totals to two backups | Survives 2 failures, but not the partition of a contiguous tenth of the ranks, and the last commit before the root's death is still lost. |
| The applied work is a field of the commit record; the other counters go up the tree as deltas, and their sum comes back down | Chosen. 32 bytes per commit, and per node one message up and one down each second. |

Every node totals the commits itself, so the figures behind `lost_fraction` are as durable as the steps. A node that joins
takes the totals of earlier epochs from a tree neighbour; the copy that starts at the earliest epoch wins. Deltas are not
tied to an epoch, so a membership change drops none.

`tests/test_clients.py` kills the root and the coordinator, restarts the root, and requires `tasks_applied` to equal the
reference's.

## What failed

The first version waited at the end for every child's last delta before it sent its own. In a simulated cluster of 40
nodes, one leaf that lost power just before the end silenced its whole subtree: the report counted 24 nodes' migrations
instead of 39. Nodes now keep passing on partial sums every 250 ms while they wait.

## Idle against overhead

A worker's sleep is not an idle core: on a pinned one-core node the event loop and the disk thread run then.
`idle_fraction` is therefore the smaller of the workers' waiting time and the CPU time that the processes left unused.
Without `--pin` the runtime's threads use other cores, and the second bound can reach 0: a 3-node run showed 8% waiting,
113% CPU use, and so 0% idle. `wait_fractions` keeps the unbounded figures.
