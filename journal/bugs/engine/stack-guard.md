# A stack overflow could corrupt another thread

**Found by** a test that failed once under load: `reference --threads 3` died of SIGSEGV without naming the task. Repeated
300 times, it did so 43 times, and aborted 10 times.

**Cause.** The compiler merged three recursive calls into a frame of 12 KiB. Such a frame skips the guard page of 4 KiB, and
writes into the next mapping, which is often another thread's stack and control block. A kernel with large local arrays would
do the same.

**Fix.** Threads get a guard of 8 MiB, the usual size of a whole stack. It costs address space, and no memory.

**Test.** `test_stack_overflow_does_not_reach_the_stack_of_another_thread` repeats the case 30 times.
