# Two tests time out while the lint runs without its cache

**Found by** `.ci/run`, at a load of about 128 on 32 cores, with 26% of the time stolen by the hypervisor.

**Symptom.** `edge reference --steps 7 --check` exceeded the harness's 180 s, after it had printed at least 5 steps. `test_stage_with_very_many_early_messages_evicts_no_node`
exceeded its own 30 s without an eviction.

**Cause.** Both timeouts only guard against hangs, and were close to the work. Check mode forks a process per task: 2 steps of `edge` took 45 s, with 18 s in the kernel
and 1 s in the program, both before and after the changes to the output check. The 600,001 early messages take 8 s of CPU time, and took 13 s at a load of 110.

**Fix.** Each example runs in check mode once instead of twice, for as many steps as before, in a test of its own with 4 times the timeout. The test of early messages has the
harness's timeout. The cost of the forks is unchanged.
