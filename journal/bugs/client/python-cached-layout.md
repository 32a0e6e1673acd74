# A Python `Client` decoded a new run with the former run's layout

**Found by** a model tester of the clients. After a rerun in the same directory, `cell_size` was that of the former input.

**Cause.** `mesh_layout` was cached for the life of the `Client`, whose calls are otherwise independent processes.

**Fix.** Each `read_mesh_patches` reads the layout once, after its first patch. That costs one `status` call.

**Test.** `test_python_client_decodes_a_new_run_with_its_own_layout` fails without the fix.
