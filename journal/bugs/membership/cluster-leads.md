# Leads of the cluster and the transport

| lead | verdict |
|---|---|
| `BatchCompressorTest` failed once under ASan. | Reproduced without ASan, as a defect of the test. It compares the sent bytes with totals that omit what a recovery replays or discards. The ratio is 11.3 to 12.2 without a failure (40 seeds), but 1.9 to 5.0 with one (25 seeds), and the limit was 2. Any change of timing drew another value. The test now sums 10 seeds, and requires 2.5. The original output is lost, so the same cause is likely but not proven. |
| A paused run queues messages for a frozen peer without limit. | Reproduced in the simulator: its kernel answers, so the link never timed out. The [link probe](../transport/stalled-proxy.md) now does, which releases the messages. `ReroutingTest.ReleasesTheMessagesForAFrozenMember` shows it. |
| `stderr.log` is not rotated. | Confirmed by reading, and unchanged. Only `run` creates it, and each invocation truncates it. It has the application's own output, which a rotation would delete, and the node's warnings and status changes. |
| Under load, degraded nodes were not readmitted after 60 s. | Not reproduced; only the code was read. It matches the documented rule: a failed round of probes cancels 4 passed ones, and a repeated exclusion needs 4 times as many rounds. |
