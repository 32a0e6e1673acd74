# One kill ended both other holders by memory

**Found by** a model tester of limits.

**Symptom.** A node with 1 GiB of patches died. The first holder of its records took 1.5 to 2.2 GiB against a bound of 750 MiB. Under a memory limit
it exited, then the second holder did, and the last commit had no copy on any member.

**Cause.** `RerunLoader` limited its loads to 32 records of any size, and a load stopped counting once the router had queued its state. The router
also retained each state until the next commit, which in a directory in RAM means in memory.

**Fix.** The loads have a window in bytes: 16 MiB plus a quarter of the node's own patches, which the last record may exceed. A state goes to its owner
in a message of its own, and counts until the owner confirms it. The holder does not retain it, because the record is on its disk: after another
failure, the next recovery loads it again.

**Options.** Counting states in the router's `SendWindow` would also have stopped the tasks of every node that migrates patches, and would have left
the retained copies. Waiting for their spill writes the lost state to the holder's disk once more, and does nothing in RAM.

**Test.** `RerunWindow.HolderDoesNotQueueAllLostRecords`.

**Cost.** Patches of 16 MiB or more are loaded one at a time, until the node has 4 times their size. A recovery is complete once the states have
arrived, and no longer when they are queued. These states are not compressed on slow links. The wire format has two new messages.
