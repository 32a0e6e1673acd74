# Packet loss on all links excluded a node

- **Found by:** a model tester, on real processes.
- **Symptom:** With 5% loss everywhere, one of 5 equal nodes was excluded within 5 to 20 s.
- **Cause:** Retransmission timeouts stall some links for seconds while the median stays small. Each is charged to the end with more evidence, so the first suspect collects all its links.
- **Fix:** The root keeps the recent excess of each link. A node is charged only if its links have 4 times the excess of the mean node's, among the links that avoid the worst third of the members.
- **Cost:** With more than a third of the nodes slow in their links, none is excluded.
- **Test:** `WaitAnalyzerTest.StallsOfLinksBetweenAllNodesAreChargedToNone`.
