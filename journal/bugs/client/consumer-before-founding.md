# `watch --consumer` gave up if the nodes took over 30 s to found the run

**Found by** a model fixer, from a lead.

**Cause.** The wait for the first epoch had the timeout of a command.

**Fix.** It lasts for `--timeout` if that is longer.

**Test.** `test_consumer_waits_for_a_late_founding`.

**Related leads**, judged from the code and not run:

- After a rollback to the archive, a smaller `--commit-interval` commits steps before a live consumer's position that it has never seen.
  It does not get them, as a watch only moves forward. The commit that it did get covered those steps. Unchanged.
- `drain` refused another spelling of an IPv6 address. [Fixed](../membership/drain-ipv6-spelling.md).
