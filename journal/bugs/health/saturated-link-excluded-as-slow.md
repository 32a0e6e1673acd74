# A link that reductions saturated was excluded as slow

- **Found by:** a model tester of the core.
- **Symptom:** With a large reduction, healthy nodes were reported as having a "slow network link", and lost their work.
- **Cause:** A tree parent exchanges each partial result with all its children. The analysis allowed for more traffic, but counted it mostly in bursts, of which the parent has no more than the others. Each child also sent all results of a commit back up the tree, and small messages waited behind them.
- **Fix:** Samples have the received bytes, and the highest throughput that the node has measured. A link is not charged the time that its end's extra bytes would take at the median of those throughputs. Commit reports have only the keys, and the root adds its own results.
- **Safety:** The root resolves each result itself, or gets it from the survivors in a new epoch. It proposes nothing until it has a result for every key.
- **Failed attempt:** The deduction alone only moved the test's exclusion from 7 s to 31 s, because the bytes of a report count once it is complete. For the same reason, a single message that takes several seconds can still count against its link.
- **Cost:** A sample has 16 more bytes. A parent whose link is slow, but as fast as any throughput that the other nodes have measured, keeps its work.
- **Test:** `LargeReductionTest.SaturatedLinkIsNotExcludedAsSlow`, which also passed with 16 other seeds.
