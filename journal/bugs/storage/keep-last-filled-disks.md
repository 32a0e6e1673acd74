# `--keep-last 1` filled disks of 4 times the state

**Found by** a model tester of storage. With mostly unchanged patches the run paused for good, without the early
warning.

**Cause.** A segment grew to 5 times the unchanged bytes, whatever the free space, and the forecast ignored that.

**Fix.** Acknowledgements carry the free space. A writer closes a segment that retention would delete while its
successor still fits, which writes the unchanged data more often on such disks. The forecast includes the overlap of
two segments.

**Test.** `DiskFault.KeepLastFitsDisksOfThreeTimesTheState` and `DiskForecast.IncludesTheOverlapOfTwoSegments`.
