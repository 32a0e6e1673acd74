# `simulate --faults` counted the evictions of killed nodes as false

**Found by** a model that followed the manual: "1 evictions (1 false)" after a kill.

**Cause.** `DisruptionRecorder` knew only the outages of `--outage`.

**Fix.** It also asks the fault injector whether any fault was active in the last 10 s.

**Rejected.** Tracking each fault's machines. A partition, a dead link or a lost quorum can rightly evict a machine that the fault did not select.
So the count misses a false eviction during another machine's fault. `--outage` remains the tool for measuring those.

**Test.** `test_eviction_after_an_injected_fault_is_not_false`.
