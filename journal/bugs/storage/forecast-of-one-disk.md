# The full-disk forecast looked only at the root's disk

**Found by** a model tester of storage. With a small disk on another node, the run paused without the early warning.

**Cause.** Only the root computed a forecast.

**Fix.** Each node sends its forecast to the root, which logs the first and those of much smaller disks.

**Test.** `test_forecast_covers_a_small_disk_that_is_not_the_roots`.
