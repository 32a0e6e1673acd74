# A lost unchanged chunk paused the run forever

- **Found by:** a model tester, on real processes.
- **Symptom:** With 2 hung disks and a bit flip, a writer could not read a chunk back for its new segment. The run paused, and computed nothing again.
- **Cause:** Only a recovery reported lost records, and none reads those of a live writer. Besides, the search for a record waited for every hung disk.
- **Fix:** The writer reports the chunks to the root, which begins the search after `--recompute-after` unless a later step is stored first. A stalled disk answers a member's request for a record at once, and lists nothing in the search.
- **Cost:** The writer still has the chunk in a patch, but its buffered record does not, so the steps are computed again. A disk that is stalled for longer than `--recompute-after` counts as lost.
- **Test:** `RecomputationTest.WriterWithoutItsUnchangedChunksStartsIt`.
