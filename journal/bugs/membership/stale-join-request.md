# The join request of a dead process evicted its successor

- **Found by:** the soak with a kill every 200 steps, as a commit gap of 8.4 s. d32fc89 has the bug too.
- **Symptom:** Within 2 s of a start, the coordinator was killed and restarted twice. The third coordinator evicted a
  healthy node because "it was restarted", admitted a process that no longer existed, and waited 6 s for it.
- **Cause:** The root of the control tree keeps join requests for 4 ticks. If another node won the election and granted
  them, they stayed. When the former root became the coordinator, it dropped only the requests of current members. That
  of a killed member looked like a new process at its successor's address.
- **Fix:** A root drops a request as soon as an acknowledged epoch has its node.
- **Effect:** 3 nodes on a loaded machine, with 4 kills from step 100 on, the first of the coordinator. Before, 7 of 20
  runs had a gap of 7.1 to 8.3 s (d32fc89: 5 of 19). After, the longest gap of 60 runs was 2.3 s, and the next 1.2 s.
- **Open:** A root that never sees that epoch still keeps the request until it expires.
- **Test:** `FailoverTest.JoinRequestOfADeadIncarnationDoesNotEvictItsSuccessor` failed without the fix.
