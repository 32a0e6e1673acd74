# Continuing a run with another build

## Problem

Release 0.1 refused to resume after any rebuild or change of the input. So a 30-day campaign ended at its first bug fix, and
no run of 0.1 could continue under a later release, whose build id differs.

## Options

Only the last was built. The others were rejected on paper.

| option | why not, or why |
|---|---|
| A flag that skips the identity check | One run would hold results of two programs with no record of where, and a new field shifts the block numbers. |
| Convert the step offline into a new archive, then resume from that | Simple, but one process reads and writes the whole state before 2,000 nodes can start. |
| Present the old step as the initial patches of a new run | The tokens of split patches are not initial tokens, steps would restart at 1, and lagged reductions would be lost. |
| Found the run as a resume from an archive does, with the source in place of storage for one step | The census already deals id ranges, checks tokens and digest, and repeats after a failure. |

The census checks the *source's* record hashes against the source's digest, and patches are converted after that, on the
workers. So nobody needs the digest of the converted state, and the engine did not change. The price is that the source must
stay until the first new commit.

## Details that mattered

- **The origin is a variable, not a part of the identity.** A node that joins with an empty disk after the source is gone could
  not compute it. Two runs of one build with different origins therefore have equal identities, so the commands compare the origins of the
  data directory and the archive.
- **The history is inherited.** One commit that stands for steps 1 to N would have been simpler, but the time series of a
  campaign would then be spread over directories that users delete. Reductions are renumbered while they are copied, which also
  carries the lagged ones over.
- **A new lagged reduction gets an empty result** for the earlier steps, which reads as its initial value. Storing the initial
  value would have put invented numbers into the series.
- **Steps up to the origin count as pruned.** Otherwise the archiver waits to archive step N, which no node has.
- **`max_level` is refused.** Patch ids are scaled to the finest level, so a change renumbers all patches and links, and the
  archive's parts could no longer be selected by the new ids. The mapping is monotonic, so this can be added.
- **Corner links** are not in the configuration if only a field of `Lifetime::kStep` asks for them. The check reads the links of a patch.

## Checks

`tests/test_continuation.py` compares with uninterrupted runs, adds and then drops a field, a scalar and a reduction, and kills
2 and 5 of 5 nodes before the first new commit. By hand, the heat, blob and shock tube runs of the 0.1 binaries were continued from step 12 to
24. `run` from the archive and `reference --check` from the data directories agreed. Blob has lost 6 scalars and 2 reductions since 0.1.
