# Placement by worker count

**Problem.** Ranges and lattices gave every node the same share. Surveys did weigh nodes by their workers, so moves repaired a compact map after some steps. But every lattice was
estimated and dealt with equal shares.

A weight per owner in `TileMap` would have changed the table and every caller. Instead `list_owner_shares` repeats an owner, and the maps deal equal shares as before. Repeats are adjacent, so
they are one range, or neighboring residues. The share is the largest that divides all worker counts within 6%: nodes of 31 and 32 workers get one each, since each further residue adds halo peers.
The mean is at most 16 shares, which bounds the table, so a node with under a sixteenth of the mean starts with too much.

Surveys still express all times in those of the first member, scaled by the ratio of workers. That is exact for CPU time, and underestimates a node of many workers whose link is the limit.

`BalancingTest.PlacementCountsEachNodesWorkers` has nodes of 1, 2, 8 and 3 workers. The gain in time was not measured.
