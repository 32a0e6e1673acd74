# A copied run wrote into the original's archive after an interrupted start

**Found by** a model tester of the operator's tools. The first `run --archive OWN` on a copy was interrupted in a pause. The next `run`, without the option,
added steps to the original's archive, and the original was then refused.

**Cause.** `run` rewrote `secret.owner`, which tells a copy from an original, before the logs had stored the new `--archive`.

**Fix.** A copy whose stored archive differs from that of the invocation becomes an original only once the cluster runs, or its logs have the new setting.
`prune` uses the same file.

**Cost.** The copy gets a new secret at each start until then.

**Test.** `test_copy_does_not_inherit_the_archive_after_an_interrupted_start`.
