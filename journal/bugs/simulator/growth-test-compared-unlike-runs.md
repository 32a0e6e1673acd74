# The test of the busiest node compared unlike runs

**Symptom.** `test_busiest_node_grows_far_slower_than_node_count` claimed that the longest callback grows less than twofold from 520 to 2,080 nodes.

**Cause.** Neither count is a square, so some nodes had two patches. The small cluster listed its tiles, which took 2.7 ms, and the large one did not. Its 4.2 ms were the plan of the first
epoch, since the report's maximum includes the start. The tile survey also raised the small cluster's bytes of migration 2.5-fold.

**Fix.** 529 and 2,116 nodes have one patch each, and neither lists tiles. The test now also fails if a figure halves, as it did then. Bytes grow 1.09-fold and CPU time 1.23-fold. The plan of
an epoch grows from 1.06 to 4.23 ms, and has an expected failure of its own. All times are simulated.

**Limit.** A survey without tiles grows by 0.6 us per node. That plan hid it, until the report got the longest callback of each step. It is the expected failure
`test_no_step_blocks_the_root_for_longer_on_more_nodes`. Only planning off the root's event loop would remove it, which was not attempted.
