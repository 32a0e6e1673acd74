# After all links had become slower, healthy nodes were excluded in turn

**Found by** a model tester of [the fix for saturated links](saturated-link-excluded-as-slow.md). Within 60 s of a common limit, 4 of 6 nodes had been named as slow.

**Cause.** The estimate of a typical link's bandwidth was the maximum over the life of the process, so a parent's traffic no longer explained its delays.

**Fix.** The estimate falls to a quarter in each round, unless that round measures more. An exclusion takes 4 rounds or more.

**Test.** `LaterSlowdownOfAllLinksExcludesNoNode`.
