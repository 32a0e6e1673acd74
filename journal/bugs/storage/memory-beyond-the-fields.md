# Memory grew with rewritten chunks, snapshots and long segments in RAM

**Found by** a model tester of storage.

| symptom | cause | fix | test |
|---|---|---|---|
| 431 MiB for 1 MiB of fields, if tasks write the bytes that a chunk already had. Now 52 MiB. | Each write has a new serial, and the encoder kept an entry for each. The file hardly grew, so the segment stayed open. | The encoder drops the keys that no record has had since its last durable step. A pass runs when the entries have doubled. | `SegmentFormat.EncoderForgetsTheKeysOfRewrittenChunks` |
| 773 MiB against a bound of 340 after `cp -al` of a running node's directory. Now 233 MiB. | The next append copied the linked file through one buffer, on 3 queues at once. | It is copied 2 MiB at a time. | `DirectoryWriter.AppendToAHardLinkedFileCopiesItInParts` |
| A directory in RAM took 29 times the fields, against the documented 18. Now 15. | A segment grew to 5 times its unchanged data, and its reused file gave the next segment that size at once. | In RAM, the factor is at most `keep_last + 2`, and such a file is not reused. | `test_segments_stay_small_with_mostly_unchanged_patches` |

Closing a segment by its number of keys would also have bounded the first, but would have stored the unchanged data again more often.

**Cost.** One more hash lookup for each unchanged chunk. In RAM, mostly unchanged data adds a half to the writes under `--keep-last 1` and a third
under `--keep-last 2`, instead of a quarter, and its segments need new pages. Files of data that changes in each step are reused as before.

**Left.** With all data changing and `--keep-last 1`, the tester saw 18 to 21 times the fields against 15. That was not investigated.
