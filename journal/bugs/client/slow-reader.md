# A slow reader made a read fail and call an intact step lost

**Found by** a model tester of the clients. Readers that paused for 20 s got "step 1 is incomplete" from 16 healthy
nodes.

**Cause.** The consumer of records blocks the client's event loop, and that time counted against the pending requests.
An expired node was never asked again.

**Fix.** The deadlines are extended by the consumer's time, and the step is listed again as in
[clients-3](rolling-restart.md). If nodes do not answer, the error says so first.

**Test.** `test_blocked_export_continues_after_rolling_restart` covers the new listing. The extension of the deadlines
has no test of its own: the failure needs all three holders of a record to expire.
