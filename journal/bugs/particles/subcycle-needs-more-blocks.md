# A subcycle had room for fewer species

**Found by** a model tester, who compared programs before and after the fixes of [paths](subcycle-paths.md) and of the deposits in ghost cells. Each species
deposited into 3 fields of its own, which had flux updates earlier in the same subcycle. Before, 12 species fit into the 256 blocks of a patch. After them 9 did, or 7
instead of 11 with three kernels per species. A larger program was refused before its first step.

**Cause.** Each species had a block of paths, each such field a block of estimated deposits, and the prediction had a backup of each block that a particle
kernel changes.

**Fix.** All backups of the prediction share one block, each after its size, and all estimates share another. One backup block alone would leave 22 blocks per
species, and so 11 species. With both it is 19.

**Cost.** After the midpoint halos, a field with estimated deposits is copied back, where it was moved. Not timed.

**Test.** `SufficesForTwelveDepositingSpeciesInASubcycle`.
