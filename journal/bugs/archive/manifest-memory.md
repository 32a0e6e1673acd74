# A manifest takes the memory of all reductions since the previous one

**Found by** a model tester of the control log. With 1,024 persistent elements and only the last of 20,000 steps archived, the writer of the manifest took 514 MiB, and a resume 820.

**Cause.** One manifest holds every commit since the previous one, under one checksum, and is encoded and decoded whole.

**Failed attempt.** Hashing and writing the encoded chain without flattening it lowered the peak from 442 to 321 MiB for 125 MiB of reductions. The peak still grows with the
steps, so it was not kept. A bound needs a manifest format whose commits are written and read in pieces, in every reader.

**Test.** `test_memory_bound_holds_while_a_manifest_is_written` is expected to fail.
