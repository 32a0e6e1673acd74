# A replacement host without the source's archive paused a continued run

**Found by** a model tester of recent fixes: "the 7 reachable nodes find only 31 of the 36 patches of step 20".

**Cause.** Each member lists one share of the source. One that could read neither the source nor its archive listed nothing, and no other
took its share.

**Fix.** Such members say so in the census. The others then divide the whole origin in one more wave. The census report has a new field.

**Test.** `test_replacement_host_without_the_archive_of_the_origin` fails without the fix.
