# A slow link made `export` fail and call an intact step lost

**Found by** a model tester of the clients, and one of clients' records. An export of 49 MiB over 10 Mbit/s failed.

**Cause.** A window of records had a fixed deadline.

**Fix.** A request does not expire while bytes are arriving on its link (`Network::get_receive_time`).

**Test.** `test_export_over_slow_link`.
