# A failed thread start was reported as a locked directory

**Found by** a model tester of the transport, with `ulimit -d`.

**Cause.** `std::thread` and `flock` both fail with EAGAIN, and one handler covered both.

**Fix.** The start of a disk thread throws an `Error` that names the limits, which no handler of disk errors catches.

**Test.** `test_failed_thread_start_is_named` fails without the fix. The original reproduction passes.
