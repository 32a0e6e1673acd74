# Reading compressed chunks evicted healthy nodes and filled disks

**Found by** a model tester of limits.

**Symptoms.** A node with 2 to 3 GiB of compressible patches was evicted at a resume, at the first step of `--keep-every`, and when one of its replicas
died. A run whose 20 steps took 20 MiB needed 576 MiB for one kept step, and paused on full disks.

**Cause.** `ChunkFetcher` and `StepCatalog` submitted all their reads at once, and decompressed each result in its callback. The disk was faster than
that, so gigabytes of work were queued before the heartbeat timer. A read was limited to 2 MiB as stored, which can be 100 times as much content.
The fetched chunks were then stored in their decompressed form.

**Fix.** The fetcher keeps the frames, so it decompresses nothing, and has a window of 16 MiB. With a window, a hung replica would cost one timeout per
window, so the rest of a fetch asks it last. A read now covers at most 2 MiB of content, and a record has at most 8 reads under way. That covers
recovery, clients and the archive alike. Decompressing on the workers would have been faster for a resume, but would have helped only that reader.

**Tests.** `DiskSpace.KeptStepStoresUnchangedChunksCompressed`, `ReadWindow.LargeRecordIsReadAFewRunsAtATime`,
`ReadWindow.FetchOfUnchangedChunksSkipsAHungDiskAfterOneTimeout`.

**Cost.** Well compressed records take more and smaller reads. A fetched frame is checked by its checksum, as in repair, and not by its content's hash.
