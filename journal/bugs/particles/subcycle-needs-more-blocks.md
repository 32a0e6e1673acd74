# A subcycle has room for fewer species

**Found by** a model tester, who compared programs before and after the fixes of [paths](subcycle-paths.md) and of the deposits in ghost cells. Each species
deposited into 3 fields of its own, which had flux updates earlier in the same subcycle. Before, 12 species fit into the 256 blocks of a patch. Now 9 do, or 7
instead of 11 with three kernels per species. A larger program is refused before its first step.

**Cause.** Each species has a block of paths, each such field a block of estimated deposits, and the prediction has a backup of each block that a particle
kernel changes.

**Open.** No fix was attempted. The fixes stay, because they replaced wrong answers by a refusal that names a remedy: components of one field share its blocks.
One block for all backups of the prediction would probably be enough.

**Test.** `SufficesForTwelveDepositingSpeciesInASubcycle` is expected to fail.
