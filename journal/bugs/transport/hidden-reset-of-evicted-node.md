# Resets of an evicted node stayed hidden for 3 s

**Found by** the test of a partition, after second resets had begun to search for another path. Evicted nodes returned
in 5 s and 3 epochs instead of 2 s and 1.

**Cause.** A node reports a second reset at once only if a relay confirms it. Relays record resets only for their
members, so none confirmed the restart of an evicted node to the other evicted ones.

**Fix.** A relay also refuses a path to a node that is not its member.

**Test.** `LargeClusterTest.PartitionOfATenthCostsFewEpochs`.
