# `--keep-every` stored all unchanged data again after each kept step

**Found by** a model tester of storage. `--keep-every 4` wrote 694 MiB, and 259 MiB with `--keep-last 2` added.

**Cause.** A kept step has its own segment. Its commit dropped the last step of the rolling segment, so the replicas could delete that, and the writer
had to close it.

**Fix.** Writer and replicas both keep a segment that ends just before the last commit, if that is a kept step. A replica that is paused or short of
space deletes it all the same. The writer's next batch then lies behind a gap and is refused, and the writer starts a new segment from the chunks of
the kept step. The run above now writes 304 MiB.

Holding back the retention horizon by a step would have been simpler, but would have changed which steps are saved.

**Test.** `DiskSpace.KeptStepsDoNotRepeatTheUnchangedChunks`.

**Cost.** A segment of dropped steps stays for one more commit. Two kept steps in a row still close the rolling segment.
