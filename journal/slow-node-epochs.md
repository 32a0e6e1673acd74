# Epochs amplified slow nodes

Six of 499 simulated nodes with busy cores left 74% of the rate. Each exclusion is an epoch, and an epoch did harm in three ways. That case was not simulated again.

## Lost loans

A thief in a newer epoch dropped a `LoanMessage`, but the owner kept the loan, and ran its tasks as backups, which cannot be lent. Slow nodes see epochs late and lend most.

The message is now delivered in any epoch, if its sender is a member. The alternative, to end all loans with their epoch, is simpler, but repeats every long task that a thief
is running. A loan to a member whose link has failed is taken back at the next view. No test loses a loan in that way: my attempt with link resets gave 0 backups
even before the fix, because `ReroutingNetwork` hides single resets and sends the messages again.

Simulated: in `OwnerRunsFewBackupsForLoansThatCrossAnEpochChange`, at most 40 backups became at most 1. With 6 of 32 nodes slow, 2 s apart, and 12 seeds,
the longest commit gap was 11.4 times the median. With all three fixes it is 1.16 times.

## A degraded node kept its tiles

Each epoch discards the survey, which takes about 3 steps. A node that is degraded in two consecutive epochs and still has patches now reports their size in the recovery.
The epoch's first decision gives its tiles to the active member with the most spare memory, if they fit. Otherwise it waits for a survey, as before.

This is not done in the epoch of the exclusion: one substitute has twice its share until the next survey, which spreads the tiles better. Simulated, with a restart every 6 s, the
degraded node of 16 had 28 patches 21 steps after its exclusion, and now has none. That run did not gain: 3,007 ms per step before, and 3,053 after. The node had lent most of its work.

## One epoch per slow node

Nodes that became slow together already shared an epoch. Those that were a second later did not. Now a node with 2 costly rounds and a CPU over 3 times slower joins an
exclusion that happens anyway. Milder cases and other resources still need their own evidence, since short slowdowns are common.

## All three together

Simulated seconds for 24 steps on 16 nodes, `--network slow`, 75 patches per node with tasks of 2 to 10 ms; seeds 11, 12 and 13. They were not timed separately, apart from the tests.

| faults | before | after |
|---|---|---|
| none | 23.55, 22.23, 22.88 | 23.55, 22.23, 22.93 |
| 1 power loss | 25.87, 24.62, 25.31 | 25.87, 24.60, 25.31 |
| 2 power losses, 3 s apart | 28.04, 26.72, 28.15 | 28.04, 26.70, 28.15 |
| 1 node with a tenth of a core | 25.80, 24.21, 25.02 | 25.70, 24.21, 25.02 |
| 4 such nodes, 1 s apart | 32.50, 29.71, 30.73 (4, 5 and 4 epochs) | 31.74, 29.10, 31.01 (3 epochs) |
| 1 such node, and 4 restarts 4 s apart | 36.41, 30.31, 33.13 | 31.94, 29.21, 32.88 |
