# A Python client on one node's directory failed when that node died

**Found by** a model tester of the clients. `watch_steps` failed over and gave step 110, and `read_patches` called that step not committed.

**Cause.** [The shared file with the members](python-first-address.md) was read only by clients with addresses. A directory also names the secret only while its node runs.

**Fix.** Clients of directories read it too, and it has the secret's path. For them it lasts only while an iterator is open.

**Test.** `test_python_client_outlives_the_node_of_its_directory`.
