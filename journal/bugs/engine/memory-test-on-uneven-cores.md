# The memory test with 64 workers fails on a loaded machine

**Found by** a model tester: 3 of 67 runs on two loaded cores. The test runs only on an idle machine in CI, where it has not failed since the workers' arrays replace held records.

**Measured,** with 3 nodes on two cores of a machine at a load of about 80. The bound is 130 MiB. The parts are from the mappings of the largest node, sampled every 0.15 s.

| policy | runs | peak, MiB | over the bound | shared arenas | main heap | patches moved |
|---|---|---|---|---|---|---|
| `tiles`, the test itself | 25 | 108 to 136 | 5 | | | |
| `tiles` | 12 | 109 to 131 | 1 | 8 or more, 20 to 26 MiB | 28 to 47 MiB | 0 to 514 of 576 |
| `none` | 14 | 100 to 108 | 0 | 4, about 17 MiB | 26 to 39 MiB | 0 |

**Cause.** Balancing. The load makes the nodes unequally fast, so they lend tasks and move patches. Those messages touch the four arenas of the main links, which adds about 7 MiB. The runs with
moves also had the largest heaps. The bound is for a node's own fields, and the test assumes an equal share: a node with a quarter more patches has a bound of 137 MiB. The largest share was not
measured, because no report has it, so it is not shown that those runs kept their real bound.

**Not changed.** `--policy none` would make the test pass and check less. It needs the largest share in the report, or arenas that are released sooner than after 7.5 s.
