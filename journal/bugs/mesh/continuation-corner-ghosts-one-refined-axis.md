# `--from` refused an unchanged mesh with `corner_ghosts` and one refined axis

**Found by** a model tester of the core.

**Cause.** A patch with face neighbors along two axes and no diagonal one counted as a proof that the source had not linked corners. With one refined axis,
a patch at a wall has no diagonal sibling, and coarser neighbors can cover its other corners.

**Fix.** Only neighbors that are not coarser count. A source without corner links is still refused, because the coarser patch of each pair gives the proof.

**Test.** `test_unchanged_program_continues_with_the_digests_of_the_reference` with `one_refined_axis`.
