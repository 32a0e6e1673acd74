# A slow read failed after a rolling restart

**Found by** a model tester of clients' records. The nodes restarted one at a time during an export, which then said
that none of them had answered.

**Cause.** A node whose link had failed once was never asked again.

**Fix.** When the holders run out, the reader lists the step again on all known nodes, and continues after the last
delivered patch. It does so as long as each listing delivers a record.

**Test.** `test_blocked_export_continues_after_rolling_restart`.
