# A short outage excluded healthy nodes

- **Found by:** a model tester, on real processes.
- **Symptom:** After 4 s without a network, about 4 of 36 nodes were excluded for links that seemed up to 3,500 times slower than the median.
- **Cause:** A round trip adds the least clock difference of the opposite direction, which was kept for 30 s. Some peers exchange messages in that direction only during an outage, so their minimum was seconds too high.
- **Fix:** The minimum is dropped after a round without a message from the peer. It then lasts for at most 2 rounds, and an exclusion takes 4.
- **Cost:** A link is measured only while messages pass in both directions.
- **Test:** `WaitMeterTest.ClockDifferenceOfLateMessagesExpiresOnceThePeerIsSilent`. A simulated outage of 36 nodes excluded none even without the fix.
