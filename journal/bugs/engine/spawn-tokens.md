# Spawn tokens collided, and steps completed without a patch

**Found by** a model tester of execution. With patch 0 spawning 2 in step 1, and 2 spawning 14 in step 3, a faultless
run committed a patch count of 4 instead of 5, and exports that lacked patch 2.

**Cause.** A child's token was XXH3 of the two ids with the step as the seed. For 16 bytes, XXH3 folds the seed into the
input by XOR, so small ids and steps cancel. Both children got one token, and patch 2 kept the remainder 0. Every
completeness check is a token sum, and a sum is complete without a 0.

**Fix.** The step is now a third input word, and there is no seed. The two hashes of task effects, which used the seeds
1, 2, 3, pass them through `mix_bits`. A collision there could only hide nondeterminism; it has no test of its own.

**Stored data** still has such tokens, and `--from` inherits them. Three options were rejected. Refusing a zero token
breaks old data. Repairing only zeros misses their descendants, whose tokens are t and -t, or any larger subset with the
sum 0. Renumbering needs the whole listing, which a node that reads one directory or one share lacks. Instead each
record adds `hash - token * digest / kTotalToken` to its token. That needs only the record and its commit, and sums to 0
over the step, because the record hashes sum to the digest and `kTotalToken` is odd. Done on all 128 bits it would
destroy the relation to the initial tokens, by which lost patches are named. So it is computed on the low words and
added to the high word, and those two readers compare low words.

**Cost.** None per step. A set of old tokens that cancelled is now detected with 64 bits instead of 128.

**Tests.** `Tokens.AreDistinctForAllSmallIdsAndSteps` counted 10 degenerate tokens before. `tests/test_spawn_tokens.py`
runs the case, and continues a stored archive with a zero token. Its first version used 3 nodes, and the continuation
passed on the old code: the node of patch 2 waited for its other patches. With 5 nodes under `barrier` it fails there.
