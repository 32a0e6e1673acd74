# A Python client with one address failed when that node died

**Found by** a model tester of the clients. `watch_steps` failed over, but the next `read_patches` did not. A C++ client
that only called `read_step` never learned later members either.

**Cause.** Each Python method is a new process, which knew only the given addresses. `read_step` asked for the members
only once.

**Fix.** The subcommands of one Python client share a temporary file with the members and the pinned run. Every status
query fetches the members when the epoch has changed.

**Test.** `test_python_client_outlives_its_only_address` and `test_reading_client_learns_added_members`.
