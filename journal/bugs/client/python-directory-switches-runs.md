# A Python `Client(directory)` gave another run's patches under the first run's digests

**Found by** a model tester of the clients, who reused the directory while the loop of `docs/guide/python.md` had a backlog.

**Cause.** Each method is a process, and only the `addresses` form shared the pinned run. A `watch` of stopped directories also checked
the run only once, but read later commit files by path.

**Fix.** The directory form shares the pin while a `watch_steps` or a `read_mesh_patches` is open. Separate calls still follow a new
run (`journal/bugs/client/python-cached-layout.md`). The scope is a lock on the cache directory, so forked and pickled copies of the `Client`
share it. A reader of stored commits checks the run again every 500 ms.

**Test.** `test_replaced_directory.py`.
