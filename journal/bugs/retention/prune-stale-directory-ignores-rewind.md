# `prune` of a dead node's directory deleted a step of a rewound consumer

**Found by** a model tester of clients. One node was killed, and a consumer was rewound through the others. `prune` with the
dead node's directory and the archive then deleted the only copy of an unread step.

**Cause.** The position in the stale log prevailed over the archive's lower one.

**Fix.** For stopped directories the lower position counts. So does a consumer that has registered again after a removal
that the log has. A refusal without a majority of the voters was rejected, since `prune` on each host is documented.

**Cost.** If the archive's position lags, `prune` deletes fewer steps until the next resume.

**Test.** `test_stale_directory_does_not_override_a_rewound_consumer`.
