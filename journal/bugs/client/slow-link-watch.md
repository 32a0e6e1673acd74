# Over a slow link, `watch` and `series` delivered no step

**Found by** a model tester of the clients, and one of clients' records. A history of 1 MiB never arrived over 2 Mbit/s.

**Cause.** The whole reply had 1.5 s, and each retry asked for the same commits.

**Fix.** The timeout of every client call counts from the last byte received.

**Test.** `test_watch_over_slow_link`.
