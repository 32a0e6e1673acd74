# The control tree and failure detection

## Problem

Every node needs the log, and the coordinator needs every node's requests, with no load that grows with the cluster.
First contact with a peer can take seconds, and a message costs up to 0.1 ms of CPU at each end.

## The tree

The aggregation tree is built from ranks, so one eviction gives most nodes a new parent. Heartbeats on it would start
on cold links in every epoch. The control tree is built from the random node ids instead: a parent is the lowest id in
an interval, and a change moves only the neighbours. Children subscribe, and a node without a parent adopts any peer with
a better root. The same rule forms the tree before there are members, and heals it afterwards.

Parents keep no old entries. A child that missed one gets the whole ledger, without the member table unless the epoch
changed. Identical tables are shared within a process.

Simulated, with a stand-in workload of 10 commits a second. Times run from the failure of the coordinator and one other
node until all others are running in a new epoch.

| nodes, network | formed | most links | control CPU, mean and worst node | kill | silent |
|---|---|---|---|---|---|
| 24, `fast`, worst of 100 seeds | | | | 0.09 s | 2.6 s |
| 1,000, `slow` | 1.1 s | 35 | 0.28%, 2.1% | 0.18 s | 1.4 s |
| 1,000, `slow`, 2 s to connect | 11.1 s | 33 | 0.28%, 2.1% | 0.16 s | 2.0 s |
| 10,000, `fast` | 1.1 s | 36 | 0.04%, 0.33% | 0.16 s | 1.7 s |

When a tenth of 1,000 nodes returns from a partition, one node briefly has about 115 links.

A wrong measurement hid a delay for a while. The test timed the gap between commits, but the stand-in workload commits
without the dead nodes. Timing the new epoch showed up to 0.55 s after a kill, a wait for the next tick. There were two
causes: a new coordinator did not answer subscriptions before its first append was confirmed (worst case then 0.34 s),
and orphans probed only once (then 0.09 s).

## Heartbeats

| version | sent per node and second | mean control CPU, `slow`, simulated |
|---|---|---|
| both ways with 4 ring neighbours and among voters, tree renewed every 0.4 s | about 15 | 0.43% |
| one way to 2 successors every 0.5 s, tree renewed every 1 s | 6 | 0.28% |

The first version was as many messages as the load reports on real 1-core machines. With 2 watchers, two adjacent
failures leave one observer, so the coordinator's unanswered probe counts as the second after 0.6 s. That is the 2.6 s
worst case. Fewer heartbeats would exceed the 3 s target.

## One broken link

[Rerouting](rerouting.md) and [a simpler detector](failure-detection.md) later replaced what this section describes.

At first an evicted end rejoined with the ordinary backoff. On real processes with one link cut, it was back after
0.14 s three times, and each time stalled the run until the connect timeout: 4 steps in 44 s. A much longer backoff was
considered, but keeps a healthy node out after the link is repaired. Now the coordinator admits the node once a message
from it has reached the other end. A link that timed out is also retested with heartbeats, instead of waiting for the
next timeout. The same test now takes 10 s in all.

That still cost up to 20 s on a link that was never open: two timeouts of the transport, or one and 10 s of silence.

| option | verdict |
|---|---|
| Shorter transport timeouts | Rejected. They close the link and start an epoch, and two are needed for an eviction. |
| Heartbeats to every peer that has been sent something | Rejected on paper. A node has tens of peers, a message costs up to 0.25 ms, and a busy process answers late. |
| Relay around the link | Not built. It must keep the order of messages that are already in the socket. |
| Ask the kernel whether its packets are acknowledged | Chosen. It costs no message, and the peer's kernel answers however busy its process is. |

One report of 1.5 s without an acknowledgement, and an answer of the suspect to the coordinator, now evict one end. That
replaced the heartbeat test of links that had timed out. From the cut to a commit without that end took 1.6 to 2.6 s on 24
simulated nodes (40 seeds). On 6 real processes in network namespaces, the longest commit gap was 1.9 to 2.3 s in 6 runs.
One of them had two such gaps; the likely cause is that a node evicted for silence rejoined without a test of its link,
which it now gets.

The same 1.5 s would be wrong on 1,000 virtual machines, where a first contact can take seconds. A timeout learnt from a
node's own connects does not help against a rare slow one, and the chance of one grows with the number of links. So the
timeouts that depend on a single link have a margin that grows with the cluster. Its size is a judgment, not a fit.

## Voters

They were first the lowest ranks. Then one rack, or one contiguous tenth of the machines, could hold all five, and rank
0 was also the root of the aggregation tree. They are now spread over the ranks.
