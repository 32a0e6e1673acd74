# The commit history took at most 4 MiB per 1.5 s

**Found by** a model tester of membership. With 7 MB/s of commits, most were not in the commit files after 40 s, and a
node's memory had grown by 350 MiB.

**Cause.** Appending stopped at 8 unsynced files, and only every third tick flushed.

**Fix.** `HistoryService` flushes as soon as the history is backlogged.

**Test.** `HistorySizeTest.LargeCommitsDoNotAccumulateInMemory`.
