# A `Client` call from the callback of `read_step` hung

**Found by** a model tester of the clients, with `stop_run` and `get_status`.

**Cause.** The callback runs on the event loop, and the nested request waited for that loop.

**Fix.** A `Client` serves one thread at a time, and the callback may be on another, so the call is a mistake. It now throws an `Error` that names the two
alternatives. Reads from directories run on the caller's thread, and still allow it.

**Test.** `test_request_from_the_patch_callback_is_refused`.
