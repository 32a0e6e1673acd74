# The tile table, and recovery on it

## Problem

Release 0.1 moved activations in the middle of a step. Nobody knew where a patch was, so it needed homes, versioned
locations, forwarding, hints from earlier epochs, snapshots on the victim, and claims for the successors of a re-run. Any
neighbour could become remote at any time, so every message was retained. With loans taking over within a step, ownership
only has to change between steps.

## Options

Only the last was built.

| option | why not |
|---|---|
| Moves in the Raft log, effective from a named step | A node may have started that step before the entry reaches it, so former owners must forward. It also puts soft state on disks and into the control file format. |
| The former owner picks the step, and forwards | Halos take two hops until everyone has heard, and the census must merge the tables of all owners. |
| A table with a last step that only the root extends | Chosen. |

No node starts a step beyond its table. So the owner is a function of patch and step on which all nodes agree, and nothing
is forwarded. The table is soft state. Within an epoch the root orders its versions. Across epochs the log does, because
the census takes the newest table of any survivor. A version that only dead nodes knew has let no survivor start a step.

The same protocol is `barrier` if the table ends at the surveyed step, and `none` if it ends at the final step. Its cost
is a survey and a decision per tree edge, and a bound on how far nodes can run apart.

## Recovery

An activation runs on one node, so a failure loses exactly the activations whose owner was the lost node. The root
substitutes that node in every version of the table. The rest follows from two rules: a node sends its retained messages
and states again, and an owner drops a state that it has admitted before.

- *The former owner of a moved tile dies.* Its steps of that tile run again on the substitute, which regenerates the local
  halos of its other tiles. The successor goes to the new owner, who drops it and compares its hash.
- *The new owner dies.* The former one has retained the state.
- *A spawn or a merge across owners* is a state or a message that is retained like any other.
- *Splits* need no checkpoint, because retention follows the owner in each step and not the tile.

At an epoch change a node stops at the newest step that it has seen, and the new table ends one step later. So the
first survey follows a failure at once, even if the old table reached far ahead.

The first idea kept 0.1's census directory by id range. Under a lattice every held activation would then have crossed the
root, an estimated 24 MB on 2,000 nodes. Now owners tally what they hold, and only the lost nodes' records go up. A resume still
sends all records' summaries through the root. That has not been measured at 2,000 nodes.

If an application breaks a token rule, a survey never completes, and the table would stop before the commit that names the
error. So the root skips a survey whose tokens are still incomplete 2 s after the last report.

## Cost of a failure

`benchmarks/recovery_time.py --faults kill-2` on 24 pinned nodes, 3 alternating runs: killing 2 nodes adds 0.24, 0.26 and 0.42 s to
a commit gap of 0.97 s at d888ad7, against 0.17, 0.18 and 0.18 s in 0.1. The whole script takes 14.9 s against 13.6 s. So this
is worse than 0.1, though as much work runs again. The suspected cause, not confirmed, is that the two holders of a lost node's
records can lend its tasks only to their partners. In the simulator the following step is within 7% of the new steady time.

## Tests

`shuffle` runs in over a third of the fault campaign's seeds. It assigns the patches at random in every step, and changes
to a lattice now and then, so the cases above occur under all faults. `BalancingTest.FormerAndNewOwnersDieBetweenCommits`
kills two nodes with five uncommitted versions.
