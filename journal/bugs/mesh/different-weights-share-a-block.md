# Two volume weights that differ only on a finer level share a stored block

**Found by** a model tester, in a review of the stored weights.

**Symptom.** The `volume_weight` of one field is the radius. That of a second field is a tenth of it in a layer that
contains no center of a root cell. The export of level 0 averages the second field with the weights of the first, and is
wrong by 0.019 beside that layer. With weights that also differ on level 0, it is exact to rounding.

**Cause.** `StoredWeights::reserve_blocks` shares a block if `has_equal_weights` holds, which samples only root cells.

**Fix.** It samples 4096 cells of every level. One block per field would be certain, but stores the same weights once per
field and uses up the 256 blocks of a patch.

**Limit.** A difference that all samples miss, such as one in a few cells of a large mesh, still shares the block.

**Test.** `ShareABlockOnlyIfTheyAreEqualOnEveryLevel`.
