# An empty node restarted between two stored scales

- **Found by:** a model tester of membership, once. It was reproduced on 4 real processes.
- **Symptom:** Two directories held the run, one a leftover run with another scale, and one was empty. The empty node restarted 1,970 times in 110 s, and the run never resumed.
- **Cause:** A node that has assumed its scale adopted that of every peer with a stored run, also right after another one.
- **Fix:** It keeps an adopted stored scale for 40 s, which covers the wait for an absent voter. Only a member overrides it earlier. The leftover node exits once the run has resumed.
- **Test:** `test_leftover_directory_with_another_scale_causes_no_restart_loop`.
