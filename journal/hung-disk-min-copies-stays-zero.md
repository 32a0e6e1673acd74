# `min_copies` stays 0 after a hung disk and a lost machine

**Found by** the fault campaign, in 1 of 500 seeds: `fault_campaign --disk-faults --replay 7100031` at 4149ef8. **Open**; no fix was tried.

**Symptom.** Of 7 nodes, one disk hangs for good and one machine is lost, just after step 1. The run finishes. For the 2 minutes that the
checker waits, every audit round counts 2 incomplete segments and `min_copies` 0. The loss detector names no step, and the commits have 3 copies.
It was not repeated on real processes.

**Suspected cause.** The node with the hung disk still lists segments, or parts of them, that no other disk has, because their writers went on
to new segments. `plan_repair` takes the extents of unavailable copies as needed, so it can neither count nor copy them.
