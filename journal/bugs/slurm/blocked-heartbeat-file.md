# A stopped node never exited if the read of the heartbeat file blocked

**Found by** a model tester of the job script, as a lead. Reproduced with a FIFO in place of the file: the job was not requeued.

**Cause.** `StopHeartbeat::wait_for_other_nodes` read the shared file on the main thread, without a timeout.

**Fix.** A read times out after 60 s. The node then prints a warning and exits without `ended`, as it knows nothing of the others.

**Test.** `test_nodes_exit_if_the_heartbeat_file_blocks` fails without the fix.
