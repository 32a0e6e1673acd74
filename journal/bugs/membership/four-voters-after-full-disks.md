# Five healthy nodes had only 4 voters, and did not survive 2 losses

- **Found by:** the [promise audit](../../promises.md), history seed 75008. Its logs were gone.
- **Symptom:** Two disks were full for a while. 3 s after they worked again, 2 of 5 nodes were lost with their disks, and the run paused until `recover`.
- **Reproduction:** A sweep in the simulator over the node count, the times at which the disks fill, and the time at which one more node joins. 9 of its 32 cases paused. With 4 nodes, none did when both disks filled at the same instant: the log then has no majority, so it cannot remove a voter.
- **Cause:** A voter that is late loses its vote, and was then avoided for 30 s from its last late tick. Nothing observed its disk meanwhile. The rule that keeps the fifth voter did not apply, because the cluster had 4 members when the vote was lost, or another stalled one.
- **Fix:** While the voters are fewer than 5 and the members are not, stalled members are standbys. A standby holds up nothing, and its match index shows within a tick when its disk works. That ends the penalty. Several can be standbys at once, so a dead disk does not hide a repaired one. `status` warns of the missing voters.
- **Relapses:** A disk that syncs one entry and fails again would hold up commits for 15 s in every cycle. So a server that is late within 30 s of an early return gets the whole penalty.
- **Rejected:** A shorter penalty only shortens the window, and makes a slow disk flap in clusters that have a spare.
- **Remaining window:** About a second after the disk works again, for the write retry, the tick and the promotion.
- **Test:** `FullVoterDisk.RunSurvivesTwoLossesSoonAfterTheDisksAreWritableAgain`.
