# The keys of spilled inputs exceeded the memory bound

**Found by** the audit of the promises. A node with a million early messages or uncommitted `kStep` results exceeded its bound.

**Cause.** `SpillMap` kept each key and its location in a B-tree, at 30 to 50 bytes.

**Fix.** Beyond 262,144 keys, it adds them to a `PackedMap`, whose sorted blocks are delta-encoded. Lookups stay exact and synchronous.
With a chain of 2 patches, in single runs on a loaded machine, with the former threshold of 131,072 (see `journal/bugs/engine/early-message-backlog.md`):

| | resident at 100 spill files | at 500 | time to 500 |
|---|---|---|---|
| before | 65 MiB | 184 MiB | 34.7 s |
| after | 64 MiB | 72 MiB | 35.3 s |

That is 46 and 3 bytes per message. `kStep` results, irregular arrivals and the time to consume the messages were not measured.

**Open.** The growth is still linear, so about 10 million early messages reach the bound. An index on disk was not built: the reducer needs
`contains` synchronously. The irregular tags of a patch are unchanged, see `journal/bugs/engine/memory-per-round.md`.

**The test became flaky:** one of three CI runs had no 500th spill file. Its log is lost, and the failure was not reproduced. The suspected slices of the backlog search
are not involved, since a stage of this chain has one port. Two margins were small:

| | before | after |
|---|---|---|
| time to 500 files, against a timeout of 180 s | 190 files in 60 s at a load of 120. Beside the new build: 218 in 40 s | 23 s |
| peaks of sender and recipient while every 40th write stalls for 1.5 s, against 100 MiB | 79 and 70 MiB at 400 files | 58 and 67 MiB at 500 |

Each of the 3 million rounds was a network message, because one interrupted task among 500,000 kept the sender out of the inline path. The send window counted 80 bytes for a message that takes
240 in the backlog. Both are fixed. The sender now retains its messages encoded, in half as many files, so the 500th file is the recipient's.

**Tests.** `test_memory_bound_holds_with_millions_of_early_messages`, which was expected to fail, and `PackedMap.MatchesStdMapUnderRandomOperations`.
