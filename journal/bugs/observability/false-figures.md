# The dashboard's false figures and advice

## Slow disks counted as halo wait

Simulated, `campaign.toml --nodes 5 --steps 40 --cost-scale 0.1`, shares of the worker time:

| rule | 5 slow disks: halo, storage | 1 slow disk: halo, storage | a busy core, `--policy none`: reduction, storage |
|---|---|---|---|
| before | 39%, 23% | 25%, 7% | 37%, 0% |
| first guess | 39%, 23% | 25%, 7% | 1%, 37% |
| the oldest step is beyond the storage limit | 0.6%, 72% | 6%, 27% | 37%, at most 1.2% |

**Wrong guess.** I assumed that a congested node starts step s when s - 1 commits, and that its uncongested neighbor waits for it. So a commit that
found the oldest patch in its first stage made the following waits count as storage. It changed nothing where it should, and turned a slow core's
reduction waits into storage: a patch in its first stage at a commit is normal.

**Cause.** A log of the idle workers showed that the waiting node is congested too. Congestion lowers the limit below steps that have already begun. One
node had opened step 23 just before, its neighbor had not, and the cause looked at the limit only for a patch that had not begun.

**Fix.** Any wait in a step beyond the node's storage limit counts as storage, also that for the last commits. No message is needed.
The last row was measured with a slightly wider rule for those last commits. A node that is not congested itself still counts halo wait: the 6% above.

## The others

| false report | cause | fix |
|---|---|---|
| A killed node had lost 100%. | Its readings died with it, and the page averaged the cells with data. | The absent share is of its time as a member. |
| Chart and legend differed. | One counted nodes and back-dated a loss to the start of the pause. The other counted workers, and did not. | Events have worker counts, and the totals are back-dated too. |
| A pause left no event, nor did the losses that caused it. | No view follows them. | Each reason of a pause is an event, and names the unreachable nodes. |
| The stop of a paused run saved no timeline. | Only an ended run wrote it, and only an ended run's files were trusted. | It is written, with the resumed generation to identify the invocation. |
| "Start the missing nodes" after a node was added. | One advice for all absence. | It is given only while a node is missing. |
| A `--connect` page ended as "unreachable". | The nodes exited between two refreshes. | The dashboard polls one node as `watch` does, so that node waits for it. |

The timeline file has version 3 now. `tests/stored_runs/format-3.timeline` is a version 2 file with an event.
