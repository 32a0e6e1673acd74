# One DNS timeout blocked all connections of a process

**Found by** a model tester of the transport. With one unresolvable name in `--connect`, `status` reached none of 3
numeric addresses.

**Cause.** Asio resolves all addresses on one thread, and joins it at exit.

**Fix.** `HostResolver` parses numeric addresses directly, and gives each pending name a detached thread.

**Test.** `test_pending_name_lookup_delays_no_other_address`.
