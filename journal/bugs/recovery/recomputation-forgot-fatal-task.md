# A recomputation forgot the losses that a fatal task had caused

- **Found by:** `FatalTask.IsNamedAlthoughAnotherNodeFailsMeanwhile`, which ended 7 nodes instead of 5 once a `Rewind` took only one epoch.
- **Symptom:** The task ended two holders of a record, and the third lost power. After the recomputation the task ended 4 more nodes.
- **Cause:** The suspect calls are soft state, and the `Rewind` restarts every node. The storm of evictions had hidden that, because its epochs counted as losses.
- **Fix:** All calls of the 8 steps after a recomputation are suspect, as they are after 3 losses without a commit.
- **Cost:** Those 8 steps take 2 to 4 times as long. A fatal call in a later step of a long commit interval is still found anew.
- **Test:** The same, unchanged.
