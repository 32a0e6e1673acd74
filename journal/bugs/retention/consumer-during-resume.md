# A consumer that started during a resume was not registered

**Found by** a model tester of the clients. Retention deleted the steps that it had been given but had not read.

**Cause.** While `run` loads its application, the status is the stored one of the former invocation, `finished`. The
client took that to mean that no registration is possible, and then followed the new invocation.

**Fix.** Until a running cluster has confirmed the registration, the client tries again before it delivers the commits
of a reply, and after each reply.

**Test.** `test_consumer_that_starts_during_a_resume_is_registered`.
