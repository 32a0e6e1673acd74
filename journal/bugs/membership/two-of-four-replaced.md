# A run of 4 nodes needs `recover` after the loss of 2

- **Found by:** a model tester, on real processes.
- **Symptom:** The run stays paused although 2 empty replacements have joined, and every record has a copy.
- **Cause:** A restart of the log needs a majority of the voters.
- **Open,** because no safe rule continues after every such loss. No step is lost, and `recover` continues the run.
- **Tests:** `RestartTest.FourNodesContinueAfterTwoAreReplaced`, expected to fail, and `HalvesOfFourNodesDoNotBothCommitWithNewNodes`, which any fix must keep.

## Why no safe fix exists

Suppose that some rule lets any 2 survivors of the voters A, B, C and D continue once 2 empty nodes have joined them. Take three executions with the same past:

| execution | what happens | what the rule requires |
|---|---|---|
| 1 | C and D are destroyed. The empty nodes E and F join A and B. | A and B commit the next step, after some time t1. |
| 2 | A and B are destroyed. The empty nodes G and H join C and D. | C and D commit the next step, after some time t2. |
| 3 | Nothing is destroyed. A partition that outlasts t1 and t2 separates A, B, E and F from C, D, G and H. | |

In execution 3, the first side has the same disks, messages and timers as in execution 1, and the second side the same as in execution 2. So both commit, and the run forks.
The survivors do have every acknowledged commit. What they lack is the knowledge that the other two will commit nothing more.

## Evidence that does not help

| evidence | why execution 3 can have it too |
|---|---|
| The replacements have the names of the lost nodes. | A supervisor on each side replaces the nodes that it cannot reach. |
| They have the addresses, or the old connections were reset. | That shows the end of a process, not of its disk. Directories may move, and containers reuse addresses. After a restart of all nodes, each side can have empty nodes at the other's former addresses. |
| A long wait | A partition can last longer. |
| A fifth vote in the archive | A run need not have one, and it has no atomic update on which two sides could race. |
| The operator states that the disks are gone. | That does help. It is `recover`. |

## A tie-breaker covers half of the cases

Of two complementary pairs, at most one may continue, so the best rule covers 3 of the 6 pairs: those with one chosen voter. It would pass the test above if that voter were
the first node, and fail as soon as that node is among the lost ones. It is also unsafe with today's changes of voters, which count only a majority of the *new* configuration:

1. A is the tie-breaker. The coordinator C adds E as a fifth voter, and a partition separates A and B before they have that entry.
2. C, D and E are a majority of the five. They commit the entry, remove A and B, and continue.
3. A and B still see four voters, of which they are the privileged half. They restart the log too.

Every change from 4 voters would thus need joint consensus, which the Raft library lacks. It was not built for half of the cases. Five nodes tolerate any 2 losses.
