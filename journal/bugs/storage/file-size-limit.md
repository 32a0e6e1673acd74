# `ulimit -f` killed all nodes

**Found by** a model tester. The 3 replicas of a segment reach the limit together, and died of SIGXFSZ.

**Cause.** The signal kept its default action, so the handling of `EFBIG` as a lack of space was never reached.

**Fix.** An empty handler, which programs that the application starts do not inherit. The writer then continues in a new segment.

**Test.** `test_run_continues_in_new_segments_at_the_file_size_limit`. Python ignores this signal and its children inherit that, so the test restores the default first.
