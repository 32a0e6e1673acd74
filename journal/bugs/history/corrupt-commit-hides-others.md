# One corrupt commit hid all later ones

**Found by** a model tester of membership. With a different commit corrupt on each of 3 nodes, `watch` stalled although
each commit had 2 intact copies.

**Cause.** `rewind_to` forgot everything after the damage, and the request for a copy rewound the next node.

**Fix.** `rewind_to` is gone. The parser continues at the next intact record, and `ClosedSegments` fetches only the
missing ranges while it serves the rest.

**Test.** `CommitHistoryTest.CorruptRecordHidesNoOtherCommit` and
`test_different_corrupt_commits_in_one_file_of_every_node_are_repaired`.
