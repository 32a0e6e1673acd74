# Recovery: one census for start, resume and failure

**Problem.** After a failure only the lost activations may be re-run, survivors must keep their work, and thief and
victim may die together. The starting design had three mechanisms for that: pushed messages with pull subscriptions as
the guarantee, re-runs from the predecessor's record, and a separate start-up path.

The options below were compared by reasoning, before any code. Only the chosen ones were built.

## Lost messages

| option | verdict |
|---|---|
| Sequence numbers and retransmission across reconnects | Solves broken links but not dead forwarders, so a second mechanism is needed anyway. |
| Pull: a task that lacks an input subscribes at the source's directory | A task cannot tell a lost message from a late one, so it needs a timeout, and an activation does not know its later stages' sources. |
| **Any link failure ends the epoch, and a new epoch pushes all retained messages again** | Chosen. No protocol has a retry path. |

The price is one extra push of the uncommitted steps' halos per epoch. On `campaign.toml` that is about 100 patches x 4
faces x 2 KiB x 2 steps = 1.6 MB per node before local destinations are filtered out: 10 ms on the slow network, against
a budget of 1 s.

## Where a re-run starts

The first plan kept each finished activation's output in memory as the source of its successor. That copies 64 MiB
patches, and with `--commit-interval` there is no record to read instead. It turned out to be unnecessary: a successor
is born on the node that finished its predecessor, so it can be lost while that node lives only if it migrated away.
The victim already has the encoded migration, whose large buffers are shared and not copied. Keeping it until the
commit gives the newest possible source, and makes a transfer that an epoch change discards harmless, so migrations need
no acknowledgement. That leaves three sources: snapshot, committed record, initializer.

With the initializer as a source, the first epoch is an ordinary census in which nothing is held. Start-up, resume on
another node count, resume from the archive and failure all run the same code, so every test exercises recovery.

## Successors that exist already

A lost activation may have a successor on a survivor. Its ids are known only after it has run, so the census cannot
decide this. The re-run claims each successor at its home, up to the last step that anybody held when the epoch began.
The horizon of an earlier epoch is not enough: if the holder of step t+1 dies in a second failure after step t+2 has
migrated away, it is too low. The horizon is therefore unlimited from the start of each epoch until its census reports
the new one.

The claim carries the hash of the state, so a re-run that differs from the first execution is detected for free.

## Joining reports

Cancelling expected against held activations on the way up the tree needs no new connections, but after a restart
nothing cancels and the root gets every patch of the run. Homes by id range keep each node's share constant, and the
router needs the same homes anyway. The reports were later [moved onto the tree](stable-topology.md#the-census), because
the connections cost more than the bytes.

## Counting re-executions

`tasks_reexecuted` counted a re-run's tasks up to the last step that any node of the cluster held. Without a reduction
in every step, that follows the fastest node, not the dead one. It now ends at the step that the re-running node itself
had begun when the epoch changed.

An exact count needs the dead node's progress within that step, which is lost with it; its telemetry is up to 3 s old.
So the count stays an overestimate. Simulated, 50 tasks per node and step, one kill 10 or 100 ms after a commit:

| nodes | reported | executions less applied tasks |
|---|---|---|
| 4 | 44, 44 | 12, 26 |
| 16 | 68, 60 | 17, 34 |
| 64 | 46, 47 | 13, 28 |

## Sharing the tree wave

The census's second phase, orders down and tallies up, is now a `TreeWave`. Its first phase starts on every node at
once, so a wave would add a traversal and a join of two conditions. Storage's commit reporter also stays apart: its
reports are pushed, replace earlier ones, and are open for several steps at a time, none of which a wave does.
