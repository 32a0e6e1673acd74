# Failure detection at 1,000 nodes

## Problem

On 1,000 real machines the detector waited 6 to 20 s for a failure, and cutting off 100 machines for 22 s made about 190
epochs ([the result](scaling-prediction.md#the-result)). Its timeout had become a sum of five special margins.

The logs corrected two beliefs.

- **There were no mass evictions after forming.** The counts of 240 to 900 came from the coordinator's `evicting` lines. In the
  run with 899, the last of those lines are stamped 0.45 s before the exit and say "connections were reset", and the logs
  hold only 9 restarts of evicted nodes. The coordinator was evicting nodes that exited. It now logs those as `removing`.
- **The machines were not silent.** A few had many dead links while others worked. [Rerouting](rerouting.md) hides those, so
  the detector no longer has to wait for a first contact or judge a single link.

That left the detector's own faults, which `LargeClusterTest` reproduces. All figures are simulated: 1,000 nodes on `slow`,
the control plane with a stand-in workload, 20 s after forming, 4 seeds. Both columns have rerouting. A time ends when all
other nodes run in an epoch without the failed ones.

| fault | before (82fd9d8) | after (98b91b5) |
|---|---|---|
| 1 silent node | 1.3-1.6 s | 2.4-2.5 s |
| 2 neighbors on the ring | 5.8-6.3 s | 1.9-2.0 s |
| 3 neighbors | 7.7-12.7 s | 3.5 s |
| 100 cut off | 5.8-6.1 s, 6-15 epochs | 4.0-4.5 s, 1 epoch |
| the same with the coordinator | 5.7-6.1 s, 5-11 epochs | 4.0-5.5 s, 1 epoch |
| their return | 1.1-2.0 s, 2-5 epochs | 2.9-3.5 s, 1 epoch |
| 100 cut off for 1.5, 2.5 and 3.5 s | 43-58 epochs, 182-236 evictions | none |
| up to 3 s of jitter on all nodes, twice for 8 s | 0-14 evictions | none |

Eight more seeds of "100 cut off" took 3.9 to 7.0 s, always in one epoch. The single failure got slower by a second:
half of that is the probe, and half the initial margin, which had decayed by the time of the second row.

The old code had two speeds, and both were wrong. Two reports evicted within 30 ms, so each pair of watchers started its
own epoch, and reports that had been queued during a partition evicted live nodes when it healed. One report waited 4.3 s,
or 13.5 s for a watch that had just begun, so neighbors on the ring were found one long timeout after another.

## The rule

The coordinator always probes, and evicts only when a report arrives after the probe has timed out. A report that is
repeated half a second later proves that its sender is connected and still misses the suspect, without any further message.

| option | verdict |
|---|---|
| Probe the reporter too, and scale the timeout by its round trip | Rejected on paper: 200 more first contacts at the coordinator when 100 nodes fail. |
| Send reports directly to the coordinator, in case the parent is dead | Rejected for the same reason. A watcher instead drops a parent that it misses. |
| A roll call over the tree before each epoch | Rejected on paper: dead parents hide their subtrees. |
| Keep the test of a broken link before readmission | Removed. Rerouting makes the link work, and the backoff covers the rest. |

## What each part gains

Each row removes one part from the final design, with the same 4 seeds.

| without | effect |
|---|---|
| holding a verdict while probes are open | 100 cut off: 6-8 epochs and 5.4-5.5 s. |
| 10 ms more for each suspect | 100 cut off: 1 s faster. But the three short partitions evict 19-119 nodes. |
| the wait of joiners that grows with the cluster | The return takes 3 epochs and 1.3-1.7 s. |
| orphans asking one voter at a time | The busiest node has 115-131 links instead of 89-109. |
| watching beyond two silent predecessors | Nothing in these seeds. In 5 of 8 others a second epoch, after 6.4-6.6 s instead of one after 5.4-7.0 s. |

With the whole runtime, tiny patches and 9 machines with dead paths (ba3ac6f, one seed), a partition of 100 for 22 s
cost one epoch and a commit gap of 7.8 s, and their return one epoch and 2.3 s. A power loss of the coordinator and another
node gave 5.4 s. The median gaps were 1.3 to 1.4 s. At 300 nodes, an eviction makes the control plane open 5 links, the coordinator's
24, and a tenth of the nodes 102 (`membership_benchmark`).

## What went wrong on the way

- **The last resort came too early.** A link that was reported for 3 s while its ends answered probes cost one end the
  membership. With first contacts of 1 to 8 s, that evicted a node of a starting cluster. It now takes 7 s.
- **A node's two reports confirmed each other.** A suspect gets 1.5 s more if its other watcher does not report it, unless
  that watcher is a suspect. But a node that receives nothing reports both predecessors, and one watches the other. With
  such a node and a coordinator that had both lost 90% of their paths, 1 seed in 20 evicted a healthy node. Doubling the 1.5 s
  changed nothing. A watcher is now excused only if its own watchers agree.
- **A founder could repeat a failed attempt for ever.** Nothing is rerouted before the first epoch, and it chose the same
  voters each time. This was found by reading. The second attempt now uses open links, and a founder with 80% dead paths
  forms 1,000 nodes in 13 to 16 s.
- **An uncommitted change of voters could require `nudge recover`.** The fault campaign found it: of 4 voters one lost its disk
  and two restarted, and the coordinator removed one of those two. The restart of the log then counted 2 of 3 disks instead
  of 3 of 4. A change now waits until most of the resulting voters have synced the newest epoch. The first version of that
  hung in 1 of about 1,000 random-fault seeds, because the planner kept proposing to remove an evicted voter that still
  synced and that the quorum needed. Such a voter now goes last.

## Forming

With starts spread over 30 s and a median first contact of 1 s, 1,000 nodes formed after 39 to 40 s without an eviction.
With 20 machines that lack 30% of their paths it took 15 to 20 s. A joiner's messages are not rerouted, so it
waits up to 8 s for a seed or parent before it tries another. That was left alone: faster retries add first contacts
exactly when those are slow. Instead the cluster waits only 4 s for its last 2%.

## Not done

A node that is cut off until the others have exited stays paused. Refused connections look the same after a finish as
after a crash, when waiting is right.
