# The trial caused a false task timeout

**Found by** a model tester of execution. With an initializer of 10 s, a node restarted after a timeout of 15 s.

**Cause.** Progress was counted per part of a job. The trial calls several initializers in one part, and a visit calls
`finish_stage`, `build_stage` and communication tasks in one.

**Fix.** Each call of the application counts as progress. The trial also ends if its first initializer computes for over 80 ms.

**Test.** `test_task_timeout_applies_to_each_initializer_of_the_trial`.
