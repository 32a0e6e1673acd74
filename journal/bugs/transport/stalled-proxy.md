# A connection that stalled in a proxy hung the run

**Found by** a model tester of the transport. With one connection no longer forwarded, nothing committed for 60 s, and
`status` showed `running`.

**Cause.** Only `TCP_INFO` measured stalls, and the proxy's kernel kept acknowledging.

**Fix.** An overdue acknowledgement or heartbeat starts a probe on the link itself. It overtakes all transfers, so it
measures progress and not the age of a large message. Without a reply the control lane is relayed after 0.5 s, which
prevents an eviction. The other lanes wait until the link is replaced after 7 s, because copies of them would congest a
link that is only slow. A stall therefore delays commits by up to 13 s.

**Test.** `ReroutingTest.ReplacesALinkThatStallsBehindAProxy` and `FailoverTest.RejectedOrStalledLinkCostsNoEpoch`.
`SlowReroutingTest.TransferThatOutlastsTheLinkProbeTimeoutIsNotInterrupted` guards slow links.
