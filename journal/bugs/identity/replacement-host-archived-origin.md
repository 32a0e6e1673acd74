# A replacement host without `--from` paused a continued run whose step was only archived

**Found by** a model tester of recent fixes: "the 7 reachable nodes find only 31 of the 36 patches of step 20".

**Cause.** Each node lists its share of the source's archive, whose path it reads from its `--from` directory. A node without
that directory kept its share and listed nothing.

**Fix.** The origin records the archive as `archive_directory`. A node that lacks the recorded directories reads that archive if
it has the step with the origin's digest.

**Test.** `test_replacement_host_reads_its_share_of_an_archived_origin` fails without the fix.
